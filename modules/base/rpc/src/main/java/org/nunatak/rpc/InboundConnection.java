package org.nunatak.rpc;

import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

/** An accepted connection, which receives requests and sends their outcomes. */
final class InboundConnection extends Connection {
  private final Dispatcher dispatcher;
  private final @Nullable ReturnPaths returnPaths;

  /** With {@code returnPaths}, the connection also carries one-way messages to its peer. */
  InboundConnection(Dispatcher dispatcher, QueueBudget budget, @Nullable ReturnPaths returnPaths) {
    super(budget, frame -> true);
    this.dispatcher = dispatcher;
    this.returnPaths = returnPaths;
  }

  @Override
  void handleClose(String reason) {
    super.handleClose(reason);
    if (returnPaths != null) {
      returnPaths.removePath(writer);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, MessageFrame frame) {
    if (returnPaths != null) {
      returnPaths.recordRequest(frame.header(), writer);
    }
    CallResponder responder =
        frame.kind() == MessageFrame.Kind.CALL ? new CallResponder(frame.callId()) : null;
    dispatcher.dispatchRemote(frame.header(), frame.payload(), responder);
  }

  private final class CallResponder implements Dispatcher.Responder {
    private final long callId;

    CallResponder(long callId) {
      this.callId = callId;
    }

    @Override
    public void sendResponse(byte[] payload) {
      if (payload.length > MessageFrame.MAX_PAYLOAD_BYTES) {
        sendFailure(new StoreException(Code.INTERNAL, MessageFrame.describeExcess(payload.length)));
      } else if (writer.hasCapacity()) {
        writer.addCoalescedFrame(MessageFrame.createResponse(callId, payload));
      } else {
        sendFailure(
            new StoreException(
                Code.TIMEOUT, "the response was dropped: the outbound queue is full"));
      }
    }

    @Override
    public void sendFailure(StoreException failure) {
      writer.addFrame(MessageFrame.createFailure(callId, failure));
    }
  }
}

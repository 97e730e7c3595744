package org.nunatak.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

/** An accepted connection, which receives requests and sends their outcomes. */
final class InboundConnection extends Connection {
  private final Dispatcher dispatcher;
  private final @Nullable ReturnPaths returnPaths;
  private final @Nullable InboundBudget inboundBudget;

  /**
   * With {@code returnPaths}, the connection also carries one-way messages to its peer. With {@code
   * inboundBudget}, each request is reserved there until it is answered.
   */
  InboundConnection(
      Dispatcher dispatcher,
      QueueBudget budget,
      @Nullable ReturnPaths returnPaths,
      @Nullable InboundBudget inboundBudget) {
    super(budget, frame -> true);
    this.dispatcher = dispatcher;
    this.returnPaths = returnPaths;
    this.inboundBudget = inboundBudget;
  }

  @Override
  FrameDecoder createDecoder(Channel channel) {
    return inboundBudget == null
        ? super.createDecoder(channel)
        : new AdmittingFrameDecoder(channel, inboundBudget);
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
    byte[] request = frame.payload().toByteArray();
    CallResponder responder =
        frame.kind() == MessageFrame.Kind.CALL
            ? new CallResponder(context, frame.callId(), request.length)
            : null;
    dispatcher.dispatchRemote(frame.header(), frame.callId(), request, responder);
    if (responder == null) {
      releaseRequest(context, request.length);
    }
  }

  private void releaseRequest(ChannelHandlerContext context, int requestBytes) {
    InboundBudget budget = inboundBudget;
    if (budget != null && !context.executor().isShuttingDown()) {
      context.executor().execute(() -> budget.releaseBytes(requestBytes));
    }
  }

  private final class CallResponder implements Dispatcher.Responder {
    private final ChannelHandlerContext context;
    private final long callId;
    private int unreleasedBytes;

    CallResponder(ChannelHandlerContext context, long callId, int requestBytes) {
      this.context = context;
      this.callId = callId;
      unreleasedBytes = requestBytes;
    }

    @Override
    public void sendResponse(ByteChunks payload) {
      int payloadBytes = payload.getByteCount();
      if (payloadBytes > MessageFrame.MAX_PAYLOAD_BYTES) {
        sendFailure(new StoreException(Code.INTERNAL, MessageFrame.describeExcess(payloadBytes)));
      } else if (writer.hasCapacity()) {
        releaseReservation();
        writer.addCoalescedFrame(
            MessageFrame.createResponse(callId, dispatcher.createResponseHeader(), payload));
      } else {
        sendFailure(
            new StoreException(
                Code.TIMEOUT, "the response was dropped: the outbound queue is full"));
      }
    }

    @Override
    public void sendFailure(StoreException failure) {
      releaseReservation();
      writer.addFrame(MessageFrame.createFailure(callId, failure));
    }

    /** A failure follows a response that could not be written. */
    private void releaseReservation() {
      releaseRequest(context, unreleasedBytes);
      unreleasedBytes = 0;
    }
  }
}

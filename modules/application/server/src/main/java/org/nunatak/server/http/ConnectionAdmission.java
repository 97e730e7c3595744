package org.nunatak.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.FileDescriptorBudget;
import org.nunatak.runtime.memory.Priority;

/**
 * The handler of the listening socket. It reserves the file descriptor and the memory of each
 * connection when that is accepted, so also during its TLS handshake. Of the connections that do
 * not fit, a bounded number stay open to get 503, and the others are closed at once.
 */
@ChannelHandler.Sharable
final class ConnectionAdmission extends ChannelInboundHandlerAdapter {
  private static final int PLAIN_CONNECTION_BYTES = 6 << 10;
  private static final int TLS_CONNECTION_BYTES = 48 << 10;

  /** A refusal over TLS needs a handshake, whose memory is not reserved. */
  private static final int REFUSED_TLS_CONNECTION_LIMIT = 128;

  private static final AttributeKey<Boolean> IS_ADMITTED =
      AttributeKey.valueOf(ConnectionAdmission.class, "isAdmitted");

  private final ConnectionMemory memory;
  private final LongSupplier positionSource;
  private final int connectionBytes;
  private final Semaphore connectionPermits =
      new Semaphore(FileDescriptorBudget.HTTP_CONNECTION_LIMIT);
  private final Semaphore refusalPermits;
  private volatile @Nullable Channel listener;

  ConnectionAdmission(ConnectionMemory memory, boolean usesTls, LongSupplier positionSource) {
    this.memory = memory;
    this.positionSource = positionSource;
    connectionBytes = usesTls ? TLS_CONNECTION_BYTES : PLAIN_CONNECTION_BYTES;
    refusalPermits =
        new Semaphore(
            Math.min(
                FileDescriptorBudget.REFUSED_CONNECTION_LIMIT,
                usesTls ? REFUSED_TLS_CONNECTION_LIMIT : Integer.MAX_VALUE));
  }

  /** Returns false if {@code connection} must be answered with 503 and closed. */
  static boolean isAdmitted(Channel connection) {
    return connection.hasAttr(IS_ADMITTED);
  }

  /**
   * Blocks until the change holds. While {@code isAccepting} is false, as it is at first,
   * connections wait in the kernel's backlog. Vert.x binds the socket before it has a worker, and
   * removes its workers before it closes the socket; it drops what is accepted meanwhile.
   */
  void setAccepting(boolean isAccepting) {
    Channel channel = requireNonNull(listener);
    if (channel.isOpen()) {
      channel
          .eventLoop()
          .submit(() -> channel.config().setAutoRead(isAccepting))
          .syncUninterruptibly();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(false);
    listener = context.channel();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ArrivalPosition.attachToListener(context.channel(), positionSource);
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel connection = (Channel) message;
    if (tryAdmit(connection) || tryKeepForRefusal(connection)) {
      ArrivalPosition.attachToConnection(connection);
      context.fireChannelRead(connection);
    } else {
      // The channel has no event loop yet, which close() would need.
      connection.unsafe().closeForcibly();
    }
  }

  private boolean tryAdmit(Channel connection) {
    if (!connectionPermits.tryAcquire()) {
      return false;
    }
    if (!memory.connections().tryReserveBytes(connectionBytes, Priority.CONNECTION)) {
      var _ = memory.node().recordRefusal();
      connectionPermits.release();
      return false;
    }
    connection.attr(IS_ADMITTED).set(true);
    connection
        .closeFuture()
        .addListener(_ -> {
          connectionPermits.release();
          memory.connections().releaseBytes(connectionBytes);
        });
    return true;
  }

  private boolean tryKeepForRefusal(Channel connection) {
    if (!refusalPermits.tryAcquire()) {
      return false;
    }
    connection.closeFuture().addListener(_ -> refusalPermits.release());
    return true;
  }
}

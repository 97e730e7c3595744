package org.nunatak.server.http;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * A log position that this node knew before any undispatched request reached one socket. It is only
 * replaced by a value that was read before the kernel reported the socket empty, so it holds
 * however long the process is paused, and wherever. See journal/idempotency-keys.md. Confined to
 * the socket's event loop.
 */
final class ArrivalPosition {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(50);
  private static final AttributeKey<ArrivalPosition> ATTRIBUTE =
      AttributeKey.valueOf(ArrivalPosition.class, "position");

  private final Channel channel;
  private final LongSupplier source;
  private long position;

  private ArrivalPosition(Channel channel, LongSupplier source, long position) {
    this.channel = channel;
    this.source = source;
    this.position = position;
  }

  /** Makes {@code listener} follow {@code source} whenever its accept queue is empty. */
  static void attachToListener(Channel listener, LongSupplier source) {
    ArrivalPosition arrival = new ArrivalPosition(listener, source, Routes.NO_POSITION);
    listener.attr(ATTRIBUTE).set(arrival);
    arrival.refreshWhile(() -> true, () -> true);
  }

  /** Gives an accepted connection the position of its listener, on whose event loop this runs. */
  static void attachToConnection(Channel connection) {
    ArrivalPosition listener = getInstance(connection.parent());
    connection
        .attr(ATTRIBUTE)
        .set(new ArrivalPosition(connection, listener.source, listener.position));
  }

  static ArrivalPosition getInstance(Channel channel) {
    return channel.attr(ATTRIBUTE).get();
  }

  /** Returns the position, or {@link Routes#NO_POSITION}. */
  long getPosition() {
    return position;
  }

  /** Takes the current position if the socket is empty. No decoded request may be undispatched. */
  void tryAdvance() {
    long currentPosition = source.getAsLong();
    if (currentPosition > position && SocketProbe.isDrained(channel)) {
      position = currentPosition;
    }
  }

  /** Gives a connection that precedes the node's first position one, while {@code isIdle} holds. */
  void acquireFirstPosition(BooleanSupplier isIdle) {
    refreshWhile(() -> position == Routes.NO_POSITION, isIdle);
  }

  private void refreshWhile(BooleanSupplier isNeeded, BooleanSupplier isIdle) {
    if (!channel.isOpen() || !isNeeded.getAsBoolean()) {
      return;
    }
    channel
        .eventLoop()
        .schedule(
            () -> {
              if (isIdle.getAsBoolean()) {
                tryAdvance();
              }
              refreshWhile(isNeeded, isIdle);
            },
            REFRESH_INTERVAL.toNanos(),
            TimeUnit.NANOSECONDS);
  }
}

package org.nunatak.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The threads of each lane, whose number does not depend on the size of the cluster. */
final class NetworkThreads implements AutoCloseable {
  private static final int CLOSE_TIMEOUT_SECONDS = 30;

  private final Map<Lane, EventLoopGroup> groups = new EnumMap<>(Lane.class);

  NetworkThreads() {
    int interactiveCount = Math.clamp((Runtime.getRuntime().availableProcessors() + 2) / 4, 1, 4);
    for (Lane lane : Lane.values()) {
      DefaultThreadFactory factory =
          new DefaultThreadFactory(lane.name().toLowerCase(Locale.ROOT), true);
      groups.put(
          lane,
          new MultiThreadIoEventLoopGroup(
              lane == Lane.INTERACTIVE ? interactiveCount : 1, factory, NioIoHandler.newFactory()));
      // Started now, the threads cannot inherit the class of a background sender.
      getGroup(lane).forEach(thread -> thread.execute(() -> {}));
    }
  }

  EventLoopGroup getGroup(Lane lane) {
    return requireNonNull(groups.get(lane));
  }

  /** Closes all channels and, unless called on one of the threads, waits for the threads to end. */
  @Override
  public void close() {
    boolean isOwnThread = false;
    for (EventLoopGroup group : groups.values()) {
      group.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      for (EventExecutor thread : group) {
        isOwnThread |= thread.inEventLoop();
      }
    }
    if (!isOwnThread) {
      groups
          .values()
          .forEach(group ->
              group
                  .terminationFuture()
                  .awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }
  }
}

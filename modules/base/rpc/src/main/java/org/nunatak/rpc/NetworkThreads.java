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
import org.nunatak.runtime.ThreadClass;

/** The threads of each traffic class, whose number does not depend on the size of the cluster. */
final class NetworkThreads implements AutoCloseable {
  private static final int CLOSE_TIMEOUT_SECONDS = 30;

  private static final ThreadLocal<TrafficClass> THREAD_CLASS = new ThreadLocal<>();

  private final Map<TrafficClass, EventLoopGroup> groups = new EnumMap<>(TrafficClass.class);

  NetworkThreads() {
    // These also run short reads, which are about 40% of the CPU time of queries.
    int interactiveCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      if (trafficClass.getCarrierClass() != trafficClass) {
        continue;
      }
      DefaultThreadFactory factory =
          new DefaultThreadFactory(trafficClass.name().toLowerCase(Locale.ROOT), true);
      groups.put(
          trafficClass,
          new MultiThreadIoEventLoopGroup(
              trafficClass == TrafficClass.INTERACTIVE ? interactiveCount : 1,
              factory,
              NioIoHandler.newFactory()));
      // Started now, the threads cannot inherit the class of a background sender.
      getGroup(trafficClass)
          .forEach(thread -> thread.execute(() -> initializeThread(trafficClass)));
    }
  }

  private static void initializeThread(TrafficClass trafficClass) {
    THREAD_CLASS.set(trafficClass);
    if (trafficClass.isBulk()) {
      ThreadClass.TRANSFER.applyToCurrentThread();
    }
  }

  static boolean isControlThread() {
    return THREAD_CLASS.get() == TrafficClass.CONTROL;
  }

  EventLoopGroup getGroup(TrafficClass trafficClass) {
    return requireNonNull(groups.get(trafficClass.getCarrierClass()));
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

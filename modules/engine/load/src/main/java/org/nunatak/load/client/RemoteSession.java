package org.nunatak.load.client;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.protocol.DiskSpaceFailures;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.OpenedSession;
import org.nunatak.load.protocol.LoadMethods.ScratchSpace;
import org.nunatak.load.protocol.LoadMethods.SessionProgress;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.protocol.LoadMethods.Staging;
import org.nunatak.load.protocol.PartCompression;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/**
 * A loader's session on one node. A failed request may have been applied in part, so it loses the
 * whole session. Thread-safe.
 */
final class RemoteSession {
  @FunctionalInterface
  interface Task<R> {
    @Nullable R computeResult() throws InterruptedException;
  }

  static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final LoadConnection connection;
  private final LoadConnection retryingConnection;
  private final OpenedSession session;
  private final boolean compressesParts;
  private final ToIntFunction<RemoteSession> loadSessionCount;
  private final BooleanSupplier hasConnectedNode;
  private final BiConsumer<RemoteSession, StoreException> lossListener;
  private final Multiset<Thread> requestThreads = ConcurrentHashMultiset.create();
  private final AtomicBoolean isLost = new AtomicBoolean();
  private final Thread pollThread;
  private volatile SessionProgress progress = new SessionProgress(0, 0, false, 1);
  private volatile ScratchSpace scratchSpace = new ScratchSpace(0, 0);
  private boolean reportsScratchSpace = true;
  private volatile boolean isFull;
  private volatile @Nullable String lossDescription;
  private volatile @Nullable StagedData stagedData;

  /**
   * Opens a session. {@code lossListener} is called at most once.
   *
   * @param loadSessionCount estimates the sessions with which this one shares the guaranteed rate
   * @param hasConnectedNode whether some node has contact to the cluster, so that one without is
   *     given up
   */
  RemoteSession(
      LoadConnection connection,
      long loaderId,
      ToIntFunction<RemoteSession> loadSessionCount,
      BooleanSupplier hasConnectedNode,
      BiConsumer<RemoteSession, StoreException> lossListener) {
    this.connection = connection;
    retryingConnection = connection.withOverloadTimeout(SessionPool.OUTAGE_TIMEOUT);
    this.loadSessionCount = loadSessionCount;
    this.hasConnectedNode = hasConnectedNode;
    this.lossListener = lossListener;
    compressesParts = connection.prefersCompression() && canCompress(connection);
    session = connection.call(LoadMethods.OPEN_SESSION, loaderId, CONTROL_TIMEOUT);
    pollThread = Thread.ofPlatform().name("load-poll").daemon().unstarted(this::pollUntilClosed);
    pollThread.start();
  }

  private static boolean canCompress(LoadConnection connection) {
    try {
      return PartCompression.isAvailable()
          && connection.call(LoadMethods.CHECK_COMPRESSION, Empty.INSTANCE, CONTROL_TIMEOUT);
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.INVALID_INPUT) {
        throw failure;
      }
      // The node runs release 0.5.0.
      return false;
    }
  }

  /** Like {@link #call}, for a part that takes one request. */
  LoadMethods.@Nullable PartResult sendPart(LoadMethods.Part part, LoadConnection.BodyWriter text) {
    if (!compressesParts) {
      return call(LoadMethods.SEND_PART, part, text);
    }
    return call(
        LoadMethods.SEND_COMPRESSED,
        part,
        output -> {
          try (OutputStream compressor = PartCompression.compressOutput(output)) {
            text.writeBody(compressor);
          }
        });
  }

  /** Returns whether the input, rather than the node, caused {@code failure}. */
  static boolean isCausedByInput(StoreException failure) {
    return failure.getCode() == StoreException.Code.INVALID_INPUT
        || failure.getCode() == StoreException.Code.LIMIT_EXCEEDED;
  }

  long getSessionId() {
    return session.sessionId();
  }

  /** Returns how many parts keep this session's share of its node's workers busy. */
  int getPartLimit() {
    return Math.min(
        session.workerCount(),
        Math.ceilDiv(session.workerCount() * 3 / 2, progress.nodeSessionCount()));
  }

  int getWorkerCount() {
    return session.workerCount();
  }

  LoadConnection getConnection() {
    return connection;
  }

  /** Returns zeros while it is unknown. */
  ScratchSpace getScratchSpace() {
    return scratchSpace;
  }

  SessionProgress getProgress() {
    return progress;
  }

  /** Returns whether the parts of this session must be sent again. */
  boolean isLost() {
    return isLost.get() && stagedData == null;
  }

  /** Returns the node and its failure, or null if it has not failed. */
  @Nullable String getLossDescription() {
    return lossDescription;
  }

  boolean acceptsParts() {
    return !isLost.get() && !isFull && stagedData == null;
  }

  /** Makes the session take no more parts, so that it can be staged. */
  void markFull() {
    isFull = true;
  }

  boolean isFull() {
    return isFull;
  }

  @Nullable StagedData getStagedData() {
    return stagedData;
  }

  /**
   * Returns null if the session is lost or its node refuses, as it does before cluster version 6.
   */
  LoadMethods.@Nullable SharedSession shareRuns(GroupLoad load) {
    try {
      return call(LoadMethods.SHARE_SESSION, new Staging(getSessionId(), load), _ -> {});
    } catch (StoreException _) {
      // A refusal for any other reason is repeated when the session is staged.
      return null;
    }
  }

  void stage(GroupLoad load) {
    stagedData = call(LoadMethods.STAGE_SESSION, new Staging(getSessionId(), load), _ -> {});
  }

  /**
   * Returns the response, or null if the session is lost. The attachment must be repeatable. Must
   * run on a virtual thread, whose socket an interrupt closes.
   *
   * @throws StoreException if the input is at fault
   */
  <Q, R> @Nullable R call(RpcMethod<Q, R> method, Q request, LoadConnection.BodyWriter attachment) {
    return runUntilLost(() -> {
      try {
        return retryingConnection.call(method, request, attachment, Duration.ZERO);
      } catch (StoreException failure) {
        if (isCausedByInput(failure) && !DiskSpaceFailures.isDiskSpaceFailure(failure)) {
          throw failure;
        }
        markLost(failure);
        return null;
      }
    });
  }

  /** Returns the result of {@code task}, or null if the loss of the session interrupts it. */
  <R> @Nullable R runUntilLost(Task<R> task) {
    requestThreads.add(Thread.currentThread());
    try {
      return isLost.get() ? null : task.computeResult();
    } catch (InterruptedException _) {
      return null;
    } finally {
      requestThreads.remove(Thread.currentThread());
    }
  }

  LoadMethods.Poll createPoll() {
    return new LoadMethods.Poll(getSessionId(), loadSessionCount.applyAsInt(this));
  }

  private void pollUntilClosed() {
    try {
      while (!isLost.get()) {
        Thread.sleep(POLL_INTERVAL);
        progress = retryingConnection.call(LoadMethods.POLL_SESSION, createPoll(), CONTROL_TIMEOUT);
        updateScratchSpace();
        if (progress.isPartitioned() && hasConnectedNode.getAsBoolean()) {
          markLost(
              new StoreException(
                  StoreException.Code.UNAVAILABLE, "it has no contact to the cluster"));
        }
      }
    } catch (StoreException failure) {
      markLost(failure);
    } catch (InterruptedException _) {
      // The session is closed.
    }
  }

  private void updateScratchSpace() {
    try {
      if (reportsScratchSpace) {
        scratchSpace =
            retryingConnection.call(LoadMethods.GET_SCRATCH_SPACE, Empty.INSTANCE, CONTROL_TIMEOUT);
      }
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.INVALID_INPUT) {
        throw failure;
      }
      // The node runs release 0.5.0.
      reportsScratchSpace = false;
    }
  }

  private void markLost(StoreException cause) {
    if (!isLost.get()) {
      lossDescription = connection.getUrl() + ": " + cause.getMessage();
    }
    if (isLost.compareAndSet(false, true)) {
      requestThreads.forEach(Thread::interrupt);
      lossListener.accept(this, cause);
      Thread.startVirtualThread(this::sendClose);
    }
  }

  void close() {
    if (isLost.compareAndSet(false, true)) {
      pollThread.interrupt();
      requestThreads.forEach(Thread::interrupt);
      sendClose();
    }
  }

  /** Closes the session and makes it lost, even if it is staged. */
  void discard() {
    close();
    stagedData = null;
  }

  private void sendClose() {
    try {
      connection.call(LoadMethods.CLOSE_SESSION, getSessionId(), CONTROL_TIMEOUT);
    } catch (StoreException _) {
      // The session expires by itself.
    }
  }
}

package org.nunatak.load.client;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.protocol.DiskSpaceFailures;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.ScratchSpace;
import org.nunatak.load.protocol.LoadMethods.SessionProgress;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/**
 * Spreads parts over sessions. It opens a session on a further node only while all others are busy,
 * so that a slow source or a small load uses few nodes. While failures destroy most of the work, it
 * has each session staged after a few parts, as {@link SessionLosses} decides. Thread-safe.
 */
final class SessionPool implements AutoCloseable {
  /** This many nodes parse faster than one loader can read. */
  static final int MAX_SESSION_COUNT = 16;

  /**
   * Joined loaders share each node among this many, so that a slow node delays none of them much.
   */
  private static final int LOADERS_PER_NODE = 3;

  private static final int BUSY_PART_COUNT = 2;

  /** The segments that a node must store take up to this multiple of the size of its runs. */
  private static final int STAGED_BYTES_PER_RUN_BYTE = 4;

  /** Nodes with this fraction of the most free space count as equally full. */
  private static final double SIMILAR_FREE_SPACE_FRACTION = 0.95;

  private static final Duration NODE_RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * After this time, a node that does not answer no longer delays the opening of other sessions.
   */
  private static final Duration OPENING_DELAY = Duration.ofSeconds(1);

  static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(60);

  private final List<LoadConnection> nodes;
  private final long loaderId = ThreadLocalRandom.current().nextLong(1L << 40);
  private final double nodeShare;
  private final int sessionLimit;
  private final int partLimit;
  private final IntSupplier busyLoaderCount;
  private final Consumer<String> warningListener;
  private final Map<RemoteSession, Integer> partCounts = new LinkedHashMap<>();
  private final Map<LoadConnection, Long> failureNanos = new HashMap<>();
  private final Map<LoadConnection, Long> openingNanos = new HashMap<>();
  private final Set<LoadConnection> nodesWithoutDiskSpace = new HashSet<>();
  private final SessionLosses<RemoteSession> losses = new SessionLosses<>();
  private final Consumer<RemoteSession> sessionStager;
  private int stagingSessionCount;
  private volatile @Nullable RemoteSession soleBusySession;
  private String lastFailure = "";
  private @Nullable StoreException diskSpaceFailure;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private CompletableFuture<Void> nextLoss = new CompletableFuture<>();

  /**
   * Prefers earlier {@code nodes}, and has at most {@code sessionLimit} open sessions and {@code
   * partLimit} parts in flight. {@code sessionStager} stages a full session, on a thread of its
   * own. {@code busyLoaderCount} estimates the loaders that share the guaranteed rate now.
   */
  SessionPool(
      List<LoadConnection> nodes,
      double nodeShare,
      int sessionLimit,
      int partLimit,
      IntSupplier busyLoaderCount,
      Consumer<RemoteSession> sessionStager,
      Consumer<String> warningListener) {
    this.sessionStager = sessionStager;
    this.nodes = nodes;
    this.nodeShare = nodeShare;
    this.sessionLimit = sessionLimit;
    this.partLimit = partLimit;
    this.busyLoaderCount = busyLoaderCount;
    this.warningListener = warningListener;
  }

  /**
   * Waits for a session that can take a part. It counts as {@code weight} parts until {@link
   * #releaseSession}.
   */
  synchronized RemoteSession acquireSession(int weight) throws InterruptedException {
    long lastAvailableNanos = System.nanoTime();
    while (true) {
      checkUsable();
      List<RemoteSession> sessions =
          partCounts.keySet().stream().filter(RemoteSession::acceptsParts).toList();
      List<RemoteSession> candidates = listSessionsWithSpace(sessions);
      RemoteSession selected = selectSession(candidates);
      if (selected == null
          || getPartCount(selected) >= Math.min(BUSY_PART_COUNT, selected.getPartLimit())) {
        startOpening(sessions, candidates);
      }
      if (selected != null) {
        lastAvailableNanos = System.nanoTime();
        if (getPartCount(selected) < selected.getPartLimit()
            && getTotalPartCount() < computePartLimit(selected)
            && stagingSessionCount < MAX_SESSION_COUNT) {
          if (weight > 0 && losses.addPart(selected)) {
            selected.markFull();
          }
          partCounts.merge(selected, weight, Integer::sum);
          return selected;
        }
      } else if (System.nanoTime() - lastAvailableNanos > OUTAGE_TIMEOUT.toNanos()) {
        throw Objects.requireNonNullElseGet(
            diskSpaceFailure, () -> createRefusal(StoreException.Code.UNAVAILABLE));
      }
      TimeUnit.SECONDS.timedWait(this, 1);
    }
  }

  /** Returns the least loaded session. */
  private @Nullable RemoteSession selectSession(List<RemoteSession> sessions) {
    return sessions.stream()
        .min(
            Comparator.comparingDouble(
                session -> (double) getPartCount(session) / session.getPartLimit()))
        .orElse(null);
  }

  /**
   * Returns this loader's share of the workers of all nodes. A part mostly waits for the lexicon,
   * so loaders with equally many parts in flight are equally fast, whichever nodes they share.
   */
  private int computePartLimit(RemoteSession session) {
    double workerShare =
        (double) session.getWorkerCount() * sessionLimit / busyLoaderCount.getAsInt();
    return Math.min(partLimit, (int) workerShare + BUSY_PART_COUNT);
  }

  /**
   * Omits the nodes whose runs take space that the staged segments may need, unless no other has
   * more.
   */
  private static List<RemoteSession> listSessionsWithSpace(List<RemoteSession> sessions) {
    Map<RemoteSession, ScratchSpace> spaceBySession =
        Maps.toMap(sessions, RemoteSession::getScratchSpace);
    long maxUsableBytes =
        spaceBySession.values().stream().mapToLong(ScratchSpace::usableBytes).max().orElse(0);
    return List.copyOf(
        Maps.filterValues(
                spaceBySession,
                space ->
                    space.usableBytes() >= STAGED_BYTES_PER_RUN_BYTE * space.runBytes()
                        || space.usableBytes() >= SIMILAR_FREE_SPACE_FRACTION * maxUsableBytes)
            .keySet());
  }

  private StoreException createRefusal(StoreException.Code code) {
    return new StoreException(code, "no node accepts the load: " + lastFailure);
  }

  synchronized void releaseSession(RemoteSession session, int weight) {
    if (partCounts.merge(session, -weight, Integer::sum) == 0 && session.isFull()) {
      stagingSessionCount++;
      Thread.startVirtualThread(() -> stageSession(session));
    }
    notifyAll();
  }

  private void stageSession(RemoteSession session) {
    try {
      sessionStager.accept(session);
    } catch (RuntimeException | Error failure) {
      cancel(StoreException.from(failure));
    } finally {
      synchronized (this) {
        stagingSessionCount--;
        if (session.getStagedData() != null) {
          losses.recordStaged(session);
        }
        notifyAll();
      }
    }
  }

  synchronized void awaitParts() throws InterruptedException {
    while (getTotalPartCount() > 0 || stagingSessionCount > 0) {
      wait();
    }
  }

  /** Returns the sessions that are staged or may still be. */
  synchronized List<RemoteSession> listSessions() {
    return partCounts.keySet().stream().filter(session -> !session.isLost()).toList();
  }

  synchronized void checkUsable() {
    if (cancellation.isDone()) {
      throw StoreException.from(cancellation.exceptionNow());
    }
    if (diskSpaceFailure != null && nodesWithoutDiskSpace.containsAll(nodes)) {
      throw diskSpaceFailure;
    }
    if (losses.hasStalled()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "giving up after %d node failures without progress; the last: %s"
              .formatted(SessionLosses.MAX_CONSECUTIVE_LOSS_COUNT, lastFailure));
    }
  }

  /** Returns a future that fails with the cause of the first {@link #cancel}. */
  CompletableFuture<Void> getCancellation() {
    return cancellation;
  }

  /** Returns a future that completes when a session is lost or all are cancelled. */
  synchronized CompletableFuture<?> watchForLoss() {
    nextLoss = new CompletableFuture<>();
    return CompletableFuture.anyOf(nextLoss, cancellation);
  }

  synchronized boolean stagesEarly() {
    return losses.stagesEarly();
  }

  private int getPartCount(RemoteSession session) {
    return partCounts.getOrDefault(session, 0);
  }

  private int getTotalPartCount() {
    return partCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  /**
   * A node that has failed is tried again only if there is no session, or sessions are staged
   * early. One that has run out of disk space is never tried again.
   */
  private void startOpening(List<RemoteSession> sessions, List<RemoteSession> candidates) {
    long now = System.nanoTime();
    if (openingNanos.values().stream().anyMatch(start -> now - start < OPENING_DELAY.toNanos())
        || sessions.size() >= Math.min(sessionLimit, MAX_SESSION_COUNT)
        || !needsSession(candidates.stream().map(RemoteSession::getProgress).toList(), nodeShare)) {
      return;
    }
    Set<LoadConnection> usedNodes =
        sessions.stream().map(RemoteSession::getConnection).collect(Collectors.toSet());
    ToLongFunction<LoadConnection> getNanosSinceFailure =
        node -> failureNanos.containsKey(node) ? now - failureNanos.get(node) : Long.MAX_VALUE;
    nodes.stream()
        .filter(node ->
            !usedNodes.contains(node)
                && !openingNanos.containsKey(node)
                && !nodesWithoutDiskSpace.contains(node)
                && (sessions.isEmpty() || losses.stagesEarly() || !failureNanos.containsKey(node))
                && getNanosSinceFailure.applyAsLong(node) > NODE_RETRY_DELAY.toNanos())
        .min(Comparator.comparingLong(getNanosSinceFailure).reversed())
        .ifPresent(node -> {
          openingNanos.put(node, now);
          Thread.ofPlatform().name("load-open").daemon().start(() -> openSession(node));
        });
  }

  /** Returns the number of nodes whose whole capacity one loader would get in an even division. */
  static double computeNodeShare(int parsingNodeCount, int loaderCount) {
    return (double) parsingNodeCount / loaderCount;
  }

  /**
   * Returns whether a loader has too few sessions to share its nodes with others, or gets under
   * half of its share because they serve more sessions than that.
   */
  static boolean needsSession(List<SessionProgress> sessions, double nodeShare) {
    return sessions.size() < MAX_SESSION_COUNT
        && (sessions.size() < LOADERS_PER_NODE * nodeShare
            || sessions.stream().mapToDouble(session -> 1.0 / session.nodeSessionCount()).sum()
                < nodeShare / 2);
  }

  private void openSession(LoadConnection node) {
    try {
      RemoteSession session =
          new RemoteSession(
              node, loaderId, this::estimateRateSharers, this::hasConnectedNode, this::recordLoss);
      if (!addSession(session)) {
        session.close();
      }
    } catch (StoreException failure) {
      recordFailure(node, failure);
    } finally {
      synchronized (this) {
        openingNanos.remove(node);
        notifyAll();
      }
    }
  }

  private int estimateRateSharers(RemoteSession session) {
    return busyLoaderCount.getAsInt()
        * (session.equals(soleBusySession)
            ? 1
            : (int) listSessions().stream().filter(other -> other.getStagedData() == null).count());
  }

  /**
   * Gives this loader's whole share of the guaranteed rate to {@code session}, or with null divides
   * it again.
   */
  void setSoleBusySession(@Nullable RemoteSession session) {
    soleBusySession = session;
  }

  /** While the whole cluster is unavailable, the sessions keep their parts and wait. */
  private boolean hasConnectedNode() {
    for (LoadConnection node : nodes) {
      try {
        if (node.call(LoadMethods.LIST_NODES, Empty.INSTANCE, RemoteSession.CONTROL_TIMEOUT)
            .isReady()) {
          return true;
        }
      } catch (StoreException _) {
        // The next node may answer.
      }
    }
    return false;
  }

  private synchronized boolean addSession(RemoteSession session) {
    partCounts.put(session, 0);
    return !cancellation.isDone();
  }

  private synchronized void recordFailure(LoadConnection node, StoreException failure) {
    failureNanos.put(node, System.nanoTime());
    lastFailure = node.getUrl() + ": " + failure.getMessage();
  }

  private synchronized void recordLoss(RemoteSession session, StoreException cause) {
    recordFailure(session.getConnection(), cause);
    nextLoss.complete(null);
    if (session.isLost() && !cancellation.isDone()) {
      if (DiskSpaceFailures.isDiskSpaceFailure(cause)) {
        // Counting it as a loss could start early staging, which would use the remaining space.
        nodesWithoutDiskSpace.add(session.getConnection());
        diskSpaceFailure = createRefusal(StoreException.Code.LIMIT_EXCEEDED);
      } else {
        losses.recordLoss(session);
      }
      warningListener.accept("sending the parts of a failed node again; " + lastFailure);
    }
    notifyAll();
  }

  /** Closes all sessions, which ends their requests, and makes later calls throw {@code cause}. */
  void cancel(StoreException cause) {
    List<RemoteSession> sessions;
    synchronized (this) {
      cancellation.completeExceptionally(cause);
      sessions = List.copyOf(partCounts.keySet());
      notifyAll();
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      sessions.forEach(session -> executor.execute(session::close));
    }
  }

  @Override
  public void close() {
    cancel(new StoreException(StoreException.Code.CANCELLED, "the load has ended"));
  }
}

package org.nunatak.protocol;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.EventLoop;

/**
 * Fetches the log for a replica or a relay: one request or {@link LogStream} at a time, and from
 * another source when one is slow or behind. Confined to the subscriber's loop.
 */
public final class LogSubscription {
  /** A late response is still used, so that a large batch on a slow link makes progress. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** Enough for the longest term on a slow link. A dead connection fails the call sooner. */
  private static final Duration BULK_CALL_TIMEOUT = Duration.ofMinutes(1);

  /** Longer than a server holds an idle request. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(120);

  /** How long a source that failed or lagged is avoided. */
  private static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(2);

  /** A server of the log, in its role as a relay or as a voter. */
  public record Source(Peer peer, boolean isRelay) {}

  /** The receiver of the log. */
  public interface Subscriber {
    ClusterState getClusterState();

    /** Returns whether the subscriber takes entries now. */
    boolean isReady();

    /**
     * Returns whether the last entry that the subscriber has received, which may be tentative, is
     * at {@code position} and has {@code hash}.
     */
    boolean isAt(long position, long hash);

    /** Returns the request for the log after the subscriber's last committed entry. */
    LogFetch createRequest(Source source);

    /** Handles a response to the current position, unless it shows a failed or lagging source. */
    void handleResponse(LogFetch.Response response, long filterVersion);

    /** Receives the time for which a streamed part has waited for the subscriber's loop. */
    default void recordQueueDelay(long delayNanos) {}
  }

  /** One request. {@code leaderPosition} was committed before it began. */
  private record Attempt(long number, Source source, long startNanos, long leaderPosition) {}

  private final EventLoop loop;
  private final RandomGenerator random;
  private final Transport transport;
  private final LeaderTracker leaderTracker;
  private final Peer self;
  private final LogStream.Methods streamMethods;
  private final boolean isReplica;
  private final Subscriber subscriber;
  private final Map<Source, Long> failureNanosBySource = new HashMap<>();
  private @Nullable Attempt awaitedAttempt;
  private @Nullable Peer lastLeader;
  private long lastAttemptNumber;
  private long lastMessageNanos;
  private long lastTickNanos;
  private boolean hasPostponedTimeout;
  private boolean isPacing;

  /** Whether the awaited attempt is a bulk transfer, which no other source would do faster. */
  private boolean isTransferring;

  private int timeoutCount;

  /** Creates a subscription, of a replica or of a relay according to {@code streamMethods}. */
  public LogSubscription(
      EventLoop loop,
      RandomGenerator random,
      Transport transport,
      LeaderTracker leaderTracker,
      Peer self,
      LogStream.Methods streamMethods,
      Subscriber subscriber) {
    this.loop = loop;
    this.random = random;
    this.transport = transport;
    this.leaderTracker = leaderTracker;
    this.self = self;
    this.streamMethods = streamMethods;
    this.subscriber = subscriber;
    isReplica = streamMethods.equals(LogStream.TO_REPLICA);
    lastTickNanos = loop.getNanoTime();
    // A stream to the previous process may still be open.
    lastAttemptNumber = random.nextInt();
    // The handler only queues the part, so that a failure to apply it halts the node.
    transport.register(
        streamMethods.push(),
        Runnable::run,
        part -> {
          long arrivalNanos = loop.getNanoTime();
          loop.execute(() -> {
            subscriber.recordQueueDelay(loop.getNanoTime() - arrivalNanos);
            handlePush(part);
          });
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  /** Abandons a slow source, and resumes fetching after a failure or backpressure. */
  public void tick() {
    long timeoutNanos = RESPONSE_TIMEOUT.toNanos() << Math.min(timeoutCount, 4);
    long nowNanos = loop.getNanoTime();
    // After a pause of this node, the source's messages may still be queued behind this tick.
    hasPostponedTimeout = !hasPostponedTimeout && nowNanos - lastTickNanos > timeoutNanos / 2;
    lastTickNanos = nowNanos;
    if (awaitedAttempt != null
        && !hasPostponedTimeout
        && nowNanos - lastMessageNanos > timeoutNanos
        && (!isTransferring
            || leaderTracker.isSuspected(awaitedAttempt.source().peer().nodeId()))) {
      timeoutCount++;
      recordFailure(awaitedAttempt);
    }
    startAttempt();
  }

  private void startAttempt() {
    if (awaitedAttempt != null || isPacing || !subscriber.isReady()) {
      return;
    }
    Source source = chooseSource(subscriber.getClusterState());
    if (source == null) {
      return;
    }
    LogFetch fetch = subscriber.createRequest(source);
    if (isBypass(source)
        && leaderTracker.getCommittedPosition() - fetch.afterPosition()
            > LogFetch.BACKLOG_ENTRY_COUNT) {
      fetchLargePart(source, fetch);
      return;
    }
    Attempt attempt = createAttempt(source, false);
    CompletableFuture<LogStream.Part> lastPart =
        isDirect(source)
            ? transport
                .call(source.peer(), LogFetch.METHOD, fetch, CALL_TIMEOUT)
                .thenApply(response -> LogStream.Part.of(attempt.number(), fetch, response))
            : transport.call(
                source.peer(),
                getMethods(source).open(),
                new LogStream(fetch, self, attempt.number()),
                CALL_TIMEOUT);
    awaitLastPart(attempt, lastPart);
  }

  /** Returns a new attempt, which replaces the awaited one. */
  private Attempt createAttempt(Source source, boolean isLargePart) {
    lastMessageNanos = loop.getNanoTime();
    isTransferring = isLargePart;
    awaitedAttempt =
        new Attempt(
            ++lastAttemptNumber, source, lastMessageNanos, leaderTracker.getCommittedPosition());
    return awaitedAttempt;
  }

  private void awaitLastPart(Attempt attempt, CompletableFuture<LogStream.Part> lastPart) {
    Futures.onCompletion(
        lastPart, loop, part -> handleLastPart(attempt, part), _ -> recordFailure(attempt));
  }

  private void fetchLargePart(Source source, LogFetch fetch) {
    Attempt attempt = createAttempt(source, true);
    LogStream request = new LogStream(fetch, self, attempt.number());
    awaitLastPart(
        attempt,
        transport.call(
            source.peer(), getMethods(source).createBulkMethod(), request, BULK_CALL_TIMEOUT));
  }

  private LogStream.Methods getMethods(Source source) {
    return isReplica && !source.isRelay() ? LogStream.FROM_VOTER : streamMethods;
  }

  /** Returns whether a replica takes one request per batch, rather than a stream. */
  private boolean isDirect(Source source) {
    return isBypass(source) || (isReplica && !source.isRelay() && source.peer().equals(self));
  }

  /** Returns whether a replica addresses a remote voter although relays deliver the log. */
  private boolean isBypass(Source source) {
    return isReplica
        && !source.isRelay()
        && !source.peer().equals(self)
        && leaderTracker.relaysLog();
  }

  private void handlePush(LogStream.Part part) {
    if (awaitedAttempt == null || awaitedAttempt.number() != part.number()) {
      return;
    }
    if (subscriber.isReady() && subscriber.isAt(part.afterPosition(), part.afterHash())) {
      resetTimeoutIfFast();
      subscriber.handleResponse(part.response(), part.filterVersion());
      lastMessageNanos = loop.getNanoTime();
    } else {
      awaitedAttempt = null;
      startAttempt();
    }
  }

  private void handleLastPart(Attempt attempt, LogStream.Part part) {
    if (part.response() instanceof LogFetch.BulkRequired
        && (awaitedAttempt == null || !isTransferring)
        && subscriber.isAt(part.afterPosition(), part.afterHash())
        && subscriber.isReady()) {
      fetchLargePart(attempt.source(), subscriber.createRequest(attempt.source()));
      return;
    }
    if (attempt.number() == lastAttemptNumber) {
      awaitedAttempt = null;
      // A source without the next entries answers quickly, however slow their transfer is.
      if (!(part.response() instanceof LogFetch.Unavailable) && !isLagging(attempt, part)) {
        resetTimeoutIfFast();
      }
    }
    LogFetch.Response response = part.response();
    // A voter other than the leader may itself be the one that has diverged from the cluster.
    boolean isDivergenceUnconfirmed =
        response instanceof LogFetch.Diverged
            && !attempt.source().peer().equals(leaderTracker.getLeader());
    if (response instanceof LogFetch.Unavailable
        || isDivergenceUnconfirmed
        || isLagging(attempt, part)) {
      recordFailure(attempt);
      startPacing(attempt);
    } else if (subscriber.isAt(part.afterPosition(), part.afterHash())) {
      subscriber.handleResponse(response, part.filterVersion());
      if (!subscriber.isAt(part.afterPosition(), part.afterHash())) {
        // Any awaited request is for an earlier position.
        awaitedAttempt = null;
        startPacing(attempt);
      }
    }
    startAttempt();
  }

  /** Keeps a raised timeout while it is needed, because each abandoned batch occupies the link. */
  private void resetTimeoutIfFast() {
    if (loop.getNanoTime() - lastMessageNanos <= RESPONSE_TIMEOUT.toNanos()) {
      timeoutCount = 0;
    }
  }

  private boolean isLagging(Attempt attempt, LogStream.Part part) {
    // A node that was removed gets no heartbeats, and must learn of that from another voter. A
    // relay that lags is changing its own source, and refuses requests if that takes too long.
    return part.response() instanceof LogFetch.Idle
        && (leaderTracker.isPartitioned()
            || (attempt.leaderPosition() > part.afterPosition() && !attempt.source().isRelay()));
  }

  private void recordFailure(Attempt attempt) {
    if (attempt.number() == lastAttemptNumber) {
      awaitedAttempt = null;
      failureNanosBySource.put(attempt.source(), loop.getNanoTime());
    }
  }

  private void startPacing(Attempt attempt) {
    if (!isBypass(attempt.source())) {
      return;
    }
    Duration interval =
        Pacing.getBypassInterval(leaderTracker.getRelayCount(), subscriber.getClusterState());
    Duration delay = interval.minusNanos(loop.getNanoTime() - attempt.startNanos());
    if (delay.isPositive() && !isPacing) {
      isPacing = true;
      loop.schedule(
          delay,
          () -> {
            isPacing = false;
            startAttempt();
          });
    }
  }

  /** Returns the first usable source in order of preference, or else the one that failed first. */
  private @Nullable Source chooseSource(ClusterState cluster) {
    long nowNanos = loop.getNanoTime();
    failureNanosBySource
        .values()
        .removeIf(nanos -> nowNanos - nanos > AVOIDANCE_DURATION.toNanos());
    Peer leader = leaderTracker.getLeader();
    if (lastLeader != null && !lastLeader.equals(leader) && !lastLeader.equals(self)) {
      // It has probably failed, and its successor does not suspect it yet.
      failureNanosBySource.put(new Source(lastLeader, false), nowNanos);
    }
    lastLeader = leader;
    Peer relay = isReplica ? leaderTracker.getLogRelay() : null;
    if (relay != null && !failureNanosBySource.containsKey(new Source(relay, true))) {
      return new Source(relay, true);
    }
    return listVoters(cluster).stream()
        .map(peer -> new Source(peer, false))
        .min(
            Comparator.comparing(
                failureNanosBySource::get, Comparator.<Long>nullsFirst(Comparator.naturalOrder())))
        .orElse(null);
  }

  private List<Peer> listVoters(ClusterState cluster) {
    Peer leader = leaderTracker.getLeader();
    List<Peer> voters = new ArrayList<>();
    for (long nodeId : cluster.getLogVoters()) {
      NodeInfo voter = cluster.findNode(nodeId);
      if (voter != null
          && nodeId != self.nodeId()
          && (leader == null || nodeId != leader.nodeId())
          && !leaderTracker.isSuspected(nodeId)) {
        voters.add(voter.peer());
      }
    }
    Collections.rotate(voters, Long.hashCode(self.nodeId()));
    // A range has one replica per zone, so this also makes its replicas depend on different voters.
    voters.sort(
        Comparator.comparing((Peer voter) -> leaderTracker.getPeerHealth().isSlow(voter.nodeId()))
            .thenComparing(voter -> !isInOwnZone(voter, cluster))
            .thenComparing(voter -> !cluster.isDedicatedVoter(voter.nodeId())));
    if (leader != null) {
      // The leader has each entry earlier, but cannot serve all nodes of a large cluster, nor all
      // relays while commits are frequent.
      boolean sparesLeader =
          isReplica
              ? leaderTracker.relaysLog()
              : leaderTracker.relaysCommits()
                  && (leaderTracker.getRelayCount() > cluster.getLogVoters().size()
                      || !isInOwnZone(leader, cluster));
      voters.add(sparesLeader ? voters.size() : 0, leader);
    }
    if (cluster.getLogVoters().contains(self.nodeId())) {
      voters.addFirst(self);
    }
    List<NodeInfo> nodes = cluster.getNodes();
    if (leaderTracker.isPartitioned() && !nodes.isEmpty()) {
      // All voters that this node knows may have been replaced.
      voters.add(nodes.get(random.nextInt(nodes.size())).peer());
    }
    return voters;
  }

  private boolean isInOwnZone(Peer peer, ClusterState cluster) {
    NodeInfo own = cluster.findNode(self.nodeId());
    NodeInfo other = cluster.findNode(peer.nodeId());
    return own != null && other != null && own.zone().equals(other.zone());
  }
}

package org.nunatak.gateway.commit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Deadline;

/** One request's use of {@link LeaderMethods#RESERVE_PATTERNS}. Its calls must not overlap. */
final class Reservation {
  private static final Duration MIN_LEASE = Duration.ofSeconds(1);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);
  private static final int PATTERN_LIMIT = 1 << 13;

  private final GatewayContext context;
  private volatile long id = Submission.NO_RESERVATION;
  private volatile long loadId = Submission.NO_RESERVATION;

  Reservation(GatewayContext context) {
    this.context = context;
  }

  long getId() {
    return id != Submission.NO_RESERVATION ? id : loadId;
  }

  /** Uses the reservation that any node may have made for a load. The publication ends it. */
  void setLoadId(long publishedLoadId) {
    loadId = publishedLoadId;
  }

  /** Reserves {@code patterns} for a step that took {@code expectedDuration} the last time. */
  CompletableFuture<Submission.ValidationRequired> reservePatterns(
      long[] patterns, long validatedPosition, Duration expectedDuration, Deadline deadline) {
    return createRequest(patterns, validatedPosition, expectedDuration)
        .thenCompose(request ->
            context
                .leader()
                .call(LeaderMethods.RESERVE_PATTERNS, request, deadline.getRemaining()));
  }

  /** Like {@link #reservePatterns}, after the earlier reservations with {@code queueKey}. */
  CompletableFuture<LeaderMethods.Acquisition> acquirePatterns(
      long queueKey, long[] patterns, Duration expectedDuration, Deadline deadline) {
    if (context.transport().getClusterVersion().getActiveVersion() < 6) {
      return reservePatterns(patterns, Long.MAX_VALUE, expectedDuration, deadline)
          .thenApply(answer ->
              new LeaderMethods.Acquisition(answer.position(), LeaderMethods.Acquisition.NO_CHAIN));
    }
    return createRequest(patterns, Long.MAX_VALUE, expectedDuration)
        .thenCompose(request ->
            context
                .leader()
                .call(
                    LeaderMethods.ACQUIRE_RESERVATION,
                    new LeaderMethods.AcquisitionRequest(queueKey, request),
                    deadline.getRemaining()));
  }

  private CompletableFuture<LeaderMethods.ReservationRequest> createRequest(
      long[] patterns, long validatedPosition, Duration expectedDuration) {
    if (id == Submission.NO_RESERVATION) {
      id =
          loadId != Submission.NO_RESERVATION
              ? loadId
              : context.environment().getRandom().nextLong(1, Long.MAX_VALUE);
    }
    long leaseMillis = MIN_LEASE.plus(expectedDuration.multipliedBy(2)).toMillis();
    return CompletableFuture.supplyAsync(
        () ->
            new LeaderMethods.ReservationRequest(
                id,
                new PatternSet(PATTERN_LIMIT).addPatterns(patterns).toArray(),
                leaseMillis,
                validatedPosition),
        context.environment().getIoExecutor());
  }

  /** Reserves nothing. Completes once every new snapshot has all writes that are ordered so far. */
  CompletableFuture<?> endReservation(Duration timeout) {
    return context
        .leader()
        .call(
            LeaderMethods.RESERVE_PATTERNS,
            new LeaderMethods.ReservationRequest(id, new long[0], 0, Long.MAX_VALUE),
            timeout);
  }

  /** Does not wait for the leader, where the lease ends the reservation in any case. */
  void releasePatterns() {
    if (id != Submission.NO_RESERVATION) {
      endReservation(RELEASE_TIMEOUT);
      id = Submission.NO_RESERVATION;
    }
  }
}

package org.nunatak.sequencer.admission;

import com.google.common.collect.Comparators;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * Holds back the writes that would invalidate a transaction once more. A write without a
 * reservation waits for at most one. A write with one waits only for older ones, so there is no
 * cycle, and every reservation eventually is the oldest. Confined to the control loop.
 */
final class ReservationTable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** Bounds the wait of loads for a sender that has crashed. */
  private static final Duration LEASE_LIMIT = Duration.ofMinutes(2);

  /** The patterns of all reservations, which take about 200 bytes each. */
  private static final int PATTERN_LIMIT = 1 << 15;

  /** {@code rank} is the sequence number of the waiter's own reservation, or 0. */
  private record Waiter(long rank, boolean isLoad, CompletableFuture<Void> release) {}

  private static final class Reservation {
    final long id;
    final long sequenceNumber;
    final List<Waiter> waiters = new ArrayList<>();
    long[] patterns = new long[0];
    PatternSet patternSet = PatternSet.of(patterns);
    Cancellable leaseTimer = () -> {};
    Cancellable commitHoldTimer = () -> {};
    boolean holdsCommits = true;

    /** No statement of the patterns has changed after this position. */
    long unchangedPosition;

    Reservation(long id, long sequenceNumber) {
      this.id = id;
      this.sequenceNumber = sequenceNumber;
    }
  }

  private final EventLoop loop;
  private final Map<Long, Reservation> reservationsById = new LinkedHashMap<>();
  private final SetMultimap<Key, Reservation> reservationsByPattern = LinkedHashMultimap.create();

  /** The number of reserved patterns with each mask of bound columns. */
  private final int[] patternCounts = new int[PatternSet.ALL_COLUMNS + 1];

  private long lastSequenceNumber;

  ReservationTable(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts, renews or ends a reservation. {@code lastPosition} supplies the end of the log. */
  void updateReservation(LeaderMethods.ReservationRequest request, LongSupplier lastPosition) {
    Reservation previous = reservationsById.get(request.reservationId());
    int otherPatternCount =
        Arrays.stream(patternCounts).sum()
            - (previous == null ? 0 : previous.patterns.length / WIDTH);
    boolean isGranted =
        request.patterns().length > 0
            && otherPatternCount + request.patterns().length / WIDTH <= PATTERN_LIMIT;
    if (previous != null && !(isGranted && previous.holdsCommits)) {
      endReservation(previous.id);
    }
    if (!isGranted) {
      return;
    }
    Reservation reservation =
        reservationsById.computeIfAbsent(request.reservationId(), this::createReservation);
    replacePatterns(reservation, request.patterns());
    reservation.unchangedPosition = lastPosition.getAsLong();
    reservation.leaseTimer.cancel();
    reservation.leaseTimer =
        loop.schedule(
            Comparators.min(Duration.ofMillis(request.leaseMillis()), LEASE_LIMIT),
            () -> endReservation(reservation.id));
  }

  /** Repeats the waiting submissions before it returns. Does nothing for an unknown ID. */
  void endReservation(long reservationId) {
    Reservation reservation = reservationsById.remove(reservationId);
    if (reservation != null) {
      reservation.leaseTimer.cancel();
      reservation.commitHoldTimer.cancel();
      replacePatterns(reservation, new long[0]);
      releaseWaiters(reservation, _ -> true);
    }
  }

  /** Returns whether a first attempt at {@code submission} would have to wait. */
  boolean isHeld(Submission submission) {
    return findHolder(submission, false) != null;
  }

  /** Returns the end of the wait of {@code submission}, or null if it need not wait (again). */
  @Nullable CompletableFuture<Void> holdSubmission(Submission submission, boolean hasWaited) {
    Reservation holder = findHolder(submission, hasWaited);
    if (holder == null) {
      return null;
    }
    Reservation own = reservationsById.get(submission.reservationId());
    Waiter waiter =
        new Waiter(
            own == null ? 0 : own.sequenceNumber,
            submission.record() instanceof LogRecord.Publish,
            new CompletableFuture<>());
    holder.waiters.add(waiter);
    return waiter.release();
  }

  private @Nullable Reservation findHolder(Submission submission, boolean hasWaited) {
    if (reservationsById.isEmpty()) {
      return null;
    }
    Reservation own = reservationsById.get(submission.reservationId());
    if (own == null && hasWaited) {
      return null;
    }
    boolean isLoad = submission.record() instanceof LogRecord.Publish;
    return findOverlapping(submission).stream()
        .filter(other -> isLoad || other.holdsCommits)
        .filter(other -> own == null || other.sequenceNumber < own.sequenceNumber)
        .min(Comparator.comparingLong(other -> other.sequenceNumber))
        .orElse(null);
  }

  /** Records that {@code submission} was appended at {@code position}. */
  void recordWrite(Submission submission, long position) {
    if (!reservationsById.isEmpty()) {
      findOverlapping(submission).forEach(reservation -> reservation.unchangedPosition = position);
    }
  }

  /**
   * Returns {@code patterns} without those that a reservation proves unchanged after {@code
   * position}.
   */
  long[] removeUnchangedPatterns(long reservationId, long[] patterns, long position) {
    Reservation reservation = reservationsById.get(reservationId);
    if (reservation == null || position < reservation.unchangedPosition) {
      return patterns;
    }
    LongArrayList remainder = new LongArrayList();
    for (int offset = 0; offset < patterns.length; offset += WIDTH) {
      if (!reservation.patternSet.coversPattern(patterns, offset)) {
        remainder.addElements(remainder.size(), patterns, offset, WIDTH);
      }
    }
    return remainder.toLongArray();
  }

  void close(StoreException failure) {
    for (Reservation reservation : List.copyOf(reservationsById.values())) {
      reservation.waiters.forEach(waiter -> waiter.release().completeExceptionally(failure));
      endReservation(reservation.id);
    }
  }

  private Reservation createReservation(long id) {
    Reservation reservation = new Reservation(id, ++lastSequenceNumber);
    reservation.commitHoldTimer =
        loop.schedule(
            LeaderMethods.ReservationRequest.COMMIT_HOLD_LIMIT,
            () -> {
              reservation.holdsCommits = false;
              releaseWaiters(reservation, waiter -> !waiter.isLoad());
            });
    return reservation;
  }

  private void replacePatterns(Reservation reservation, long[] patterns) {
    for (int offset = 0; offset < reservation.patterns.length; offset += WIDTH) {
      reservationsByPattern.remove(Key.of(reservation.patterns, offset), reservation);
      patternCounts[PatternSet.getBoundMask(reservation.patterns, offset)]--;
    }
    reservation.patterns = patterns;
    reservation.patternSet = PatternSet.of(patterns);
    for (int offset = 0; offset < patterns.length; offset += WIDTH) {
      reservationsByPattern.put(Key.of(patterns, offset), reservation);
      patternCounts[PatternSet.getBoundMask(patterns, offset)]++;
    }
  }

  /** For a commit, the time does not depend on the number of other reservations. */
  private Collection<Reservation> findOverlapping(Submission submission) {
    WriteSet writes = WriteSet.of(submission);
    long[] written = Longs.concat(writes.adds(), writes.retractions());
    if (submission.record() instanceof LogRecord.Publish) {
      return reservationsById.values().stream()
          .filter(reservation -> reservation.patternSet.overlapsPatterns(written))
          .toList();
    }
    Set<Key> matchedPatterns = new LinkedHashSet<>();
    for (int mask = 0; mask < patternCounts.length; mask++) {
      for (int offset = 0; offset < written.length && patternCounts[mask] > 0; offset += WIDTH) {
        Key pattern = PatternSet.projectPattern(written, offset, mask);
        if (reservationsByPattern.containsKey(pattern)) {
          matchedPatterns.add(pattern);
        }
      }
    }
    return matchedPatterns.stream()
        .flatMap(pattern -> reservationsByPattern.get(pattern).stream())
        .toList();
  }

  private static void releaseWaiters(Reservation reservation, Predicate<Waiter> isReleased) {
    List<Waiter> released =
        reservation.waiters.stream()
            .filter(isReleased)
            .sorted(Comparator.comparingLong(Waiter::rank))
            .toList();
    reservation.waiters.removeIf(isReleased);
    released.forEach(waiter -> waiter.release().complete(null));
  }
}

package org.nunatak.sequencer.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

  private record Waiter(boolean hasReservation, boolean isLoad, CompletableFuture<Void> release) {}

  private record Overlap(Submission submission, List<NavigableMap<Long, Reservation>> groups) {}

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

    /** The same, apart from the changes that the commits of the chain have made. */
    long chainUnchangedPosition;

    long chainToken = LeaderMethods.Acquisition.NO_CHAIN;
    int nextChainIndex;

    /** The submissions of the chain that have overtaken their predecessors. */
    final ListMultimap<Integer, CompletableFuture<Void>> releasesByChainIndex =
        MultimapBuilder.treeKeys().arrayListValues().build();

    Reservation(long id, long sequenceNumber) {
      this.id = id;
      this.sequenceNumber = sequenceNumber;
    }
  }

  private final EventLoop loop;
  private final LongConsumer holdEndListener;
  private final Map<Long, Reservation> reservationsById = new LinkedHashMap<>();

  /** The inner keys are sequence numbers. */
  private final Map<Key, NavigableMap<Long, Reservation>> reservationsByPattern = new HashMap<>();

  /** The number of reserved patterns with each mask of bound columns. */
  private final int[] patternCounts = new int[PatternSet.ALL_COLUMNS + 1];

  private long lastSequenceNumber;

  /** The admission of one submission asks for its overlap up to three times. */
  private @Nullable Overlap lastOverlap;

  /** {@code holdEndListener} gets the ID of each reservation that stops holding back commits. */
  ReservationTable(EventLoop loop, LongConsumer holdEndListener) {
    this.holdEndListener = holdEndListener;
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
    endChain(reservation);
    replacePatterns(reservation, request.patterns());
    reservation.unchangedPosition = lastPosition.getAsLong();
    reservation.chainUnchangedPosition = reservation.unchangedPosition;
    reservation.leaseTimer.cancel();
    reservation.leaseTimer =
        loop.schedule(
            Comparators.min(Duration.ofMillis(request.leaseMillis()), LEASE_LIMIT),
            () -> endReservation(reservation.id));
  }

  /** Lets a reservation that was just updated take a chain. Returns false if it was refused. */
  boolean startChain(long reservationId, long chainToken) {
    Reservation reservation = reservationsById.get(reservationId);
    if (reservation != null) {
      reservation.chainToken = chainToken;
      reservation.nextChainIndex = 0;
    }
    return reservation != null;
  }

  /**
   * Repeats the waiting submissions without a reservation before it returns, so that they precede
   * the next one. Does nothing for an unknown ID.
   */
  void endReservation(long reservationId) {
    Reservation reservation = reservationsById.remove(reservationId);
    if (reservation != null) {
      reservation.leaseTimer.cancel();
      reservation.commitHoldTimer.cancel();
      replacePatterns(reservation, new long[0]);
      endChain(reservation);
      releaseWaiters(reservation, _ -> true);
      holdEndListener.accept(reservationId);
    }
  }

  /** Returns whether a first attempt at {@code submission} would have to wait. */
  boolean isHeld(Submission submission) {
    return findHolder(submission, false) != null;
  }

  /**
   * Returns the end of the wait of {@code submission}, or null if it need not wait (again). Throws
   * {@code CONFLICT} if it depends on a chain that has ended.
   */
  @Nullable CompletableFuture<Void> holdSubmission(Submission submission, boolean hasWaited) {
    if (getChainIndex(submission) > 0) {
      Reservation chain = findChain(submission);
      if (chain == null) {
        throw createChainConflict();
      }
      if (getChainIndex(submission) > chain.nextChainIndex) {
        CompletableFuture<Void> release = new CompletableFuture<>();
        chain.releasesByChainIndex.put(getChainIndex(submission), release);
        return release;
      }
    }
    Reservation holder = findHolder(submission, hasWaited);
    if (holder == null) {
      return null;
    }
    Waiter waiter =
        new Waiter(
            reservationsById.containsKey(submission.reservationId()),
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
    // Waiting for the direct predecessor lets the end of a reservation repeat only one submission.
    Stream<Reservation> holders =
        findOverlapping(submission).stream()
            .flatMap(candidates ->
                (own == null
                        ? candidates
                        : candidates.headMap(own.sequenceNumber, false).reversed())
                    .values().stream().filter(other -> isLoad || other.holdsCommits).limit(1));
    Comparator<Reservation> byAge = Comparator.comparingLong(other -> other.sequenceNumber);
    return (own == null ? holders.min(byAge) : holders.max(byAge)).orElse(null);
  }

  /** Records that {@code submission} was appended at {@code position}. */
  void recordWrite(Submission submission, long position) {
    if (reservationsById.isEmpty()) {
      return;
    }
    Reservation chain = findChain(submission);
    for (NavigableMap<Long, Reservation> overlapping : findOverlapping(submission)) {
      for (Reservation reservation : overlapping.values()) {
        reservation.unchangedPosition = position;
        if (!reservation.equals(chain)) {
          reservation.chainUnchangedPosition = position;
        }
      }
    }
  }

  /** Ends the reservation of the appended {@code submission}, or passes it to its successor. */
  void finishSubmission(Submission submission) {
    Reservation chain = findChain(submission);
    if (chain != null && requireNonNull(submission.getChainLink()).hasSuccessor()) {
      chain.releasesByChainIndex.removeAll(++chain.nextChainIndex).forEach(this::releaseLater);
    } else {
      endReservation(submission.reservationId());
    }
  }

  /**
   * Ends the chain of a {@code submission} that needs a validation. Throws {@code CONFLICT} if it
   * has predecessors, because the replicas would take their changes for conflicts.
   */
  void refuseSubmission(Submission submission) {
    Reservation chain = findChain(submission);
    if (getChainIndex(submission) > 0) {
      endReservation(submission.reservationId());
      throw createChainConflict();
    } else if (chain != null) {
      endChain(chain);
    }
  }

  /** Ends the chain that still awaits {@code submission}, whose key has an earlier outcome. */
  void skipSubmission(Submission submission) {
    Reservation chain = findChain(submission);
    if (chain != null) {
      endChain(chain);
    }
  }

  /** Returns the reservation whose chain has yet to append {@code submission}, if there is one. */
  private @Nullable Reservation findChain(Submission submission) {
    Submission.ChainLink link = submission.getChainLink();
    Reservation own = link == null ? null : reservationsById.get(submission.reservationId());
    return own != null
            && own.chainToken == requireNonNull(link).token()
            && own.nextChainIndex <= link.index()
        ? own
        : null;
  }

  private static int getChainIndex(Submission submission) {
    Submission.ChainLink link = submission.getChainLink();
    return link == null ? 0 : link.index();
  }

  private void endChain(Reservation reservation) {
    reservation.chainToken = LeaderMethods.Acquisition.NO_CHAIN;
    reservation.releasesByChainIndex.values().forEach(this::releaseLater);
    reservation.releasesByChainIndex.clear();
  }

  private static StoreException createChainConflict() {
    return new StoreException(
        StoreException.Code.CONFLICT, "the update depends on a chain that has ended");
  }

  /**
   * Returns {@code patterns} without those that a reservation proves unchanged after {@code
   * position}.
   */
  long[] removeUnchangedPatterns(long reservationId, long[] patterns, long position) {
    Reservation reservation = reservationsById.get(reservationId);
    return reservation == null || position < reservation.unchangedPosition
        ? patterns
        : removeCoveredPatterns(reservation, patterns);
  }

  /** Like the other form, but the predecessors of {@code submission} in a chain change nothing. */
  long[] removeUnchangedPatterns(Submission submission, long[] patterns, long position) {
    Reservation chain = findChain(submission);
    return chain != null && position >= chain.chainUnchangedPosition
        ? removeCoveredPatterns(chain, patterns)
        : removeUnchangedPatterns(submission.reservationId(), patterns, position);
  }

  private static long[] removeCoveredPatterns(Reservation reservation, long[] patterns) {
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
      reservation
          .releasesByChainIndex
          .values()
          .forEach(release -> release.completeExceptionally(failure));
    }
    for (Reservation reservation : List.copyOf(reservationsById.values())) {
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
              holdEndListener.accept(id);
            });
    return reservation;
  }

  private void replacePatterns(Reservation reservation, long[] patterns) {
    lastOverlap = null;
    for (int offset = 0; offset < reservation.patterns.length; offset += WIDTH) {
      reservationsByPattern.computeIfPresent(
          Key.of(reservation.patterns, offset),
          (_, holders) -> {
            holders.remove(reservation.sequenceNumber);
            return holders.isEmpty() ? null : holders;
          });
      patternCounts[PatternSet.getBoundMask(reservation.patterns, offset)]--;
    }
    reservation.patterns = patterns;
    reservation.patternSet = PatternSet.of(patterns);
    for (int offset = 0; offset < patterns.length; offset += WIDTH) {
      reservationsByPattern
          .computeIfAbsent(Key.of(patterns, offset), _ -> new TreeMap<>())
          .put(reservation.sequenceNumber, reservation);
      patternCounts[PatternSet.getBoundMask(patterns, offset)]++;
    }
  }

  /**
   * Returns groups of reservations by sequence number. For a commit, the time does not depend on
   * the number of reservations.
   */
  @SuppressWarnings("ReferenceEquality")
  private List<NavigableMap<Long, Reservation>> findOverlapping(Submission submission) {
    if (lastOverlap == null || lastOverlap.submission() != submission) {
      lastOverlap = new Overlap(submission, searchOverlapping(submission));
    }
    return lastOverlap.groups();
  }

  private List<NavigableMap<Long, Reservation>> searchOverlapping(Submission submission) {
    WriteSet writes = WriteSet.of(submission);
    long[] written = Longs.concat(writes.adds(), writes.retractions());
    if (submission.record() instanceof LogRecord.Publish) {
      NavigableMap<Long, Reservation> overlapping = new TreeMap<>();
      reservationsById.values().stream()
          .filter(reservation -> reservation.patternSet.overlapsPatterns(written))
          .forEach(reservation -> overlapping.put(reservation.sequenceNumber, reservation));
      return List.of(overlapping);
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
        .map(pattern -> requireNonNull(reservationsByPattern.get(pattern)))
        .toList();
  }

  private void releaseWaiters(Reservation reservation, Predicate<Waiter> isReleased) {
    List<Waiter> released = reservation.waiters.stream().filter(isReleased).toList();
    reservation.waiters.removeIf(isReleased);
    for (Waiter waiter : released) {
      if (waiter.hasReservation()) {
        releaseLater(waiter.release());
      } else {
        waiter.release().complete(null);
      }
    }
  }

  /** The submission may release the next one in turn, which must not deepen the stack. */
  private void releaseLater(CompletableFuture<Void> release) {
    loop.execute(() -> release.complete(null));
  }
}

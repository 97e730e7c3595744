package org.nunatak.sequencer.committed;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.CatalogVersion;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderMethods.HistoryEntry;
import org.nunatak.protocol.LeaderMethods.HistoryPage;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.StoreException;

/**
 * Reports the times and users of commits, and earlier rules, from the retained log
 * (journal/commit-history.md). Called on the log's event loop; reads the log on another thread.
 */
public final class HistoryServer {
  /** The attributed records of the log up to {@code lastPosition}. */
  private record RecordPage(
      SequencedMap<Long, LogPayload.AttributedRecord> recordsByPosition, long lastPosition) {}

  private final Environment environment;
  private final ReplicatedLog log;
  private final CommittedLog committedLog;

  public HistoryServer(Environment environment, ReplicatedLog log, CommittedLog committedLog) {
    this.environment = environment;
    this.log = log;
    this.committedLog = committedLog;
  }

  public CompletableFuture<HistoryPage> readHistory(LeaderMethods.HistoryQuery query) {
    checkDelivered(query.throughPosition());
    List<ClockCorrection> corrections = committedLog.getTimes().listCorrections();
    // An open interval ends after the head.
    RangeSet<Long> untimedSnapshots =
        committedLog
            .getTimes()
            .getUntimedSnapshots()
            .subRangeSet(Range.lessThan(committedLog.getHead().position() + 1));
    ClockState clockState = committedLog.getTimes().getClockState();

    return CompletableFuture.supplyAsync(
        () -> readPage(query, untimedSnapshots, corrections, clockState),
        environment.getIoExecutor());
  }

  /** See {@link LeaderMethods#READ_CATALOG}. */
  public CompletableFuture<CatalogVersion> readCatalog(long position) {
    checkDelivered(position);
    RuleIndex rules = committedLog.getRules();
    RuleIndex.Sources sources = rules.findEarlierSources(position);
    return sources == null
        ? CompletableFuture.completedFuture(
            CatalogVersion.createVersion(
                rules.getLastPosition(), committedLog.getHead().state().getMetadata()))
        : CompletableFuture.supplyAsync(() -> replayRules(sources), environment.getIoExecutor());
  }

  private CatalogVersion replayRules(RuleIndex.Sources sources) {
    ClusterState state = ClusterState.EMPTY;
    for (long position : sources.listPositions()) {
      List<LogEntry> entries = log.read(position, 0);
      if (entries.isEmpty()) {
        throw createReadFailure(position);
      }
      state = state.apply(LogRecord.decode(entries.getFirst().payload()), position);
    }
    return CatalogVersion.createVersion(sources.getLastPosition(), state.getMetadata());
  }

  private static StoreException createReadFailure(long position) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE, "the leader cannot read log position " + position);
  }

  /**
   * Returns the position before the first record after {@code epochMillis}. That time must be
   * closed, so that such a record is committed.
   */
  public CompletableFuture<Long> findSnapshot(long epochMillis) {
    TimeIndex times = committedLog.getTimes();
    OptionalLong earliestMillis = times.findEarliestTime();
    Supplier<StoreException> collectedFailure =
        () -> createCollectedFailure(epochMillis, earliestMillis);
    long blockStart = times.findBlockStart(epochMillis).orElseThrow(collectedFailure);
    for (ClockCorrection correction : times.listCorrections()) {
      if (correction.invalidatesTime(epochMillis)) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            ("the time %s names no snapshot, because the cluster's clock went back from %s to %s."
                    + " Name the snapshot by its timestamp")
                .formatted(
                    Instant.ofEpochMilli(epochMillis),
                    Instant.ofEpochMilli(correction.fromMillis()),
                    Instant.ofEpochMilli(correction.toMillis())));
      }
    }
    if (times.getClockState().isRetired(epochMillis)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          ("the time %s names no snapshot, because the cluster's clock went back after it had"
                  + " reached that time. Name the snapshot by its timestamp")
              .formatted(Instant.ofEpochMilli(epochMillis)));
    }
    ImmutableRangeSet<Long> untimedSnapshots = times.getUntimedSnapshots();
    return CompletableFuture.supplyAsync(
        () -> {
          long snapshot =
              findRecordAfter(epochMillis, blockStart).orElseThrow(collectedFailure) - 1;
          if (untimedSnapshots.contains(snapshot)) {
            throw new StoreException(
                StoreException.Code.INVALID_INPUT,
                ("the time %s names no snapshot, because the cluster's clocks disagreed or were behind then, or a"
                        + " recovery, a restore or a start from copied directories has abandoned that"
                        + " part of the history. Name an earlier time, or the snapshot's timestamp")
                    .formatted(Instant.ofEpochMilli(epochMillis)));
          }
          return snapshot;
        },
        environment.getIoExecutor());
  }

  /** Returns the position of the first later record, or nothing if the block has been released. */
  private OptionalLong findRecordAfter(long epochMillis, long blockStart) {
    for (long position = blockStart - 1; ; ) {
      RecordPage page = readRecords(position, committedLog.getHead().position());
      if (log.getFirstPosition() > blockStart) {
        return OptionalLong.empty();
      }
      for (Map.Entry<Long, LogPayload.AttributedRecord> entry :
          page.recordsByPosition().entrySet()) {
        if (entry.getValue().attribution().epochMillis() > epochMillis) {
          return OptionalLong.of(entry.getKey());
        }
      }
      checkState(page.lastPosition() > position, "no record follows the time %s", epochMillis);
      position = page.lastPosition();
    }
  }

  private static StoreException createCollectedFailure(
      long epochMillis, OptionalLong earliestMillis) {
    String message =
        "the time %s is before the retained history".formatted(Instant.ofEpochMilli(epochMillis));
    if (earliestMillis.isPresent() && earliestMillis.getAsLong() > epochMillis) {
      message +=
          ", which starts at "
              + new Attribution(earliestMillis.getAsLong(), Attribution.NO_USER).formatTime();
    }
    return new StoreException(StoreException.Code.SNAPSHOT_COLLECTED, message);
  }

  private HistoryPage readPage(
      LeaderMethods.HistoryQuery query,
      RangeSet<Long> untimedSnapshots,
      List<ClockCorrection> corrections,
      ClockState clockState) {
    RecordPage page = readRecords(query.afterPosition(), query.throughPosition());
    RangeSet<Long> untimedRanges = TreeRangeSet.create(untimedSnapshots);
    clockState
        .revertedRanges()
        .forEach(range ->
            untimedRanges.add(Range.closedOpen(range.firstPosition(), range.lastPosition() + 1)));
    List<LeaderMethods.SnapshotRange> earlierRanges =
        untimedRanges.asRanges().stream()
            .filter(range -> range.lowerEndpoint() < query.afterPosition())
            .map(range ->
                new LeaderMethods.SnapshotRange(range.lowerEndpoint(), range.upperEndpoint() - 1))
            .toList();
    return new HistoryPage(
        page.recordsByPosition().entrySet().stream()
            .map(entry -> createEntry(entry.getKey(), entry.getValue().attribution(), corrections))
            .toList(),
        page.lastPosition(),
        page.recordsByPosition().keySet().stream()
            .map(position -> position - 1)
            .filter(untimedSnapshots::contains)
            .toList(),
        corrections.stream()
            .filter(correction -> correction.position() > query.afterPosition())
            .toList(),
        clockState.jumps(),
        earlierRanges);
  }

  private static HistoryEntry createEntry(
      long position, Attribution recorded, List<ClockCorrection> corrections) {
    long epochMillis = recorded.epochMillis();
    for (ClockCorrection correction : corrections) {
      epochMillis = correction.correctTime(position, epochMillis);
    }
    return new HistoryEntry(
        position, new Attribution(epochMillis, recorded.user(), recorded.message()));
  }

  private RecordPage readRecords(long afterPosition, long throughPosition) {
    List<LogEntry> logEntries = log.read(afterPosition + 1, TimeIndex.BLOCK_BYTES);
    long lastPosition =
        logEntries.isEmpty() ? log.getFirstPosition() - 1 : logEntries.getLast().position();
    if (lastPosition <= afterPosition) {
      throw createReadFailure(afterPosition + 1);
    }
    SequencedMap<Long, LogPayload.AttributedRecord> recordsByPosition = new LinkedHashMap<>();
    for (LogEntry entry : logEntries) {
      if (entry.position() <= throughPosition
          && entry.payload().length > 0
          && LogPayload.CODEC.decode(entry.payload())
              instanceof LogPayload.AttributedRecord attributed) {
        recordsByPosition.put(entry.position(), attributed);
      }
    }
    return new RecordPage(recordsByPosition, Math.min(lastPosition, throughPosition));
  }

  /** A deposed leader may lack a snapshot that its successor has issued. */
  private void checkDelivered(long position) {
    if (position > committedLog.getHead().position()) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "the node lacks log position " + position);
    }
  }
}

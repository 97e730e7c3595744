package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ChangeFeed;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.SiteState;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at following an archive, on a cluster that has a snapshot of its primary. Each step
 * replays some records, sets the rules of the last, and only then lets clients read the result. See
 * journal/standby.md.
 */
final class StandbyFollower implements ArchiveReplayer.Target {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyFollower.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A record that is absent for this long may be lost, which only a listing shows. */
  private static final Duration LISTING_INTERVAL = Duration.ofSeconds(20);

  private static final int CONCURRENT_READ_COUNT = 8;

  /** A standby that is catching up serves a newer snapshot at least this often. */
  private static final int STEP_RECORD_LIMIT = 256;

  private final RunningJob job;
  private final Gateway gateway;
  private final StandbySite site;
  private final RestoreLoader loader;
  private final SharedLocation location;
  private final ObjectStore store;
  private final long archiveId;

  /** The records of the current step, by sequence. */
  private final NavigableMap<Long, ArchiveRecord> records = new TreeMap<>();

  private final Set<SnapshotName> omittedNames = new HashSet<>();

  /** The last record of the current snapshot. */
  private ArchiveRecord last;

  StandbyFollower(StandbySite site, RestoreLoader loader, StorageRoots roots) {
    this.site = site;
    this.loader = loader;
    job = site.job();
    gateway = site.reads().getGateway();
    SiteState.Source source = site.getSource();
    location = new SharedLocation(source.location(), source.markerName());
    store = roots.openStore(location);
    archiveId = source.archiveId();
    last = readRecord(source.recordCount() - 1);
  }

  /** Returns once the cluster has all records up to its own seal. */
  void followArchive() {
    SiteState.Replay unfinished = site.getSource().replay();
    if (unfinished != null) {
      completeReplay(unfinished, /* keepsNames= */ false);
    }
    createNames();
    Stopwatch idleTime = Stopwatch.createStarted();
    // An attempt that has failed for a lost record must not clear that problem.
    boolean needsListing = !job.getState().problem().isEmpty();
    while (last.successorClusterId() != gateway.getClusterId()) {
      if (last.successorClusterId() != 0) {
        throw new StoreException(
            StoreException.Code.CONFLICT,
            "the archive has ended, because the standby %x was promoted"
                .formatted(last.successorClusterId()));
      }
      long sequence = site.getSource().recordCount();
      try (MemoryAccount account = gateway.getMemory().openRequest(NodeMemory.INTERNAL_USER)) {
        fetchRecords(sequence, account);
        if (!records.isEmpty()) {
          SiteState.Replay replay =
              new SiteState.Replay(sequence, records.lastKey(), last.throughPosition());
          site.beginReplay(replay);
          completeReplay(replay, /* keepsNames= */ true);
          createNames();
          idleTime.reset().start();
        } else if (needsListing || idleTime.elapsed().compareTo(LISTING_INTERVAL) > 0) {
          var _ =
              new ArchiveSeal(store)
                  .findReachableEnd(new ArchiveRecord.Id(archiveId, sequence - 1));
          idleTime.reset().start();
        }
      }
      needsListing = false;
      job.recordWork(1);
      if (!job.getState().problem().isEmpty()) {
        saveLoadId(0);
      }
      job.sleepFor(records.isEmpty() ? POLL_INTERVAL : Duration.ZERO);
      records.clear();
    }
  }

  /** Reads the consecutive records from {@code firstSequence} on that fit one step. */
  private void fetchRecords(long firstSequence, MemoryAccount account) {
    long byteCount = 0;
    // The first two requests usually find the only new record, and the end.
    for (int count = 2;
        records.size() < STEP_RECORD_LIMIT
            && byteCount < ArchiveReplayer.getBufferByteLimit(gateway);
        count = CONCURRENT_READ_COUNT) {
      long start = firstSequence + records.size();
      for (Optional<ArchiveRecord> record :
          LongStream.range(start, start + count)
              .boxed()
              .gather(
                  Gatherers.mapConcurrent(
                      count,
                      sequence ->
                          ArchiveRecord.FORMAT.adoptValue(
                              store, new ArchiveRecord.Id(archiveId, sequence).getObjectName())))
              .toList()) {
        if (record.isEmpty()) {
          return;
        }
        records.put(firstSequence + records.size(), record.get());
        byteCount += ArchivedRound.estimateBytes(record.get());
        account.forceSetBytes(byteCount);
      }
    }
  }

  /**
   * Writes the last version of each statement in {@code replay}. That gives its last snapshot from
   * any earlier one in it.
   *
   * @param keepsNames whether the statements are those of its start, so that it passes through the
   *     named snapshots
   */
  private void completeReplay(SiteState.Replay replay, boolean keepsNames) {
    ArchiveRecord end = readRecord(replay.lastSequence());
    if (end.clusterId() != site.getSource().clusterId()) {
      throw new CorruptDataException(
          "record %d of the archive is of another cluster".formatted(replay.lastSequence()));
    }
    Catalog catalog = end.getCatalog(end.throughPosition());
    SiteState.Commit lastCommit = findLastCommit(replay);
    new ArchiveReplayer(
            this,
            gateway,
            store,
            new JobRequest.Replay(
                archiveId,
                replay.firstSequence(),
                replay.lastSequence(),
                replay.afterPosition(),
                end.throughPosition(),
                end.throughPosition(),
                List.of(),
                0),
            keepsNames ? site.listMissingNames(catalog.names()) : List.of(),
            this::readRecord)
        .replayRecords(replay.firstSequence(), replay.afterPosition());
    site.applyRules(catalog);
    site.dropOtherNames(catalog.names());
    long firstTimestamp =
        Math.max(
            site.getCurrentSnapshot().firstTimestamp(),
            lastCommit == null ? 0 : lastCommit.timestamp());
    // The timestamps that a start of the primary has skipped are of no snapshot.
    for (Timeline.Fork fork : end.timeline().forks()) {
      if (fork.basePosition() < end.throughPosition()) {
        firstTimestamp = Math.max(firstTimestamp, fork.basePosition() + fork.offset());
      }
    }
    site.serveSnapshot(
        site.getSource()
            .withProgress(replay.lastSequence() + 1, end.times().getEndMillis(), lastCommit),
        firstTimestamp,
        end.getThroughTimestamp(),
        List.of());
    last = end;
  }

  private SiteState.@Nullable Commit findLastCommit(SiteState.Replay replay) {
    for (long sequence = replay.lastSequence();
        sequence >= site.getSource().recordCount();
        sequence--) {
      SiteState.Commit commit = findLastCommit(readRecord(sequence), store);
      if (commit != null) {
        return commit;
      }
    }
    return site.getSource().lastCommit();
  }

  static SiteState.@Nullable Commit findLastCommit(ArchiveRecord record, ObjectStore store) {
    ArchivedRound round = new ArchivedRound(record, store, Deadline.createUnlimited());
    if (round.listCounts().isEmpty()) {
      return null;
    }
    long position = round.listCounts().getLast().position();
    Attribution attribution = round.findAttribution(position);
    return new SiteState.Commit(
        record.timeline().toTimestamp(position),
        attribution == null ? 0 : attribution.epochMillis());
  }

  /**
   * Follows the snapshot that has the names, so that none of them is newer than the current one.
   */
  private void createNames() {
    for (SnapshotName name :
        site.listMissingNames(last.getCatalog(last.throughPosition()).names())) {
      OptionalLong position = site.findNameablePosition(name.timestamp());
      long sourcePosition = last.timeline().toPosition(name.timestamp());
      if (position.isPresent()) {
        site.createName(name, position.getAsLong());
      } else if (sourcePosition >= requireNonNull(last.history()).start().position()) {
        SiteState.Replay replay = rewindStatements(sourcePosition);
        site.createName(name, site.keepSnapshot(name.timestamp()));
        completeReplay(replay, /* keepsNames= */ false);
      } else if (omittedNames.add(name)) {
        LOGGER.warn(
            "this standby lacks the name '{}', whose snapshot {} precedes the archive",
            name.name(),
            name.timestamp());
      }
    }
  }

  /**
   * Returns the statements to the primary's {@code position}, and returns the replay that undoes
   * that.
   */
  private SiteState.Replay rewindStatements(long position) {
    long lastSequence = site.getSource().recordCount() - 1;
    long firstSequence = lastSequence;
    while (readRecord(firstSequence).afterPosition() > position) {
      firstSequence--;
    }
    SiteState.Replay replay = new SiteState.Replay(firstSequence, lastSequence, position);
    site.beginReplay(replay);
    ChangeFeed.Window window = new ChangeFeed.Window(position, last.throughPosition());
    long rowLimit = ArchiveReplayer.getBufferByteLimit(gateway) / ArchiveReplayer.BYTES_PER_ROW;
    Map<Key, Boolean> retractionsByQuad = new HashMap<>();
    // The oldest change of each statement comes last.
    for (long sequence = lastSequence; sequence >= firstSequence; sequence--) {
      new ArchivedRound(readRecord(sequence), store, Deadline.createUnlimited())
          .scanChanges(
              KeyInterval.ALL,
              () -> window,
              /* isNet= */ true,
              change -> {
                retractionsByQuad.put(change.quad(), !change.isRetraction());
                if (retractionsByQuad.size() >= rowLimit) {
                  commitRows(RowBatcher.drainRows(retractionsByQuad));
                }
              });
    }
    commitRows(RowBatcher.drainRows(retractionsByQuad));
    return replay;
  }

  @Override
  public void mintTerms(List<IndexReference> indexes) {
    loader.mintTerms(job, location, indexes);
  }

  @Override
  public void commitChanges(
      List<RestoreLoader.Rows> rows, List<SnapshotName> names, long sequence, long position) {
    commitRows(rows);
    names.stream().mapToLong(SnapshotName::timestamp).distinct().forEach(site::keepSnapshot);
  }

  private void commitRows(List<RestoreLoader.Rows> rows) {
    loader.commitRows(job, location, rows, this::saveLoadId);
  }

  private void saveLoadId(long loadId) {
    job.saveCheckpoint(new JobCheckpoint.Standby(loadId), ClusterJob.NO_HOLD);
  }

  private ArchiveRecord readRecord(long sequence) {
    ArchiveRecord record = records.get(sequence);
    return record != null ? record : new ArchiveRecord.Id(archiveId, sequence).readRecord(store);
  }
}

package org.nunatak.admin.backup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Replays archive records. It combines small ones in memory into few commits, and leaves the frames
 * of a large one to all nodes.
 */
final class ArchiveReplayer {
  static final int BYTES_PER_ROW = 128;
  private static final int HEAP_BYTES_PER_BUFFER_BYTE = 64;

  /** Stores what a replay has read. Both methods are harmless to repeat. */
  interface Target {
    void mintTerms(List<IndexReference> indexes);

    /** Commits archived changes through {@code position}, and gives that snapshot {@code names}. */
    void commitChanges(
        List<RestoreLoader.Rows> rows, List<SnapshotName> names, long sequence, long position);
  }

  private record PendingTerms(long firstIndex, TermBatchBuilder terms) {}

  private final Target target;
  private final Gateway gateway;
  private final ObjectStore store;
  private final JobRequest.Replay replay;
  private final LongFunction<ArchiveRecord> records;
  private final long bufferByteLimit;
  private final ArchiveRecord lastRecord;
  private final NavigableMap<Long, List<SnapshotName>> namesByPosition;
  private final Map<Integer, PendingTerms> termsByShard = new TreeMap<>();

  /** Whether the last buffered change of each statement is a retraction. */
  private final Map<Key, Boolean> changesByQuad = new HashMap<>();

  private long termByteCount;

  ArchiveReplayer(
      Target target,
      Gateway gateway,
      ObjectStore store,
      JobRequest.Replay replay,
      List<SnapshotName> names,
      LongFunction<ArchiveRecord> records) {
    this.target = target;
    this.records = records;
    this.gateway = gateway;
    this.store = store;
    this.replay = replay;
    bufferByteLimit = getBufferByteLimit(gateway);
    lastRecord = records.apply(replay.lastSequence());
    Timeline timeline = lastRecord.timeline();
    TreeMap<Long, List<SnapshotName>> allNames =
        names.stream()
            .collect(
                Collectors.groupingBy(
                    name -> timeline.toPosition(name.timestamp()),
                    TreeMap::new,
                    Collectors.toList()));
    namesByPosition = allNames.subMap(replay.afterPosition(), true, replay.throughPosition(), true);
  }

  static long getBufferByteLimit(Gateway gateway) {
    return gateway.getMemory().getHeapBytes() / HEAP_BYTES_PER_BUFFER_BYTE;
  }

  long getLastTimestamp() {
    return lastRecord.getThroughTimestamp();
  }

  /**
   * Continues with the changes after {@code firstPosition}, which start in record {@code
   * firstSequence}.
   */
  void replayRecords(long firstSequence, long firstPosition) {
    try (MemoryAccount account = gateway.getMemory().openRequest(NodeMemory.INTERNAL_USER)) {
      account.forceSetBytes(2L * bufferByteLimit);
      long position = firstPosition;
      commitChanges(List.of(), firstSequence, position);
      for (long sequence = firstSequence; sequence <= replay.lastSequence(); sequence++) {
        ArchiveRecord record = records.apply(sequence);
        if (record.afterPosition() > position || record.clusterId() != lastRecord.clusterId()) {
          throw new CorruptDataException("the archive has a gap before record " + sequence);
        }
        List<BackupFrame> frames =
            record.frames().stream()
                .map(encoded ->
                    BackupStream.decodeFrame(ByteBuffer.wrap(encoded), getFrameByteLimit()))
                .toList();
        addTerms(record, frames);
        long endPosition = Math.min(record.throughPosition(), replay.throughPosition());
        while (position < endPosition) {
          long through =
              Math.min(
                  endPosition,
                  Objects.requireNonNullElse(namesByPosition.higherKey(position), endPosition));
          addVersions(
              record,
              frames,
              sequence,
              new ReplayWindow(position, through, replay.lastTimedPosition()));
          position = through;
        }
      }
      // A record without positions may still have terms.
      mintBufferedTerms();
    }
  }

  private void addTerms(ArchiveRecord record, List<BackupFrame> frames) {
    frames.forEach(this::bufferTerms);
    List<FrameReference> storedFrames =
        record.indexes().stream()
            .filter(index -> !index.termDigests().isEmpty())
            .flatMap(index -> index.readFrames(store).stream())
            .filter(FrameReference::hasTerms)
            .toList();
    if (storedFrames.stream().mapToLong(FrameReference::getDecodedBytes).sum() > bufferByteLimit) {
      mintBufferedTerms();
      target.mintTerms(record.indexes());
    } else {
      new FrameReader(store).readFrames(storedFrames, getFrameByteLimit(), this::bufferTerms);
    }
  }

  private void bufferTerms(BackupFrame frame) {
    if (frame instanceof BackupFrame.Terms(int shard, long firstIndex, TermBatch terms)) {
      termsByShard
          .computeIfAbsent(shard, _ -> new PendingTerms(firstIndex, new TermBatchBuilder()))
          .terms()
          .addTerms(terms);
      termByteCount += terms.getByteCount();
    }
  }

  private void addVersions(
      ArchiveRecord record, List<BackupFrame> frames, long sequence, ReplayWindow window) {
    Consumer<BackupFrame> bufferVersions =
        frame -> {
          if (frame instanceof BackupFrame.Versions versions) {
            window.selectLastVersions(versions, changesByQuad::put);
          }
        };
    List<RowSelection> selections = RowSelection.listDifference(List.of(), record.indexes());
    if (record.indexes().stream().mapToLong(IndexReference::rowCount).sum() * BYTES_PER_ROW
        > bufferByteLimit) {
      // Within one commit, an earlier add would win over a retraction of this record.
      commitChanges(List.of(), sequence, window.after());
      frames.forEach(bufferVersions);
      commitChanges(
          selections.stream()
              .<RestoreLoader.Rows>map(
                  selection -> new RestoreLoader.Rows.Stored(selection, window))
              .toList(),
          sequence,
          window.through());
      return;
    }
    frames.forEach(bufferVersions);
    selections.forEach(selection ->
        new FrameReader(store)
            .readFrames(selection.listFrames(store), getFrameByteLimit(), bufferVersions));
    if (window.through() == replay.throughPosition()
        || namesByPosition.containsKey(window.through())
        || (long) changesByQuad.size() * BYTES_PER_ROW + termByteCount > bufferByteLimit) {
      commitChanges(List.of(), sequence, window.through());
    }
  }

  private void commitChanges(List<RestoreLoader.Rows> storedRows, long sequence, long position) {
    mintBufferedTerms();
    List<RestoreLoader.Rows> rows = new ArrayList<>(storedRows);
    rows.addAll(RowBatcher.drainRows(changesByQuad));
    target.commitChanges(
        rows, namesByPosition.getOrDefault(position, List.of()), sequence, position);
  }

  private void mintBufferedTerms() {
    TermRestorer restorer = new TermRestorer(gateway);
    termsByShard.forEach((shard, pending) ->
        restorer.mintTerms(
            new BackupFrame.Terms(shard, pending.firstIndex(), pending.terms().build())));
    restorer.awaitMints();
    termsByShard.clear();
    termByteCount = 0;
  }

  private int getFrameByteLimit() {
    return RestoreStream.getFrameByteLimit(gateway.getClusterState().getNodes().size());
  }
}

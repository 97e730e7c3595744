package org.nunatak.admin.backup;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nunatak.admin.ArchivedHistory;
import org.nunatak.admin.ChangeFeed;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the records of an archive that have some subject, predicate, graph, user or position
 * (journal/archived-history.md). Each complete block of 16, 256, 4,096 or more records gets a
 * {@link PostingRun}. Runs are derived data: for one that is absent or damaged, a lookup uses the
 * parts of its block, down to the records. Methods block and are thread-safe.
 *
 * @param recordCount the records of the archive, including those before {@code start}
 * @param runs holds runs by job and name
 * @param records holds records by job and name
 */
record HistoryIndex(
    long jobId,
    ObjectStore store,
    JobCheckpoint.HistoryStart start,
    long recordCount,
    AccountedCache<String, PostingRun> runs,
    AccountedCache<String, ArchiveRecord> records,
    Deadline deadline) {
  static final int FAN_OUT = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryIndex.class);
  private static final String DIRECTORY = "archive-index/";

  /** Bounds the time of a merge, and the list of a run's frames. */
  private static final long RUN_ROW_LIMIT = 1L << 28;

  private static final int CONCURRENT_READ_COUNT = 16;

  private record Block(long firstSequence, long recordCount) {
    List<Block> listParts() {
      long partSize = recordCount / FAN_OUT;
      return LongStream.range(0, FAN_OUT)
          .mapToObj(part -> new Block(firstSequence + part * partSize, partSize))
          .toList();
    }
  }

  /** Lazily returns at least the rounds with a change that {@code query} selects. */
  Stream<ArchivedRound> findRounds(ArchivedHistory.Query query, boolean isNewestFirst) {
    long[] subjectIds = query.subjectIds();
    return findSequences(listBlocks(), query, isNewestFirst)
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_READ_COUNT,
                sequence -> {
                  ArchivedRound round =
                      new ArchivedRound(
                          records.getValue(jobId + "/" + sequence, () -> readRecord(sequence)),
                          store,
                          deadline);
                  if (subjectIds != null && subjectIds.length == 1 && round.mayMatch(query)) {
                    round.prefetchFrame(
                        new KeyInterval(
                            new Key(subjectIds[0], 0, 0, 0), new Key(subjectIds[0] + 1, 0, 0, 0)));
                  }
                  return round;
                }))
        .filter(round -> round.mayMatch(query));
  }

  /** Stores the runs that are missing. Several nodes may do so at once. */
  void writeRuns() {
    listBlocks().stream().filter(block -> block.recordCount() > 1).forEach(this::writeRun);
  }

  /** Returns the fewest complete blocks that cover all records, oldest first. */
  private List<Block> listBlocks() {
    List<Block> blocks = new ArrayList<>();
    for (long sequence = start.sequence();
        sequence < recordCount;
        sequence += blocks.getLast().recordCount()) {
      long size = 1;
      while (size * FAN_OUT <= recordCount - sequence) {
        size *= FAN_OUT;
      }
      blocks.add(new Block(sequence, size));
    }
    return blocks;
  }

  private Stream<Long> findSequences(
      List<Block> blocks, ArchivedHistory.Query query, boolean isNewestFirst) {
    return (isNewestFirst ? blocks.reversed() : blocks)
        .stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_READ_COUNT, block -> Map.entry(block, searchBlock(block, query))))
            .flatMap(result ->
                result
                    .getValue()
                    .map(sequences -> (isNewestFirst ? sequences.reversed() : sequences).stream())
                    .orElseGet(
                        () -> findSequences(result.getKey().listParts(), query, isNewestFirst)));
  }

  /** Returns nothing if the parts of {@code block} must be searched instead. */
  private Optional<List<Long>> searchBlock(Block block, ArchivedHistory.Query query) {
    if (block.recordCount() == 1) {
      return Optional.of(List.of(block.firstSequence()));
    }
    try {
      return findRun(block)
          .filter(run -> !run.isDivided())
          .map(run -> Postings.findSequences(run.openSource(store, deadline), run.window(), query));
    } catch (CorruptDataException failure) {
      LOGGER.warn(
          "the history is searched without {}: {}", getObjectName(block), failure.getMessage());
      return Optional.empty();
    }
  }

  private Optional<PostingRun> findRun(Block block) {
    deadline.checkActive();
    String name = getObjectName(block);
    PostingRun cached = runs.findValue(jobId + name);
    if (cached != null) {
      return Optional.of(cached);
    }
    Optional<PostingRun> stored = PostingRun.FORMAT.findValue(store, name);
    stored.ifPresent(run -> runs.putValue(jobId + name, run));
    return stored;
  }

  private void writeRun(Block block) {
    deadline.checkActive();
    String name = getObjectName(block);
    if (runs.findValue(jobId + name) != null || store.hasObject(name)) {
      return;
    }
    PostingRun run;
    try {
      run = block.recordCount() == FAN_OUT ? mergeRecords(block) : mergeRuns(block);
    } catch (CorruptDataException failure) {
      LOGGER.warn("{} refers to its parts: {}", name, failure.getMessage());
      run = PostingRun.DIVIDED;
    }
    if (PostingRun.FORMAT.createValue(store, name, run)) {
      runs.putValue(jobId + name, run);
    }
  }

  private PostingRun mergeRecords(Block block) {
    List<ChangeFeed.Window> windows = new ArrayList<>();
    List<Iterator<Key>> rows = new ArrayList<>();
    for (Block part : block.listParts()) {
      ArchivedRound round = new ArchivedRound(readRecord(part.firstSequence()), store, deadline);
      windows.add(round.getWindow());
      rows.add(PostingRun.iterateSegment(Postings.encodePostings(part.firstSequence(), round)));
    }
    return storeRows(block, windows, rows);
  }

  private PostingRun mergeRuns(Block block) {
    block.listParts().forEach(this::writeRun);
    List<PostingRun> parts =
        block.listParts().stream().map(part -> findRun(part).orElse(PostingRun.DIVIDED)).toList();
    if (parts.stream().anyMatch(PostingRun::isDivided)
        || parts.stream().mapToLong(PostingRun::getRowCount).sum() > RUN_ROW_LIMIT) {
      return PostingRun.DIVIDED;
    }
    return storeRows(
        block,
        Lists.transform(parts, PostingRun::window),
        parts.stream().map(part -> part.iterateRows(store)).toList());
  }

  private PostingRun storeRows(
      Block block, List<ChangeFeed.Window> windows, List<Iterator<Key>> rows) {
    return PostingRun.writeRun(
        new FrameWriter(store, getObjectName(block)),
        new ChangeFeed.Window(windows.getFirst().after(), windows.getLast().through()),
        rows);
  }

  private ArchiveRecord readRecord(long sequence) {
    deadline.checkActive();
    return new ArchiveRecord.Id(start.archiveId(), sequence).readRecord(store);
  }

  private String getObjectName(Block block) {
    return String.format(
        Locale.ROOT,
        "%s%016d-%010d-%d.index",
        DIRECTORY,
        start.archiveId(),
        block.firstSequence(),
        block.recordCount());
  }
}

package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.RunFilter;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.access.ValueRanges;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.PairWriter;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.KeyGroups;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/** Joins batches with a triple pattern through one access path, on one thread. */
final class IndexJoin {
  /** The cost of positioning a cursor, in scanned rows. */
  private static final int SEEK_WORK = 4;

  private static final int MIN_COLLAPSED_ROW_COUNT = 32;

  private static final int SORTED_ROWS_PER_SEEK = 8;

  /** The statements that a reader omits from a run in the time that it takes to scan one. */
  private static final int OMITTED_ROWS_PER_WORK = 64;

  /** A run that has this many statements at the end of a read probably has many more. */
  private static final int MIN_SKIPPED_RUN_LENGTH = 4096;

  /** For a merge that also reads the statements between those of its pattern. */
  private static final int MERGED_KEYS_PER_SEEK = 3;

  /** The matches of a key in the first round of an existence test, and their growth per round. */
  private static final int ROUND_MATCH_FACTOR = 3;

  /** Fewer matches do not repay the further batches of rounds. */
  private static final int MIN_ROUND_MATCH_COUNT = 32;

  private final PipelineDriver driver;
  private final BoundQuad quad;
  private final AccessPath path;
  private final BatchWriter writer;
  private final PrefixBuilder prefixBuilder;
  private final StatementFilter filter;
  private final boolean checksInput;
  private final RowReader reader;

  /** The statements read, by key column and, in {@link #matches}, by slot. */
  private final long[][] columns = new long[IndexOrder.COLUMN_COUNT][];

  private final Batch matches;
  private final int readColumnMask;
  private final int outputColumnMask;

  /** Whether one match per key suffices, because nothing reads the statements or counts rows. */
  private final boolean testsExistence;

  /** Null unless the plan reads only leading key columns and accepts one row for several. */
  private final @Nullable RunCollapser collapser;

  private final boolean ignoresDuplicates;

  /**
   * Null unless later joins on local data serve an existence test, and can be spared its decided
   * rows.
   */
  private final @Nullable LongPredicate isDecided;

  /** Whether replicas return one row per run, so that one message reads a large pattern. */
  private final boolean skipsRunsRemotely;

  /** The variable by which a scan is sorted; see {@link Batch#getSortedSlot}. */
  private final int sortedSlot;

  private Prefixes prefixes = Prefixes.EMPTY_PREFIX;
  private int[] prefixIndexes = Buffers.NO_INTS;
  private @Nullable PairWriter pairs;
  private long lastRunLength;

  /** The intervals being read; null if whole prefixes are. */
  private @Nullable List<KeyInterval> intervals;

  IndexJoin(
      PipelineDriver driver,
      BoundQuad quad,
      AccessPath path,
      RowReader reader,
      Demand demand,
      BatchWriter writer) {
    this.driver = driver;
    this.quad = quad;
    this.path = path;
    this.writer = writer;
    this.prefixBuilder = new PrefixBuilder(quad, path);
    this.filter = new StatementFilter(quad, path);
    this.checksInput = filter.dependsOnInput();
    this.reader = reader;
    if (path.order() == IndexOrder.SPO
        && path.prefixLength() == 0
        && quad.isConstant(Pattern.Quad.PREDICATE)) {
      reader.setFilterHint(quad.values[Pattern.Quad.PREDICATE]);
    }
    this.matches = driver.getExecution().createBatch();
    int mask = 0;
    for (int column = path.prefixLength(); column < columns.length; column++) {
      int position = path.order().getQuadColumn(column);
      if (demand.slots().contains(quad.operands[position]) && !quad.isBoundVariable(position)) {
        mask |= 1 << column;
      }
    }
    this.outputColumnMask = mask;
    this.sortedSlot =
        quad.variableMask == 0 && (mask >> path.prefixLength() & 1) != 0
            ? quad.operands[path.getNextPosition()]
            : Demand.NO_SLOT;
    this.readColumnMask = mask | filter.getCheckedColumns();
    this.testsExistence = mask == 0 && demand.ignoresDuplicates() && !checksInput;
    this.ignoresDuplicates = demand.ignoresDuplicates();
    this.isDecided =
        demand.isJoinedLater() && driver.getBindings().source().isLocal()
            ? driver.findDecidedRows()
            : null;
    int runLength = path.prefixLength() + Integer.bitCount(mask);
    boolean hasRuns =
        runLength < IndexOrder.COLUMN_COUNT - 1 && mask >> runLength == 0 && !checksInput;
    boolean acceptsRuns = ignoresDuplicates || demand.slots().contains(Batch.WEIGHT_SLOT);
    this.collapser = hasRuns && acceptsRuns ? new RunCollapser(mask, runLength) : null;
    if (collapser != null && !testsExistence) {
      reader.setRunCounts(collapser.getRunCounts());
    }
    this.skipsRunsRemotely =
        hasRuns
            && ignoresDuplicates
            && mask != 0
            && quad.variableMask == 0
            && filter.checksOnlyGraph()
            && reader.setRunFilter(new RunFilter(runLength, quad.getMatchedGraphs()));
  }

  AccessPath getPath() {
    return path;
  }

  /** Computes the keys of {@code input}, which the next call joins. */
  void groupInput(Batch input) {
    prefixes = prefixBuilder.buildPrefixes(input);
  }

  /** Returns whether the input has one key whose matches can be read in separate parts. */
  boolean isSplittable() {
    return prefixes.count() == 1
        && !testsExistence
        && !skipsRunsRemotely
        && !quad.isUnsatisfiable();
  }

  /**
   * Returns the seeks for the input. Sorted input that merges reads a contiguous pattern once at
   * most.
   */
  long estimateSeekCount(Batch input) {

    if (Batch.isAllRows(prefixBuilder.getGroups().getSortedRows())) {
      if (!reader.canMerge(prefixes)) {
        return prefixes.count();
      }
      return quad.isContiguous(path) ? 0 : prefixes.count() / MERGED_KEYS_PER_SEEK;
    }
    return (long) prefixes.count() + input.getRowCount() / SORTED_ROWS_PER_SEEK;
  }

  /**
   * Estimates the statements that one output row of a splittable input stands for, without a
   * message.
   */
  long estimateRunLength() {
    StatementSource source = driver.getBindings().source();
    if (collapser == null || !source.isLocal()) {
      return 1;
    }
    boolean isByPredicate = path.order() == IndexOrder.POS;
    if (outputColumnMask == 0 || (isByPredicate && outputColumnMask == 1)) {
      return Long.MAX_VALUE;
    }
    return isByPredicate && path.prefixLength() == 1
        ? source.estimateRowCounts(IndexOrder.POS, prefixes)[0]
            / Math.max(1, source.estimateObjectCount(prefixes.columns()[0][0]))
        : 1;
  }

  /** Returns the intervals that the one key of the input matches. */
  List<KeyInterval> getIntervals() {
    return ValueRanges.getIntervals(quad.ranges, path, prefixes);
  }

  boolean joinInput(Batch input) {
    if (quad.isUnsatisfiable()) {
      return true;
    }
    if (quad.ranges != null) {
      return joinIntervals(input, getIntervals());
    }
    intervals = null;
    reader.seekPrefixes(prefixes, 0);
    driver.getWorker().addWork((long) SEEK_WORK * prefixes.count());
    return readMatches(input);
  }

  /** Joins with one part of a large scan. */
  boolean joinMorsel(Batch input, List<KeyInterval> morsel) {
    reader.expectManyRows();
    return joinIntervals(input, morsel);
  }

  private boolean joinIntervals(Batch input, List<KeyInterval> newIntervals) {
    intervals = newIntervals;
    reader.seekIntervals(newIntervals);
    return readMatches(input);
  }

  private boolean readMatches(Batch input) {
    filter.startRead();
    int limit = Math.max(prefixIndexes.length, prefixes.count() + prefixes.count() / 2 + 7);
    boolean skipsRuns =
        ignoresDuplicates
            && collapser != null
            && prefixes.count() == 1
            && Integer.bitCount(outputColumnMask) == 1;
    limit = skipsRuns ? MIN_COLLAPSED_ROW_COUNT : limit;
    writer.setSortedSlot(input.getRowCount() == 1 ? sortedSlot : Demand.NO_SLOT);
    while (true) {
      limit = Math.min(limit, Math.max(writer.getFlushRowCount(), prefixes.count() + 1));
      limit = Math.min(limit, Batch.MAX_ROW_COUNT);
      reserveRows(limit);
      int readCount = reader.readRows(columns, prefixIndexes, limit);
      long omittedCount = collapser == null ? 0 : collapser.sumOmittedCounts(readCount);
      driver.getWorker().addWork(readCount + omittedCount / OMITTED_ROWS_PER_WORK);
      boolean isLast = readCount < limit;
      int count =
          filter.removeMismatches(
              columns,
              prefixIndexes,
              collapser == null ? null : collapser.getRunCounts().getOmittedCounts(),
              readCount);
      if (testsExistence && count > 0) {
        count = keepFirstMatches(count);
        int nextPrefix = prefixIndexes[count - 1] + 1;
        isLast |= nextPrefix == prefixes.count();
        if (!isLast) {
          reader.seekPrefixes(prefixes, nextPrefix);
        }
      } else {
        limit *= 4;
        count = collapseRuns(count, omittedCount > 0);
        if (skipsRuns && !isLast && (count == 1 || lastRunLength >= MIN_SKIPPED_RUN_LENGTH)) {
          skipRun(columns[path.prefixLength()][count - 1]);
          limit = MIN_COLLAPSED_ROW_COUNT;
        }
      }
      if (!writeMatches(input, count, isLast)) {
        return false;
      }
      if (isLast) {
        return writer.flushRows();
      }
    }
  }

  private int collapseRuns(int count, boolean hasOmissions) {
    matches.setColumn(Batch.WEIGHT_SLOT, null);
    lastRunLength = 0;
    if (collapser == null || count < (hasOmissions ? 1 : MIN_COLLAPSED_ROW_COUNT)) {
      return count;
    }
    int runCount = collapser.collapseRows(columns, prefixIndexes, count, hasOmissions);
    lastRunLength = collapser.getWeights()[runCount - 1];
    if (!ignoresDuplicates && (hasOmissions || runCount < count)) {
      matches.setColumn(Batch.WEIGHT_SLOT, collapser.getWeights());
    }
    return runCount;
  }

  /** Continues a scan after the rows that have {@code value} in the column after the prefix. */
  private void skipRun(long value) {
    KeyInterval rest = prefixes.getInterval(value + 1, Long.MAX_VALUE);
    List<KeyInterval> scanned = intervals == null ? getIntervals() : intervals;
    reader.seekIntervals(scanned.stream().filter(rest::overlaps).map(rest::intersect).toList());
  }

  private void reserveRows(int count) {
    if (collapser != null) {
      collapser.getRunCounts().clearCounts(count);
    }
    if (prefixIndexes.length >= count) {
      return;
    }
    prefixIndexes = new int[count];
    for (int column = path.prefixLength(); column < columns.length; column++) {
      if ((readColumnMask >> column & 1) != 0) {
        columns[column] = new long[count];
      }
      if ((outputColumnMask >> column & 1) != 0) {
        matches.setColumn(quad.operands[path.order().getQuadColumn(column)], columns[column]);
      }
    }
  }

  private int keepFirstMatches(int count) {
    int keptCount = 1;
    for (int row = 1; row < count; row++) {
      if (prefixIndexes[row] != prefixIndexes[keptCount - 1]) {
        prefixIndexes[keptCount++] = prefixIndexes[row];
      }
    }
    return keptCount;
  }

  private boolean writeMatches(Batch input, int count, boolean isLast) {
    KeyGroups groups = prefixBuilder.getGroups();
    if (isDecided != null
        && count >= MIN_ROUND_MATCH_COUNT
        && count > 2 * ROUND_MATCH_FACTOR * (prefixIndexes[count - 1] - prefixIndexes[0] + 1)) {
      return writePairsInRounds(input, count, isDecided);
    }
    if (!groups.isDistinct() || checksInput) {
      return writePairs(input, count);
    }
    int[] inputRows = prefixIndexes;
    int[] sortedRows = groups.getSortedRows();
    if (input.getRowCount() == 1) {
      inputRows = Batch.FIRST_ROW;
    } else if (!Batch.isAllRows(sortedRows)) {
      for (int row = 0; row < count; row++) {
        inputRows[row] = sortedRows[inputRows[row]];
      }
    } else if (Arrays.equals(inputRows, 0, count, Batch.ALL_ROWS, 0, count)) {
      inputRows = Batch.ALL_ROWS;
    }
    return isLast
        ? writer.pushRows(input, inputRows, matches, Batch.ALL_ROWS, count)
        : writer.appendRows(input, inputRows, matches, Batch.ALL_ROWS, count);
  }

  private boolean writePairs(Batch input, int count) {
    for (int row = 0; row < count; row++) {
      if (!addPairs(input, row, null)) {
        return false;
      }
    }
    return getPairWriter().appendPairs(input, matches);
  }

  /** Writes a few matches of every key at a time, and no further ones once a row is decided. */
  private boolean writePairsInRounds(Batch input, int count, LongPredicate isSkipped) {
    int[] starts =
        IntStream.rangeClosed(0, count)
            .filter(row -> row == 0 || row == count || prefixIndexes[row] != prefixIndexes[row - 1])
            .toArray();
    boolean hasMoreMatches = true;
    for (int offset = 0, limit = ROUND_MATCH_FACTOR;
        hasMoreMatches;
        offset = limit, limit *= ROUND_MATCH_FACTOR) {
      hasMoreMatches = false;
      for (int key = 0; key + 1 < starts.length; key++) {
        int end = Math.min(starts[key] + limit, starts[key + 1]);
        hasMoreMatches |= end < starts[key + 1];
        for (int row = starts[key] + offset; row < end; row++) {
          if (!addPairs(input, row, isSkipped)) {
            return false;
          }
        }
      }
      if (!getPairWriter().appendPairs(input, matches) || !writer.flushRows()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Pairs the statement {@code row} with its input rows, unless {@code isSkipped} accepts their row
   * numbers.
   */
  private boolean addPairs(Batch input, int row, @Nullable LongPredicate isSkipped) {
    KeyGroups groups = prefixBuilder.getGroups();
    int[] sortedRows = groups.getSortedRows();
    int start = groups.getGroupStart(prefixIndexes[row]);
    int end = groups.getGroupEnd(prefixIndexes[row]);
    if (checksInput || isSkipped != null) {
      driver.getWorker().addWork(end - start);
    }
    PairWriter target = getPairWriter();
    for (int i = start; i < end; i++) {
      int inputRow = sortedRows[i];
      if ((isSkipped == null || !isSkipped.test(input.getColumn(Batch.ROW_NUMBER_SLOT)[inputRow]))
          && (!checksInput || filter.matchesInput(columns, row, input, inputRow))
          && !target.addPair(input, inputRow, matches, row)) {
        return false;
      }
    }
    return true;
  }

  private PairWriter getPairWriter() {
    if (pairs == null) {
      pairs = new PairWriter(writer);
    }
    return pairs;
  }
}

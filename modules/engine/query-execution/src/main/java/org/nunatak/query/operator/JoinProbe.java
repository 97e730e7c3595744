package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/** Joins batches with a {@link JoinTable}, on one thread. */
final class JoinProbe implements Operator, BoundMasks.MaskConsumer {
  /** The matches of a row in the first round of an existence test, and their growth per round. */
  private static final int ROUND_MATCH_FACTOR = 4;

  private final PipelineDriver driver;
  private final JoinTable table;
  private final int[] slots;
  private final BatchWriter writer;
  private final int[] keySlots;
  private final @Nullable SlotSet overlapSlots;
  private final boolean stopsAtFirstMatch;
  private final boolean acceptsWeights;
  private final long[][] inputColumns;
  private final Batch matches;
  private @Nullable KeyPositions keyPositions;
  private @Nullable KeyCounts counts;
  private @Nullable JoinIndex index;
  private int indexBoundMask;
  private boolean skipsFurtherMatches;
  private long[] positions = Buffers.NO_LONGS;
  private long[] weights = Buffers.NO_LONGS;
  private long[] tableValues = Buffers.NO_LONGS;
  private int[] foundRows = Buffers.NO_INTS;
  private int[] ranks = Buffers.NO_INTS;
  private int[] ends = Buffers.NO_INTS;
  private int[] inputRows = Buffers.NO_INTS;
  private int[] tableRows = Buffers.NO_INTS;

  /**
   * {@code slots} has the slot of each column of {@code table}. If {@code overlapSlots} is not
   * null, both rows of a match must bind one of those slots.
   */
  JoinProbe(
      PipelineDriver driver,
      JoinTable table,
      int[] slots,
      BatchWriter writer,
      @Nullable SlotSet overlapSlots,
      boolean stopsAtFirstMatch,
      boolean acceptsWeights) {
    this.acceptsWeights = acceptsWeights;
    this.driver = driver;
    this.table = table;
    this.slots = slots;
    this.writer = writer;
    this.keySlots = Arrays.copyOf(slots, Math.min(table.getSharedCount(), JoinTable.MAX_KEY_COUNT));
    this.overlapSlots = overlapSlots;
    this.stopsAtFirstMatch = stopsAtFirstMatch;
    this.inputColumns = new long[slots.length][];
    this.matches = driver.getExecution().createBatch();
  }

  @Override
  public boolean pushBatch(Batch batch) {
    return BoundMasks.splitBatch(batch, keySlots, this) && writer.flushRows();
  }

  @Override
  public boolean acceptRows(int boundMask, Batch batch) {
    boolean hasEqualMatches = overlapSlots == null && slots.length == table.getSharedCount();
    if (keyPositions == null || boundMask != indexBoundMask) {
      counts =
          hasEqualMatches && (stopsAtFirstMatch || acceptsWeights)
              ? table.findCounts(boundMask, stopsAtFirstMatch, driver.getWorker())
              : null;
      index =
          counts != null
              ? null
              : table.getIndex(boundMask, overlapSlots != null, driver.getWorker());
      keyPositions = index != null ? index.getKeyPositions() : table.createPositions(boundMask);
      indexBoundMask = boundMask;
    }
    int rowCount = batch.getRowCount();
    batch.getColumns(slots, inputColumns);
    if (keyPositions.excludesRows(inputColumns, rowCount)) {
      return true;
    }
    positions = keyPositions.computePositions(inputColumns, rowCount, positions);
    foundRows = Buffers.ensureLength(foundRows, rowCount);
    return counts != null
        ? probeCounts(counts, batch)
        : probeIndex(requireNonNull(index), boundMask, batch);
  }

  private boolean probeCounts(KeyCounts source, Batch batch) {
    int rowCount = batch.getRowCount();
    weights = Buffers.ensureLength(weights, stopsAtFirstMatch ? 0 : rowCount);
    int foundCount = source.findCounts(positions, rowCount, foundRows, weights);
    for (int slot : slots) {
      matches.setColumn(slot, null);
    }
    matches.setColumn(
        Batch.WEIGHT_SLOT,
        stopsAtFirstMatch || Buffers.sumValues(weights, foundCount) == foundCount ? null : weights);
    return writer.pushRows(
        batch,
        foundCount == rowCount ? Batch.ALL_ROWS : foundRows,
        matches,
        Batch.ALL_ROWS,
        foundCount);
  }

  private boolean probeIndex(JoinIndex index, int boundMask, Batch batch) {
    int rowCount = batch.getRowCount();
    ranks = Buffers.ensureLength(ranks, rowCount);
    int foundCount = index.findRanks(positions, rowCount, foundRows, ranks);
    boolean isExact =
        overlapSlots == null && index.getKeyPositions().isExact(table.getSharedCount());
    boolean hasOneMatch = index.isUnique() || stopsAtFirstMatch;
    boolean countsMatches =
        isExact && !hasOneMatch && acceptsWeights && slots.length == table.getSharedCount();
    matches.setColumn(Batch.WEIGHT_SLOT, countsMatches ? countMatches(index, foundCount) : null);
    if (isExact && (hasOneMatch || countsMatches)) {
      int[] rows = foundCount == rowCount ? Batch.ALL_ROWS : foundRows;
      gatherMatches(index, ranks, foundCount, boundMask);
      return writer.pushRows(batch, rows, matches, Batch.ALL_ROWS, foundCount);
    }
    return expandRanks(index, batch, foundCount, isExact);
  }

  /** Matches that bind no further variable are equal, so one row with a weight stands for them. */
  private long[] countMatches(JoinIndex source, int foundCount) {
    weights = Buffers.ensureLength(weights, foundCount);
    for (int i = 0; i < foundCount; i++) {
      weights[i] = (long) source.getStart(ranks[i] + 1) - source.getStart(ranks[i]);
    }
    return weights;
  }

  private boolean expandRanks(JoinIndex source, Batch batch, int foundCount, boolean isExact) {
    ends = Buffers.ensureLength(ends, foundCount);
    int[] starts = ranks;
    long candidateCount = 0;
    for (int i = 0; i < foundCount; i++) {
      ends[i] = source.getStart(ranks[i] + 1);
      starts[i] = source.getStart(ranks[i]);
      candidateCount += ends[i] - starts[i];
    }
    int capacity = Math.clamp(candidateCount, 1, Batch.getRowLimit(slots.length));
    // A few further matches are harmless, and cost less than comparing one pair at a time.
    skipsFurtherMatches = stopsAtFirstMatch && candidateCount > 2L * foundCount;
    LongPredicate isDecided = driver.findDecidedRows();
    boolean hasManyMatches =
        candidateCount > (long) foundCount * ROUND_MATCH_FACTOR * ROUND_MATCH_FACTOR;
    return (isDecided != null && !stopsAtFirstMatch && hasManyMatches)
        ? writeCandidatesInRounds(source, batch, foundCount, capacity, isExact, isDecided)
        : writeCandidates(source, batch, foundCount, capacity, isExact);
  }

  /** Writes a few matches of every row at a time, and no further ones once a row is decided. */
  private boolean writeCandidatesInRounds(
      JoinIndex source,
      Batch batch,
      int foundCount,
      int capacity,
      boolean isExact,
      LongPredicate isDecided) {
    long[] rowNumbers = batch.getColumn(Batch.ROW_NUMBER_SLOT);
    int[] starts = ranks;
    int[] finalEnds = Arrays.copyOf(ends, foundCount);
    int openCount = foundCount;
    for (long matchLimit = ROUND_MATCH_FACTOR; openCount > 0; matchLimit *= ROUND_MATCH_FACTOR) {
      for (int i = 0; i < openCount; i++) {
        ends[i] = (int) Math.min(finalEnds[i], starts[i] + matchLimit);
      }
      if (!writeCandidates(source, batch, openCount, capacity, isExact) || !writer.flushRows()) {
        return false;
      }
      int keptCount = 0;
      for (int i = 0; i < openCount; i++) {
        if (ends[i] < finalEnds[i] && !isDecided.test(rowNumbers[foundRows[i]])) {
          foundRows[keptCount] = foundRows[i];
          starts[keptCount] = ends[i];
          finalEnds[keptCount++] = finalEnds[i];
        }
      }
      openCount = keptCount;
    }
    return true;
  }

  /**
   * Pairs each found row with the table rows from its element of {@code ranks} to that of {@code
   * ends}.
   */
  private boolean writeCandidates(
      JoinIndex source, Batch batch, int foundCount, int capacity, boolean isExact) {
    int[] starts = ranks;
    inputRows = Buffers.ensureLength(inputRows, capacity);
    tableRows = Buffers.ensureLength(tableRows, capacity);
    boolean checksEachPair = !isExact && (skipsFurtherMatches || overlapSlots != null);
    boolean checksLater = !isExact && !checksEachPair;
    int pairCount = 0;
    for (int i = 0; i < foundCount; i++) {
      int row = foundRows[i];
      int tableRow = starts[i];
      for (int end = ends[i]; tableRow < end; tableRow++) {
        if (checksEachPair && !matchesRow(source, row, tableRow)) {
          continue;
        }
        inputRows[pairCount] = row;
        tableRows[pairCount++] = tableRow;
        if (pairCount == capacity) {
          if (!writePairs(
              source, batch, checksLater ? removeMismatches(source, pairCount) : pairCount)) {
            return false;
          }
          pairCount = 0;
        }
        if (skipsFurtherMatches) {
          break;
        }
      }
      if (!isExact && tableRow - starts[i] > 16) {
        driver.getWorker().addWork(tableRow - starts[i]);
      }
    }
    return writePairs(source, batch, checksLater ? removeMismatches(source, pairCount) : pairCount);
  }

  /** Compares a column at a time and without branches, so that the cache misses overlap. */
  private int removeMismatches(JoinIndex source, int pairCount) {
    int count = pairCount;
    for (int column = 0; column < table.getSharedCount(); column++) {
      tableValues = Buffers.ensureLength(tableValues, count);
      source.gatherColumn(column, tableRows, count, tableValues);
      long[] inputValues = inputColumns[column];
      int keptCount = 0;
      for (int i = 0; i < count; i++) {
        long value = inputValues[inputRows[i]];
        long difference = value ^ tableValues[i];
        inputRows[keptCount] = inputRows[i];
        tableRows[keptCount] = tableRows[i];
        keptCount += 1 - (int) ((-difference & -value & -tableValues[i]) >>> 63);
      }
      count = keptCount;
    }
    return count;
  }

  private boolean matchesRow(JoinIndex source, int row, int tableRow) {
    boolean overlaps = overlapSlots == null;
    for (int column = 0; column < table.getSharedCount(); column++) {
      long value = inputColumns[column][row];
      long tableValue = source.getValue(tableRow, column);
      if (!Batch.areCompatible(value, tableValue)) {
        return false;
      }
      if (overlapSlots != null && value != 0 && tableValue != 0) {
        overlaps |= overlapSlots.contains(slots[column]);
      }
    }
    return overlaps;
  }

  private boolean writePairs(JoinIndex source, Batch batch, int pairCount) {
    gatherMatches(source, tableRows, pairCount, indexBoundMask);
    return writer.appendRows(batch, inputRows, matches, Batch.ALL_ROWS, pairCount);
  }

  /** Reads the table's columns apart from those in {@code boundMask}, which the input has. */
  private void gatherMatches(JoinIndex source, int[] rowIndexes, int count, int boundMask) {

    for (int column = 0; column < slots.length; column++) {
      long[] values = null;
      if (column >= keySlots.length || (boundMask >> column & 1) == 0) {
        values = Buffers.ensureLength(matches.findColumn(slots[column]), count);
        source.gatherColumn(column, rowIndexes, count, values);
      }
      matches.setColumn(slots[column], values);
    }
  }
}

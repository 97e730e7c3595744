package org.nunatak.query.operator;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;

/**
 * The number of rows at each exact key position, for a join that reads nothing else of its table.
 * One pass builds it, where a {@link JoinIndex} takes five to order the rows. A position has one
 * bit if only its presence matters, and otherwise a byte: its count modulo 128, and a flag for a
 * remainder in {@link #carries}.
 */
final class KeyCounts implements AutoCloseable {
  /** An index takes as much. */
  private static final int MAX_BYTES_PER_ROW = 16;

  /** Each thread counts in an array of its own, if that has at most this many bytes per row. */
  private static final int MAX_CHUNK_BYTES_PER_ROW = 8;

  /** Several such arrays take at most this part of the query's memory limit. */
  private static final int MEMORY_LIMIT_DIVISOR = 16;

  private static final int MIN_CHUNK_ROW_COUNT = 65_536;
  private static final int CARRY = 0x80;
  private static final long CARRY_FLAGS = 0x8080_8080_8080_8080L;

  /** A carry stands for 128 rows or more, and takes at most 64 bytes. */
  private static final int ROWS_PER_CARRY_BYTE = 2;

  private final QueryMemory memory;
  private final boolean isBitmap;
  private final long[] words;
  private final Long2IntOpenHashMap carries = new Long2IntOpenHashMap(0);
  private long reservedByteCount;

  private KeyCounts(QueryMemory memory, boolean isBitmap, long[] words) {
    this.memory = memory;
    this.isBitmap = isBitmap;
    this.words = words;
  }

  /** Counts {@code rows}, or returns null if their positions are sparse or the heap is short. */
  static @Nullable KeyCounts tryCountRows(
      QueryMemory memory, RowStore rows, KeyPositions positions, boolean isBitmap, Worker worker) {
    long rowCount = rows.getRowCount();
    long wordCount = positions.getPositionCount() / (isBitmap ? Long.SIZE : Long.BYTES) + 1;
    long carryBytes = isBitmap ? 0 : rowCount / ROWS_PER_CARRY_BYTE;
    if (wordCount > 1 + rowCount * MAX_BYTES_PER_ROW / Long.BYTES
        || !memory.tryReserveBytes(carryBytes)) {
      return null;
    }
    long chunkRowCount =
        Math.max(MIN_CHUNK_ROW_COUNT, wordCount * Long.BYTES / MAX_CHUNK_BYTES_PER_ROW);
    long memoryChunkCount =
        memory.getHeapByteLimit() / MEMORY_LIMIT_DIVISOR / Long.BYTES / wordCount;
    int chunkCount =
        Math.clamp(
            Math.min(rowCount / chunkRowCount, memoryChunkCount),
            1,
            worker.getExecution().getParallelism());
    Queue<KeyCounts> chunks = new ConcurrentLinkedQueue<>();
    PipelineRun.runTasks(
        worker,
        chunkCount,
        (index, helper) -> {
          long[] words = memory.tryAllocateArray(wordCount);
          if (words != null) {
            KeyCounts chunk = new KeyCounts(memory, isBitmap, words);
            positions.visitChunk(
                rows,
                index,
                chunkCount,
                helper,
                (_, block, count) -> chunk.addPositions(block, count));
            chunks.add(chunk);
          }
        });
    if (chunks.size() < chunkCount) {
      chunks.forEach(KeyCounts::close);
      memory.releaseBytes(carryBytes);
      return null;
    }
    KeyCounts total = chunks.remove();
    total.reservedByteCount = carryBytes;
    if (chunkCount > 1) {
      PipelineRun.runChunks(
          worker,
          (int) wordCount,
          (start, end) -> chunks.forEach(chunk -> total.addWords(chunk.words, start, end)));
    }
    for (KeyCounts chunk : chunks) {
      chunk
          .carries
          .long2IntEntrySet()
          .fastForEach(entry -> total.carries.addTo(entry.getLongKey(), entry.getIntValue()));
      chunk.close();
    }
    return total;
  }

  private void addPositions(long[] positions, int count) {
    long[] target = words;
    if (isBitmap) {
      for (int i = 0; i < count; i++) {
        target[(int) (positions[i] >>> 6)] |= 1L << positions[i];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      long position = positions[i];
      int index = (int) (position >>> 3);
      int shift = (int) position * Byte.SIZE;
      long word = target[index];
      if ((~word >>> shift & (CARRY - 1)) != 0) {
        target[index] = word + (1L << shift);
      } else {
        target[index] = (word & ~(0xFFL << shift)) | (long) CARRY << shift;
        carries.addTo(position, CARRY);
      }
    }
  }

  /** Adds the counts of {@code source[start, end)}. Threads may add disjoint ranges at once. */
  private void addWords(long[] source, int start, int end) {
    long[] target = words;
    if (isBitmap) {
      for (int index = start; index < end; index++) {
        target[index] |= source[index];
      }
      return;
    }
    for (int index = start; index < end; index++) {
      long sums = (target[index] & ~CARRY_FLAGS) + (source[index] & ~CARRY_FLAGS);
      target[index] = sums | ((target[index] | source[index]) & CARRY_FLAGS);
      if ((sums & CARRY_FLAGS) != 0) {
        addCarries(index, sums & CARRY_FLAGS);
      }
    }
  }

  private synchronized void addCarries(int index, long carryFlags) {
    for (long flags = carryFlags; flags != 0; flags &= flags - 1) {
      carries.addTo(
          (long) index * Long.BYTES + Long.numberOfTrailingZeros(flags) / Byte.SIZE, CARRY);
    }
  }

  /**
   * Stores the indexes of the {@code positions} that have rows and, unless this is a bitmap, their
   * row counts. Returns their number.
   */
  int findCounts(long[] positions, int count, int[] foundIndexes, long[] rowCounts) {
    long[] source = words;
    int foundCount = 0;
    if (isBitmap) {
      for (int i = 0; i < count; i++) {
        foundIndexes[foundCount] = i;
        foundCount += (int) (source[(int) (positions[i] >>> 6)] >>> positions[i]) & 1;
      }
      return foundCount;
    }
    int allBits = 0;
    for (int i = 0; i < count; i++) {
      int counter =
          (int) (source[(int) (positions[i] >>> 3)] >>> (positions[i] * Byte.SIZE)) & 0xFF;
      foundIndexes[foundCount] = i;
      rowCounts[foundCount] = counter;
      foundCount += -counter >>> 31;
      allBits |= counter;
    }
    for (int i = 0; allBits >= CARRY && i < foundCount; i++) {
      if (rowCounts[i] >= CARRY) {
        rowCounts[i] += carries.get(positions[foundIndexes[i]]) - CARRY;
      }
    }
    return foundCount;
  }

  @Override
  public void close() {
    memory.releaseArray(words);
    memory.releaseBytes(reservedByteCount);
  }
}

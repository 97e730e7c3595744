package org.nunatak.lexicon;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * One batch of lookups. It works in groups and first touches the memory that a group needs, so that
 * the cache misses overlap. The caller pins the runs.
 */
final class TermLookup {
  private static final int GROUP_SIZE = 32;
  private static final long MAX_BATCH_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 64 << 20, 512 << 20);

  /** Decides the ID of a term that is absent. */
  @FunctionalInterface
  interface AbsentTermHandler {
    long handleTerm(byte[] bytes, int start, int end, int shard, int hash);
  }

  private final ShardTable shards;
  private final ReadBuffers buffers = new ReadBuffers();

  TermLookup(ShardTable shards) {
    this.shards = shards;
  }

  long[] findIds(TermBatch terms, AbsentTermHandler absentTermHandler) {
    byte[] data = terms.data();
    long[] ids = new long[terms.getCount()];
    long[] hashes = new long[Math.min(GROUP_SIZE, ids.length)];
    for (int groupStart = 0; groupStart < ids.length; groupStart += GROUP_SIZE) {
      int groupEnd = Math.min(ids.length, groupStart + GROUP_SIZE);
      for (int index = groupStart; index < groupEnd; index++) {
        checkArgument(!terms.isUnbound(index), "term %s of the batch is empty", index);
        hashes[index - groupStart] =
            TermBytes.computeHash(data, terms.getStart(index), terms.getEnd(index));
      }
      int prefetchSum = 0;
      for (int index = groupStart; index < groupEnd; index++) {
        long hash = hashes[index - groupStart];
        for (TermRun run : shards.getRuns(TermBytes.getShard(data[terms.getStart(index)], hash))) {
          prefetchSum += run.prefetchSlot((int) hash);
        }
      }
      buffers.prefetchSum += prefetchSum;
      for (int index = groupStart; index < groupEnd; index++) {
        ids[index] =
            findId(
                data,
                terms.getStart(index),
                terms.getEnd(index),
                hashes[index - groupStart],
                absentTermHandler);
      }
    }
    return ids;
  }

  private long findId(
      byte[] data, int start, int end, long hash, AbsentTermHandler absentTermHandler) {
    int shard = TermBytes.getShard(data[start], hash);
    for (TermRun run : shards.getRuns(shard)) {
      int offset = run.findTerm(data, start, end, (int) hash, buffers);
      if (offset >= 0) {
        return TermIds.createMintedId(data[start], run.getFirstIndex() + offset, shard);
      }
    }
    return absentTermHandler.handleTerm(data, start, end, shard, (int) hash);
  }

  TermBatch getTerms(long[] ids, int count) {
    ByteSink data = new ByteSink(Math.min(count, 1 << 16) * 80 + 512);
    int[] ends = new int[count + 1];
    @Nullable TermRun[] runs = new TermRun[Math.min(GROUP_SIZE, count)];
    int[] offsets = new int[runs.length];
    for (int groupStart = 0; groupStart < count; groupStart += GROUP_SIZE) {
      int groupSize = Math.min(GROUP_SIZE, count - groupStart);
      locateTerms(ids, groupStart, groupSize, runs, offsets);
      for (int index = 0; index < groupSize; index++) {
        long id = ids[groupStart + index];
        int start = data.length;
        TermRun run = runs[index];
        if (run != null) {
          run.readTerm(offsets[index], data, buffers);
          if (TermIds.createMintedId(
                  data.bytes[start], TermIds.getCounter(id), TermIds.getShard(id))
              != id) {
            data.length = start;
          }
        }
        if (data.length > MAX_BATCH_BYTES && start > 0) {
          throw new StoreException(
              StoreException.Code.LIMIT_EXCEEDED,
              "a batch of %d terms exceeds the limit of %d bytes"
                  .formatted(count, MAX_BATCH_BYTES));
        }
        ends[groupStart + index + 1] = data.length;
      }
    }
    return new TermBatch(data.bytes, ends);
  }

  private void locateTerms(
      long[] ids, int groupStart, int groupSize, @Nullable TermRun[] runs, int[] offsets) {
    int prefetchSum = 0;
    for (int index = 0; index < groupSize; index++) {
      long id = ids[groupStart + index];
      TermRun run =
          TermIds.isMinted(id)
              ? shards.findRun(TermIds.getShard(id), TermIds.getCounter(id))
              : null;
      runs[index] = run;
      if (run != null) {
        offsets[index] = (int) (TermIds.getCounter(id) - run.getFirstIndex());
      }
    }
    // Short loops without unpredictable branches let the processor run furthest ahead.
    for (int index = 0; index < groupSize; index++) {
      TermRun run = runs[index];
      if (run != null) {
        prefetchSum += run.prefetchAddress(offsets[index]);
      }
    }
    for (int index = 0; index < groupSize; index++) {
      TermRun run = runs[index];
      if (run != null) {
        prefetchSum += run.prefetchTerm(offsets[index]);
      }
    }
    buffers.prefetchSum += prefetchSum;
  }

  TermBatch readTerms(int shard, long firstIndex, int byteLimit) {
    ByteSink data = new ByteSink(1024);
    IntArrayList ends = IntArrayList.of(0);
    long index = firstIndex;
    for (TermRun run : shards.getRuns(shard)) {
      for (;
          index < run.getEndIndex() && (data.length < byteLimit || index == firstIndex);
          index++) {
        run.readTerm((int) (index - run.getFirstIndex()), data, buffers);
        ends.add(data.length);
      }
    }
    return new TermBatch(Arrays.copyOf(data.bytes, data.length), ends.toIntArray());
  }
}

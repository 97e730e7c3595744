package org.nunatak.lexicon;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermSignature;

/**
 * One batch of lookups. It works in groups and first touches the memory that a group needs, so that
 * the cache misses overlap. The caller pins the runs.
 */
final class TermLookup {
  private static final int GROUP_SIZE = 64;

  /** Decides the ID of a term that is absent. */
  @FunctionalInterface
  interface AbsentTermHandler {
    long handleTerm(byte[] bytes, int start, int end, int shard, long hash);
  }

  /** The state of one term of a group. */
  private static final class Probe {
    int termIndex;
    long fullHash;
    int hash;
    int shard;
    TermRun[] runs = {};

    /** The size of the shard before the search. */
    long termCount;

    /** The run to search next. */
    int runIndex;

    /** The first offset in that run whose slot matches the hash, or -1. */
    int offset;

    TermRun getRun() {
      return runs[runIndex];
    }
  }

  private final ShardTable shards;
  private final ReadBuffers buffers = new ReadBuffers();

  TermLookup(ShardTable shards) {
    this.shards = shards;
  }

  long[] findIds(TermBatch terms, SearchStarts starts, AbsentTermHandler absentTermHandler) {
    long[] probeKeys = new long[terms.getCount()];
    long[] hashes = new long[probeKeys.length];
    for (int index = 0; index < hashes.length; index++) {
      checkArgument(!terms.isUnbound(index), "term %s of the batch is empty", index);
      long hash = TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
      hashes[index] = hash;
      probeKeys[index] =
          (long) TermBytes.getShard(terms.data()[terms.getStart(index)], hash) << Integer.SIZE
              | index;
    }
    probeKeys = sortByShard(probeKeys);
    long[] ids = new long[hashes.length];

    Probe[] probes = new Probe[Math.min(GROUP_SIZE, ids.length)];
    Arrays.setAll(probes, _ -> new Probe());
    Probe[] pending = new Probe[probes.length];
    Probe[] candidates = new Probe[probes.length];
    for (int groupStart = 0; groupStart < ids.length; groupStart += GROUP_SIZE) {
      int groupSize = Math.min(GROUP_SIZE, ids.length - groupStart);
      int pendingCount = 0;
      for (int index = 0; index < groupSize; index++) {
        Probe probe = probes[index];
        probe.termIndex = (int) probeKeys[groupStart + index];
        probe.shard = (int) (probeKeys[groupStart + index] >>> Integer.SIZE);
        probe.fullHash = hashes[probe.termIndex];
        probe.hash = (int) probe.fullHash;
        probe.runs = shards.getRuns(probe.shard);
        probe.termCount =
            probe.runs.length == 0 ? 0 : probe.runs[probe.runs.length - 1].getEndIndex();
        probe.runIndex = findFirstRun(probe.runs, starts.indexByShard()[probe.shard]);
        if (probe.runIndex < probe.runs.length) {
          pending[pendingCount++] = probe;
        }
      }
      // The oldest run is the largest, so most terms that exist need no other filter.
      while (pendingCount > 0) {
        int candidateCount = selectCandidates(pending, pendingCount, candidates);
        for (int index = 0; index < candidateCount; index++) {
          Probe probe = candidates[index];
          ids[probe.termIndex] = findId(terms, probe, probe.getRun());
        }
        pendingCount = advanceProbes(pending, pendingCount, ids);
      }
      for (int index = 0; index < groupSize; index++) {
        Probe probe = probes[index];
        if (ids[probe.termIndex] == TermIds.UNBOUND) {
          ids[probe.termIndex] = resolveAbsentTerm(terms, probe, absentTermHandler);
        }
      }
    }
    return ids;
  }

  /**
   * Groups (shard, term index) pairs by shard if shards repeat, so that consecutive lookups share
   * runs and pages. The order within a shard, which decides the minted IDs, stays.
   */
  private static long[] sortByShard(long[] keys) {
    if (keys.length < TermIds.SHARD_COUNT) {
      return keys;
    }
    int[] starts = new int[TermIds.SHARD_COUNT + 1];
    for (long key : keys) {
      starts[(int) (key >>> Integer.SIZE) + 1]++;
    }
    for (int shard = 1; shard < starts.length; shard++) {
      starts[shard] += starts[shard - 1];
    }
    long[] sortedKeys = new long[keys.length];
    for (long key : keys) {
      sortedKeys[starts[(int) (key >>> Integer.SIZE)]++] = key;
    }
    return sortedKeys;
  }

  private static int findFirstRun(TermRun[] runs, long startIndex) {
    int runIndex = 0;
    while (runIndex < runs.length && runs[runIndex].getEndIndex() <= startIndex) {
      runIndex++;
    }
    return runIndex;
  }

  /**
   * Fills {@code candidates} with the probes whose current run has a matching slot, prefetches
   * those terms, and returns their number. Each loop has one independent cache miss per probe.
   */
  private int selectCandidates(Probe[] probes, int probeCount, Probe[] candidates) {
    int prefetchSum = 0;
    for (int index = 0; index < probeCount; index++) {
      prefetchSum += probes[index].getRun().prefetchFilter(probes[index].hash);
    }
    int passedCount = 0;
    for (int index = 0; index < probeCount; index++) {
      candidates[passedCount] = probes[index];
      passedCount += probes[index].getRun().mayContain(probes[index].hash) ? 1 : 0;
    }
    for (int index = 0; index < passedCount; index++) {
      prefetchSum += candidates[index].getRun().prefetchSlots(candidates[index].hash);
    }
    int candidateCount = 0;
    for (int index = 0; index < passedCount; index++) {
      Probe probe = candidates[index];
      probe.offset = probe.getRun().findOffset(probe.hash, buffers, _ -> true);
      candidates[candidateCount] = probe;
      candidateCount += probe.offset >= 0 ? 1 : 0;
    }
    for (int index = 0; index < candidateCount; index++) {
      prefetchSum += candidates[index].getRun().prefetchAddress(candidates[index].offset);
    }
    for (int index = 0; index < candidateCount; index++) {
      prefetchSum += candidates[index].getRun().prefetchTerm(candidates[index].offset);
    }
    buffers.prefetchSum += prefetchSum;
    return candidateCount;
  }

  /** Keeps the probes that have no ID yet and a further run, and returns their number. */
  private static int advanceProbes(Probe[] probes, int probeCount, long[] ids) {
    int remainingCount = 0;
    for (int index = 0; index < probeCount; index++) {
      Probe probe = probes[index];
      if (ids[probe.termIndex] == TermIds.UNBOUND && ++probe.runIndex < probe.runs.length) {
        probes[remainingCount++] = probe;
      }
    }
    return remainingCount;
  }

  /** First searches the terms that were added since the search, as by earlier ones of its group. */
  private long resolveAbsentTerm(TermBatch terms, Probe probe, AbsentTermHandler handler) {
    TermRun[] runs = shards.getRuns(probe.shard);
    for (int runIndex = runs.length - 1;
        runIndex >= 0 && runs[runIndex].getEndIndex() > probe.termCount;
        runIndex--) {
      long id = findId(terms, probe, runs[runIndex]);
      if (id != TermIds.UNBOUND) {
        return id;
      }
    }
    return handler.handleTerm(
        terms.data(),
        terms.getStart(probe.termIndex),
        terms.getEnd(probe.termIndex),
        probe.shard,
        probe.fullHash);
  }

  private long findId(TermBatch terms, Probe probe, TermRun run) {
    int start = terms.getStart(probe.termIndex);
    int offset =
        run.findTerm(terms.data(), start, terms.getEnd(probe.termIndex), probe.hash, buffers);
    return offset < 0
        ? TermIds.UNBOUND
        : TermIds.createMintedId(terms.data()[start], run.getFirstIndex() + offset, probe.shard);
  }

  long findId(TermSignature signature) {
    int shard = signature.getShard();
    ByteSink term = buffers.term;
    for (TermRun run : shards.getRuns(shard)) {
      int offset =
          run.findOffset(
              (int) signature.hash(),
              buffers,
              candidate -> {
                term.length = 0;
                run.readTerm(candidate, term, buffers);
                return signature.matchesTerm(term.bytes, 0, term.length);
              });
      if (offset >= 0) {
        return TermIds.createMintedId(signature.typeByte(), run.getFirstIndex() + offset, shard);
      }
    }
    return TermIds.UNBOUND;
  }

  TermBatch getTerms(long[] ids, int count, int byteLimit) {
    ByteSink data = new ByteSink(Math.min(byteLimit, Math.min(count, 1 << 16) * 80) + 512);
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
          if (!run.tryReadTerm(offsets[index], byteLimit - start, data, buffers)) {
            return new TermBatch(data.bytes, Arrays.copyOf(ends, groupStart + index + 1));
          }
          if (TermIds.createMintedId(
                  data.bytes[start], TermIds.getCounter(id), TermIds.getShard(id))
              != id) {
            data.length = start;
          }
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

  ShardDigest computeDigest(int shard, long termCount) {
    long endIndex = 0;
    long hashSum = 0;
    for (TermRun run : shards.getRuns(shard)) {
      if (run.getFirstIndex() >= termCount) {
        break;
      }
      endIndex = Math.min(termCount, run.getEndIndex());
      hashSum += run.sumPrefixHashes((int) (endIndex - run.getFirstIndex()), buffers);
    }
    return new ShardDigest(endIndex, hashSum);
  }

  TermBatch readTerms(int shard, long firstIndex, long endIndex, int byteLimit) {
    ByteSink data = new ByteSink(1024);
    IntArrayList ends = IntArrayList.of(0);
    long index = firstIndex;
    for (TermRun run : shards.getRuns(shard)) {
      long runStart = index - run.getFirstIndex();
      for (;
          index < Math.min(endIndex, run.getEndIndex())
              && (data.length < byteLimit || index == firstIndex);
          index++) {
        int offset = (int) (index - run.getFirstIndex());
        run.prefetchScan((int) runStart, offset);
        run.readTerm(offset, data, buffers);
        ends.add(data.length);
      }
    }
    byte[] bytes =
        data.length == data.bytes.length ? data.bytes : Arrays.copyOf(data.bytes, data.length);
    return new TermBatch(bytes, ends.toIntArray());
  }
}

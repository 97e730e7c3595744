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
  private static final int GROUP_SIZE = 32;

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

    /** The runs before this one end before the search start. */
    int firstRunIndex;

    /**
     * One bit for each of the first runs, set if the search start or its filter rules the term out.
     */
    long excludedRuns;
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
    for (int groupStart = 0; groupStart < ids.length; groupStart += GROUP_SIZE) {
      int groupSize = Math.min(GROUP_SIZE, ids.length - groupStart);
      for (int index = 0; index < groupSize; index++) {
        Probe probe = probes[index];
        probe.termIndex = (int) probeKeys[groupStart + index];
        probe.shard = (int) (probeKeys[groupStart + index] >>> Integer.SIZE);
        probe.fullHash = hashes[probe.termIndex];
        probe.hash = (int) probe.fullHash;
        probe.runs = shards.getRuns(probe.shard);
        skipRunsBefore(starts.indexByShard()[probe.shard], probe);
      }
      selectCandidates(probes, groupSize);
      for (int index = 0; index < groupSize; index++) {
        ids[probes[index].termIndex] = findId(terms, probes[index], absentTermHandler);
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

  private static void skipRunsBefore(long startIndex, Probe probe) {
    int runIndex = 0;
    // A run that ends exactly at the start may still grow.
    while (runIndex < Math.min(probe.runs.length, Long.SIZE - 1)
        && probe.runs[runIndex].getEndIndex() < startIndex) {
      runIndex++;
    }
    probe.firstRunIndex = runIndex;
    probe.excludedRuns = (1L << runIndex) - 1;
  }

  /** Applies the filters, and prefetches what the remaining runs will read. */
  private void selectCandidates(Probe[] probes, int probeCount) {
    int prefetchSum = 0;
    for (int index = 0; index < probeCount; index++) {
      Probe probe = probes[index];
      for (int runIndex = probe.firstRunIndex; runIndex < probe.runs.length; runIndex++) {
        prefetchSum += probe.runs[runIndex].prefetchFilter(probe.hash);
      }
    }
    for (int index = 0; index < probeCount; index++) {
      Probe probe = probes[index];
      for (int runIndex = probe.firstRunIndex;
          runIndex < Math.min(probe.runs.length, Long.SIZE);
          runIndex++) {
        if (probe.runs[runIndex].mayContain(probe.hash)) {
          prefetchSum += probe.runs[runIndex].prefetchSlots(probe.hash);
        } else {
          probe.excludedRuns |= 1L << runIndex;
        }
      }
    }
    buffers.prefetchSum += prefetchSum;
    for (int index = 0; index < probeCount; index++) {
      Probe probe = probes[index];
      for (int runIndex = 0; runIndex < Math.min(probe.runs.length, Long.SIZE); runIndex++) {
        if ((probe.excludedRuns & 1L << runIndex) == 0) {
          probe.runs[runIndex].prefetchCandidate(probe.hash, buffers);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Runs have identity.
  private long findId(TermBatch terms, Probe probe, AbsentTermHandler absentTermHandler) {
    byte[] data = terms.data();
    int start = terms.getStart(probe.termIndex);
    int end = terms.getEnd(probe.termIndex);
    // An earlier term of the group may have added a run.
    TermRun[] runs = shards.getRuns(probe.shard);
    for (int runIndex = 0; runIndex < runs.length; runIndex++) {
      TermRun run = runs[runIndex];
      boolean isCandidate =
          (runIndex < Math.min(probe.runs.length, Long.SIZE) && run == probe.runs[runIndex])
              ? (probe.excludedRuns & 1L << runIndex) == 0
              : run.mayContain(probe.hash);
      int offset = isCandidate ? run.findTerm(data, start, end, probe.hash, buffers) : -1;
      if (offset >= 0) {
        return TermIds.createMintedId(data[start], run.getFirstIndex() + offset, probe.shard);
      }
    }
    return absentTermHandler.handleTerm(data, start, end, probe.shard, probe.fullHash);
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

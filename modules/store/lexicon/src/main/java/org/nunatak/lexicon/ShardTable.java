package org.nunatak.lexicon;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermIds;

/**
 * The runs of every shard, oldest first. Readers take no lock: each shard's array is immutable and
 * replaced as a whole, and a {@link ReaderEpoch} keeps the segments in it mapped.
 */
final class ShardTable {
  private static final TermRun[] NO_RUNS = new TermRun[0];

  private final AtomicReferenceArray<TermRun[]> runsByShard =
      new AtomicReferenceArray<>(TermIds.SHARD_COUNT);
  private volatile ReaderEpoch epoch = new ReaderEpoch();

  ShardTable() {
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      runsByShard.setPlain(shard, NO_RUNS);
    }
  }

  /** Keeps every run that the caller obtains readable until it closes the result. */
  ReaderEpoch pinRuns() {
    while (true) {
      ReaderEpoch current = epoch;
      if (current.tryAcquire()) {
        return current;
      }
    }
  }

  /** Calls {@code release} once no reader can hold a run that was removed before this call. */
  synchronized void releaseAfterReaders(Runnable release) {
    ReaderEpoch previous = epoch;
    epoch = previous.createSuccessor(release);
    previous.close();
  }

  TermRun[] getRuns(int shard) {
    return runsByShard.get(shard);
  }

  boolean containsRun(SegmentRun run) {
    return Arrays.asList(getRuns(run.getShard())).contains(run);
  }

  long getTermCount(int shard) {
    TermRun[] runs = getRuns(shard);
    return runs.length == 0 ? 0 : runs[runs.length - 1].getEndIndex();
  }

  /** Returns the run that holds the term at {@code index}, or null. */
  @Nullable TermRun findRun(int shard, long index) {
    for (TermRun run : getRuns(shard)) {
      if (index < run.getEndIndex()) {
        return run;
      }
    }
    return null;
  }

  /** Returns the runs that satisfy {@code condition}, for each shard that has any, in order. */
  Map<Integer, List<TermRun>> selectRuns(Predicate<TermRun> condition) {
    Map<Integer, List<TermRun>> selected = new TreeMap<>();
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      for (TermRun run : getRuns(shard)) {
        if (condition.test(run)) {
          selected.computeIfAbsent(shard, _ -> new ArrayList<>()).add(run);
        }
      }
    }
    return selected;
  }

  synchronized void appendRun(int shard, TermRun run) {
    TermRun[] runs = Arrays.copyOf(getRuns(shard), getRuns(shard).length + 1);
    runs[runs.length - 1] = run;
    runsByShard.set(shard, runs);
  }

  /** Replaces consecutive runs, unless the shard was dropped since they were selected. */
  synchronized void replaceRuns(int shard, List<TermRun> oldRuns, List<? extends TermRun> newRuns) {
    List<TermRun> runs = new ArrayList<>(Arrays.asList(getRuns(shard)));
    int index = runs.indexOf(oldRuns.getFirst());
    if (index >= 0) {
      runs.subList(index, index + oldRuns.size()).clear();
      runs.addAll(index, newRuns);
      runsByShard.set(shard, runs.toArray(NO_RUNS));
    }
  }

  synchronized void setRuns(int shard, List<? extends TermRun> runs) {
    runsByShard.set(shard, runs.toArray(NO_RUNS));
  }

  /** Removes the runs that start at or after {@code firstIndex}. */
  synchronized void removeRuns(int shard, long firstIndex) {
    setRuns(
        shard,
        Arrays.stream(getRuns(shard)).filter(run -> run.getFirstIndex() < firstIndex).toList());
  }
}

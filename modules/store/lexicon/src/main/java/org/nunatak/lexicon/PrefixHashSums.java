package org.nunatak.lexicon;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import org.nunatak.runtime.CorruptDataException;

/**
 * The {@link ShardDigest#hashSum} of a run's terms at every multiple of {@value #STEP_TERM_COUNT}
 * terms and at its end. The sums that its segment does not store are computed on first use.
 * Thread-safe.
 */
final class PrefixHashSums {
  static final int STEP_TERM_COUNT = 1024;

  /** Element {@code i} covers the first {@code i} steps. The last step of a run may be shorter. */
  private final LongArrayList sums = LongArrayList.of(0);

  /** Reads the sums of a run of {@code termCount} terms. */
  static PrefixHashSums read(ByteBuffer source, int termCount) {
    PrefixHashSums result = new PrefixHashSums();
    int stepCount = Math.ceilDiv(termCount, STEP_TERM_COUNT);
    result.sums.ensureCapacity(stepCount + 1);
    for (int step = 0; step < stepCount; step++) {
      result.sums.add(source.getLong());
    }
    return result;
  }

  /** Appends the sums in the form that {@link #read} has read. */
  synchronized void copySums(LongArrayList target) {
    target.addElements(target.size(), sums.elements(), 1, sums.size() - 1);
  }

  /** Returns the sum for the first {@code termCount} terms of {@code run}. */
  long sumHashes(TermRun run, int termCount, ReadBuffers buffers) {
    if (termCount == run.getTermCount()) {
      return sumSteps(run, Math.ceilDiv(termCount, STEP_TERM_COUNT), buffers);
    }
    int stepCount = termCount / STEP_TERM_COUNT;
    int stepStart = stepCount * STEP_TERM_COUNT;
    try {
      return sumSteps(run, stepCount, buffers) + run.hashTerms(stepStart, termCount, buffers);
    } catch (CorruptDataException _) {
      // The rest of the step determines the sum too.
      int stepEnd = Math.min(stepStart + STEP_TERM_COUNT, run.getTermCount());
      return sumSteps(run, stepCount + 1, buffers) - run.hashTerms(termCount, stepEnd, buffers);
    }
  }

  private synchronized long sumSteps(TermRun run, int stepCount, ReadBuffers buffers) {
    while (sums.size() <= stepCount) {
      int firstOffset = (sums.size() - 1) * STEP_TERM_COUNT;
      int endOffset = Math.min(firstOffset + STEP_TERM_COUNT, run.getTermCount());
      run.prefetchScan(0, firstOffset);
      sums.add(sums.topLong() + run.hashTerms(firstOffset, endOffset, buffers));
    }
    return sums.getLong(stepCount);
  }
}

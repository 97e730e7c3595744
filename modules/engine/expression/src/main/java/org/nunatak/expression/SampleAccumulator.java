package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.nunatak.term.TermIds;

/** SAMPLE: the first bound value. */
final class SampleAccumulator implements Accumulator {
  private final QueryTerms terms;
  private long[] samples = new long[0];

  SampleAccumulator(QueryTerms terms) {
    this.terms = terms;
  }

  @Override
  public void add(int[] groups, long[] values, int count) {
    for (int index = 0; index < count; index++) {
      int group = groups[index];
      samples = LongArrays.grow(samples, group + 1);
      if (samples[group] == TermIds.UNBOUND) {
        samples[group] = values[index];
      }
    }
  }

  @Override
  public void merge(Accumulator other, int[] groupMap) {
    long[] otherSamples = ((SampleAccumulator) other).samples;
    add(groupMap, otherSamples, Math.min(groupMap.length, otherSamples.length));
  }

  @Override
  public long[] getResults(int groupCount, boolean needsStoreIds) {
    long[] results = Arrays.copyOf(samples, groupCount);
    return needsStoreIds ? terms.canonicalizeIds(results, groupCount) : results;
  }

  @Override
  public long getSizeInBytes() {
    return (long) Long.BYTES * samples.length;
  }
}

package org.nunatak.query.access;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.RunCounts;

/** Passes its seeks to the sampler from which the node chooses its read copies. */
record SampledReader(RowReader reader, IndexOrder order, SeekSampler sampler) implements RowReader {
  @Override
  public void seekPrefixes(Prefixes prefixes, int firstIndex) {
    sampler.samplePrefixes(order, prefixes, firstIndex);
    reader.seekPrefixes(prefixes, firstIndex);
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    if (!intervals.isEmpty()) {
      sampler.sampleKey(order, intervals.getFirst().start());
    }
    reader.seekIntervals(intervals);
  }

  @Override
  public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
    return reader.readRows(columns, prefixIndexes, limit);
  }

  @Override
  public boolean canMerge(Prefixes prefixes) {
    return reader.canMerge(prefixes);
  }

  @Override
  public void setFilterHint(long value) {
    reader.setFilterHint(value);
  }

  @Override
  public void setRunCounts(RunCounts counts) {
    reader.setRunCounts(counts);
  }

  @Override
  public boolean setRunFilter(RunFilter filter) {
    return reader.setRunFilter(filter);
  }

  @Override
  public void expectManyRows() {
    reader.expectManyRows();
  }
}

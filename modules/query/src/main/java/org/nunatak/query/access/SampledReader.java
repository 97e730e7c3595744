package org.nunatak.query.access;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.Key;
import org.nunatak.storage.KeyInterval;

/** Reports one key of each seek, from which the node chooses its read copies. */
record SampledReader(RowReader reader, Consumer<Key> keyListener) implements RowReader {
  @Override
  public void seekPrefixes(Prefixes prefixes, int firstIndex) {
    if (firstIndex < prefixes.count()) {
      keyListener.accept(
          prefixes.getStart(ThreadLocalRandom.current().nextInt(firstIndex, prefixes.count())));
    }
    reader.seekPrefixes(prefixes, firstIndex);
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    if (!intervals.isEmpty()) {
      keyListener.accept(intervals.getFirst().start());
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
  public boolean setRunFilter(RunFilter filter) {
    return reader.setRunFilter(filter);
  }

  @Override
  public void expectManyRows() {
    reader.expectManyRows();
  }
}

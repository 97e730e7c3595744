package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.ClusterSource.SpanResult;
import org.nunatak.query.access.SpanMessages.Page;

/** The pages of one query's last short read of all predicates of some subjects. Thread-safe. */
final class LastSubjectRead {
  private record Request(LongArrayList subjects, List<Span> spans, int columnMask) {}

  private record Entry(Request request, List<SpanResult<Page>> pages) {}

  private volatile @Nullable Entry lastEntry;

  /** Calls {@code read} unless the last call had the same other arguments. */
  List<SpanResult<Page>> getPages(
      Prefixes subjects, List<Span> spans, int columnMask, Supplier<List<SpanResult<Page>>> read) {
    Request request =
        new Request(
            new LongArrayList(subjects.columns()[0], 0, subjects.count()), spans, columnMask);
    Entry entry = lastEntry;
    if (entry == null || !entry.request.equals(request)) {
      entry = new Entry(request, read.get());
      lastEntry = entry;
    }
    return entry.pages;
  }
}

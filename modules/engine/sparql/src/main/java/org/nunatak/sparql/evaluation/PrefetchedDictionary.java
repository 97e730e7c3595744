package org.nunatak.sparql.evaluation;

import java.util.Arrays;
import java.util.List;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/** Decodes the IDs of the current {@link TermWindow}s without a call. Thread-safe. */
final class PrefetchedDictionary implements TermDictionary {
  private final TermDictionary delegate;
  private volatile List<TermWindow> windows = List.of();

  PrefetchedDictionary(TermDictionary delegate) {
    this.delegate = delegate;
  }

  void setWindows(List<TermWindow> newWindows) {
    windows = newWindows;
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    List<TermWindow> current = windows;
    if (current.isEmpty()) {
      return delegate.getTerms(ids, count, byteLimit);
    }
    long[] missingIds = Arrays.copyOf(ids, count);
    TermWindow[] sources = new TermWindow[count];
    int[] locations = new int[count];
    for (TermWindow window : current) {
      for (int index = 0; index < count; index++) {
        int location = window.findLocation(missingIds[index]);
        if (location != TermWindow.ABSENT) {
          missingIds[index] = TermIds.UNBOUND;
          sources[index] = window;
          locations[index] = location;
        }
      }
    }
    TermBatch others = delegate.getTerms(missingIds, count, byteLimit);
    int termCount = 0;
    int byteCount = 0;
    for (; termCount < others.getCount(); termCount++) {
      TermWindow source = sources[termCount];
      int length =
          source == null ? others.getLength(termCount) : source.getLength(locations[termCount]);
      if (TermIds.isMinted(ids[termCount]) && length > byteLimit - byteCount) {
        break;
      }
      byteCount += length;
    }
    TermBatchBuilder merged = new TermBatchBuilder(termCount, byteCount);
    for (int index = 0; index < termCount; index++) {
      if (sources[index] == null) {
        merged.addTerm(others, index);
      } else {
        sources[index].copyTerm(locations[index], merged);
      }
    }
    return merged.buildView();
  }

  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    return delegate.findIds(terms, snapshot);
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    return delegate.internTerms(terms);
  }
}

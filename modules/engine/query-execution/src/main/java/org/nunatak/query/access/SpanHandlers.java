package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Counts;
import org.nunatak.query.access.SpanMessages.Estimates;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.Samples;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.KeyInterval;

/** Answers the {@link SpanMessages} on a replica. */
final class SpanHandlers {
  private SpanHandlers() {}

  static Estimates estimateRowCounts(LocalRead read, List<Span> spans, Request request) {
    List<Counts> counts = new ArrayList<>(spans.size());
    for (int i = 0; i < spans.size(); i++) {
      Span span = spans.get(i);
      Probe probe = request.probes().get(i);
      long[] rowCounts = new long[probe.prefixes().count()];
      for (int index = 0; index < rowCounts.length; index++) {
        KeyInterval interval = probe.prefixes().getInterval(index).intersect(span.interval());
        rowCounts[index] = read.getView().estimateRowCount(span.keyspace().getOrder(), interval);
      }
      counts.add(new Counts(probe.firstIndex(), rowCounts));
    }
    return new Estimates(counts);
  }

  static long[] estimateObjectCounts(LocalRead read, List<Span> spans, long predicate) {
    KeyInterval keys = Prefixes.createInterval(new long[] {predicate});
    LocalSource source = new LocalSource(read);
    return spans.stream()
        .mapToLong(span -> source.estimateObjectCount(keys.intersect(span.interval())))
        .toArray();
  }

  static Samples sampleKeys(LocalRead read, List<Span> spans, Request request) {
    LocalSource source = new LocalSource(read);
    return new Samples(
        spans.stream()
            .map(s -> source.sampleInterval(s.keyspace().getOrder(), s.interval(), request.limit()))
            .toList());
  }
}

package org.nunatak.query.access;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Span;
import org.nunatak.storage.Key;

/** The messages that read statements from the replicas of spans. */
final class SpanMessages {
  private SpanMessages() {}

  /** The prefixes that overlap one span, the first of which has {@code firstIndex} in the read. */
  record Probe(int firstIndex, Prefixes prefixes) {
    static Probe selectPrefixes(Prefixes prefixes, Span span) {
      int start = prefixes.findFirstEndingAfter(span.getStart());
      int end = Math.max(start, prefixes.findFirstStartingFrom(span.getEnd()));
      return new Probe(start, prefixes.copyRange(start, end));
    }
  }

  /**
   * A request with one probe per span.
   *
   * @param columnMask the bit set of the key columns to return
   * @param limit the most rows in all pages together, or the most sample keys per span
   */
  record Request(List<Probe> probes, int columnMask, int limit) {
    static Request create(Prefixes prefixes, List<Span> spans, int columnMask, int limit) {
      return new Request(
          spans.stream().map(span -> Probe.selectPrefixes(prefixes, span)).toList(),
          columnMask,
          limit);
    }
  }

  /**
   * The first rows of a span.
   *
   * @param columns the key columns, empty where they were not requested
   * @param resumeKey the start of the part of the span that was not read, or null if there is none
   */
  record Page(int[] prefixIndexes, long[][] columns, @Nullable Key resumeKey) {}

  /** One page per span. */
  record Pages(List<Page> pages) {}

  /** The estimated row counts in one span of the prefixes from {@code firstIndex} on. */
  record Counts(int firstIndex, long[] rowCounts) {}

  /** One element per span. */
  record Estimates(List<Counts> counts) {}

  /** One element per span. */
  record Samples(List<KeySample> samples) {}
}

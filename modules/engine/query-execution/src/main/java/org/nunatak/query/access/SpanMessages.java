package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.dictionary.TermAttachment;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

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
   * @param runFilter lets the pages of a read with one prefix omit rows
   * @param needsTerms whether the coordinator would have to ask other nodes for the terms of rows
   */
  record Request(
      List<Probe> probes,
      int columnMask,
      int limit,
      Star star,
      @Nullable RunFilter runFilter,
      boolean needsTerms) {
    Request(List<Probe> probes, int columnMask, int limit, Star star) {
      this(probes, columnMask, limit, star, null, false);
    }

    Request withOptions(@Nullable RunFilter newRunFilter, boolean newNeedsTerms) {
      return new Request(probes, columnMask, limit, star, newRunFilter, newNeedsTerms);
    }

    static Request create(
        Prefixes prefixes, List<Span> spans, int columnMask, int limit, Star star) {
      List<Probe> probes = new ArrayList<>(spans.size());
      for (Span span : spans) {
        probes.add(Probe.selectPrefixes(prefixes, span));
      }
      return new Request(probes, columnMask, limit, star);
    }
  }

  /**
   * The first rows of a span.
   *
   * @param prefixIndexes the prefix of each row; empty if all have {@code firstIndex}
   * @param columns the key columns, empty where they were not requested
   * @param resumeKey the start of the part of the span that was not read, or null if there is none
   */
  record Page(
      int rowCount,
      int firstIndex,
      int[] prefixIndexes,
      List<PackedIds> columns,
      @Nullable Key resumeKey) {
    /**
     * Copies {@code count} rows from {@code start} on to the non-null columns at {@code offset}.
     */
    void copyRows(
        int start, int count, long[] @Nullable [] target, int[] targetIndexes, int offset) {
      for (int i = 0; i < count; i++) {
        targetIndexes[offset + i] =
            firstIndex + (prefixIndexes.length == 0 ? 0 : prefixIndexes[start + i]);
      }
      for (int column = 0; column < target.length; column++) {
        if (target[column] != null) {
          columns.get(column).copyIds(start, target[column], offset, count);
        }
      }
    }
  }

  /** One page per span, and terms of their rows. */
  record Pages(List<Page> pages, TermAttachment terms) {}

  /** The estimated row counts in one span of the prefixes from {@code firstIndex} on. */
  record Counts(int firstIndex, long[] rowCounts) {}

  /** One element per span. */
  record Estimates(List<Counts> counts) {}

  /** One element per span. */
  record Samples(List<IntervalSample> samples) {}
}

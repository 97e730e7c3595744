package org.nunatak.sequencer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.SpanSet;
import org.nunatak.cluster.TermShards;
import org.nunatak.storage.IndexOrder;
import org.nunatak.term.TermBatch;

/** Reduces log records to the part that concerns one node. */
final class RecordFilter {
  private static final IndexOrder[] ORDERS = IndexOrder.values();

  private RecordFilter() {}

  /** Returns the part of {@code record} for a node that stores {@code spans}, or null if none. */
  static @Nullable LogRecord filter(LogRecord record, SpanSet spans) {
    return switch (record) {
      case LogRecord.Abort _ -> null;
      // A node that follows the log already has the metadata that a later checkpoint repeats.
      case LogRecord.Checkpoint checkpoint -> spans.getSpans().isEmpty() ? checkpoint : null;
      case LogRecord.Commit commit when !spans.isComplete() -> {
        long[] adds = filterQuads(commit.adds(), spans);
        long[] retractions = filterQuads(commit.retractions(), spans);
        yield adds.length + retractions.length == 0
            ? null
            : new LogRecord.Commit(commit.id(), adds, retractions);
      }
      case LogRecord.Intern(TermBatch terms) when !spans.containsAll(Keyspace.LEXICON) -> {
        TermBatch storedTerms = TermShards.filter(terms, spans::containsShard);
        yield storedTerms.getCount() == 0 ? null : new LogRecord.Intern(storedTerms);
      }
      case LogRecord.InternStaged intern ->
          intern.spans().stream().allMatch(span -> spans.intersect(span).isEmpty()) ? null : intern;
      default -> record;
    };
  }

  private static long[] filterQuads(long[] quads, SpanSet spans) {
    LongArrayList stored = new LongArrayList();
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      for (IndexOrder order : ORDERS) {
        if (spans.containsQuad(order, quads, offset)) {
          stored.addElements(stored.size(), quads, offset, IndexOrder.COLUMN_COUNT);
          break;
        }
      }
    }
    return stored.toLongArray();
  }
}

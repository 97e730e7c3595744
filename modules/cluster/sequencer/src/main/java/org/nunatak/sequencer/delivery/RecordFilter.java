package org.nunatak.sequencer.delivery;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.protocol.TransactionId;
import org.nunatak.sequencer.committed.IndexedRecord;
import org.nunatak.storage.key.IndexOrder;

/** Reduces log records to the part that concerns one node. Thread-safe. */
final class RecordFilter {
  /** The ranges of a map that overlap the node's spans, and those that lie within them. */
  private record Overlap(RangeMap rangeMap, BitSet rangeIndexes, BitSet containedIndexes) {}

  private static final IndexOrder[] ORDERS = IndexOrder.values();

  /** Only log voters read the ID and the attribution of a commit, from their own log. */
  private static final TransactionId OMITTED_ID = new TransactionId(0, 0, false);

  private static final Attribution OMITTED_ATTRIBUTION = new Attribution(0, Attribution.NO_USER);

  private final SpanSet spans;
  private volatile @Nullable Overlap lastOverlap;

  /** Creates the filter of a node that stores {@code spans}. */
  RecordFilter(SpanSet spans) {
    this.spans = spans;
  }

  /** Returns whether filtering takes no time in proportion to a record's size. */
  boolean isTrivial() {
    return spans.isComplete();
  }

  /** Returns the node's part of the record, or null if there is none. */
  @Nullable LogRecord filterRecord(IndexedRecord indexed) {
    LogRecord record = indexed.getRecord();
    return switch (record) {
      case LogRecord.Abort _, LogRecord.VoterRecord _ -> null;
      // A node that follows the log already has the metadata that a periodic checkpoint repeats.
      case LogRecord.Checkpoint checkpoint ->
          spans.getSpans().isEmpty() || checkpoint.mayChangeMetadata() ? checkpoint : null;
      case LogRecord.Commit _, LogRecord.Intern _ when spans.getSpans().isEmpty() -> null;
      case LogRecord.Commit commit when !spans.isComplete() -> filterCommit(commit, indexed);
      case LogRecord.Intern intern when !spans.containsAll(Keyspace.LEXICON) ->
          filterTerms(intern, indexed.getTermShards());
      case LogRecord.SkipStagedTerms skip when !spans.containsAll(Keyspace.LEXICON) ->
          filterSkippedTerms(skip);
      case LogRecord.InternStaged intern ->
          intern.spans().stream().flatMapToInt(Span::getShards).anyMatch(spans::containsShard)
              ? intern
              : null;
      default -> record;
    };
  }

  /**
   * Returns whether {@code part} is a commit that adds to the SPO keys of a node without all terms.
   */
  boolean addsSubjectRows(LogRecord part) {
    return part instanceof LogRecord.Commit commit
        && !spans.containsAll(Keyspace.LEXICON)
        && spans.containsAnyQuad(IndexOrder.SPO, commit.adds());
  }

  /** Returns whether {@code record} may change which spans the node stores. */
  boolean isChangedBy(LogRecord record, long nodeId) {
    return switch (record) {
      case LogRecord.Checkpoint _ -> true;
      case LogRecord.ReplaceRanges(List<Range> ranges) ->
          ranges.stream()
              .anyMatch(range ->
                  range.isStoredOn(nodeId)
                      ? !spans.contains(range.span())
                      : !spans.intersect(range.span()).isEmpty());
      default -> false;
    };
  }

  /** Encodes a result of {@link #filterRecord}, with packed quads if it is a commit. */
  static byte[] encodePart(LogRecord part) {
    return LogPayload.CODEC.encode(
        part instanceof LogRecord.Commit
            ? new LogPayload.AttributedRecord(part, null, OMITTED_ATTRIBUTION)
            : part);
  }

  private @Nullable LogRecord filterCommit(LogRecord.Commit commit, IndexedRecord indexed) {
    Overlap overlap = findOverlap(indexed.getRangeMap());
    IndexedRecord.CommitRanges ranges = indexed.getCommitRanges();
    if (!ranges.touchedIndexes().intersects(overlap.rangeIndexes())) {
      return null;
    }
    long[] adds = filterQuads(commit.adds(), ranges.addIndexes(), overlap);
    long[] retractions = filterQuads(commit.retractions(), ranges.retractionIndexes(), overlap);
    return adds.length + retractions.length == 0
        ? null
        : new LogRecord.Commit(OMITTED_ID, adds, retractions);
  }

  private Overlap findOverlap(RangeMap rangeMap) {
    Overlap overlap = lastOverlap;
    if (overlap == null || !overlap.rangeMap().equals(rangeMap)) {
      BitSet indexes = new BitSet();
      BitSet containedIndexes = new BitSet();
      for (Span span : spans.getSpans()) {
        int first = rangeMap.findIndex(span.keyspace(), span.getStart());
        indexes.set(first, first + rangeMap.findRanges(span).size());
      }
      indexes.stream()
          .filter(index -> spans.contains(rangeMap.getRanges().get(index).span()))
          .forEach(containedIndexes::set);
      overlap = new Overlap(rangeMap, indexes, containedIndexes);
      lastOverlap = overlap;
    }
    return overlap;
  }

  private long[] filterQuads(long[] quads, int[] rangeIndexes, Overlap overlap) {
    LongArrayList stored = new LongArrayList();
    for (int quadIndex = 0; quadIndex < quads.length / IndexOrder.COLUMN_COUNT; quadIndex++) {
      int offset = quadIndex * IndexOrder.COLUMN_COUNT;
      for (int orderIndex = 0; orderIndex < ORDERS.length; orderIndex++) {
        int rangeIndex = rangeIndexes[quadIndex * ORDERS.length + orderIndex];
        if (rangeIndex != RangeMap.NO_RANGE
            && overlap.rangeIndexes().get(rangeIndex)
            && (overlap.containedIndexes().get(rangeIndex)
                || spans.containsQuad(ORDERS[orderIndex], quads, offset))) {
          stored.addElements(stored.size(), quads, offset, IndexOrder.COLUMN_COUNT);
          break;
        }
      }
    }
    return stored.toLongArray();
  }

  private @Nullable LogRecord filterSkippedTerms(LogRecord.SkipStagedTerms skip) {
    long[] fingerprints =
        Arrays.stream(skip.fingerprints())
            .filter(fingerprint -> spans.containsShard(TermShards.getFingerprintShard(fingerprint)))
            .toArray();
    return fingerprints.length == 0
        ? null
        : new LogRecord.SkipStagedTerms(skip.batchId(), fingerprints);
  }

  private @Nullable LogRecord filterTerms(LogRecord.Intern intern, int[] shards) {
    IntArrayList indexes = new IntArrayList();
    for (int index = 0; index < shards.length; index++) {
      if (spans.containsShard(shards[index])) {
        indexes.add(index);
      }
    }
    return indexes.isEmpty() ? null : intern.select(indexes.toIntArray());
  }
}

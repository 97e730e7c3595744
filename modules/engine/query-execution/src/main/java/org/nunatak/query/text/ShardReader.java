package org.nunatak.query.text;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.IOFunction;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** Reads the indexed and the newer terms of some shards for one search. Not thread-safe. */
final class ShardReader {
  /** If more terms have no index entry, all their IDs are candidates and none is read. */
  static final int MAX_UNINDEXED_TERM_COUNT = 32_768;

  private static final int READ_BYTES = 64 << 10;

  /** The documents of one segment from {@code start} to before {@code end}. */
  private record DocumentRange(int start, int end) {}

  /** Receives documents of one segment in order, until it throws CollectionTerminatedException. */
  abstract static class SegmentCollector implements LeafCollector {
    private final NumericDocValues hashes;
    private final NumericDocValues counters;

    SegmentCollector(LeafReader segment) throws IOException {
      hashes = segment.getNumericDocValues(Tokens.HASH_FIELD);
      counters = segment.getNumericDocValues(Tokens.COUNTER_FIELD);
    }

    @Override
    public void setScorer(Scorable scorer) throws IOException {}

    final int readHash(int document) throws IOException {
      hashes.advanceExact(document);
      return (int) hashes.longValue();
    }

    final long readId(int document) throws IOException {
      counters.advanceExact(document);
      return Tokens.decodeId(counters.longValue(), readHash(document));
    }
  }

  private final Lexicon lexicon;
  private final IndexVersion version;
  private final BitSet shards;
  private final Deadline deadline;
  private final List<LeafReaderContext> segments;
  private final IndexSearcher searcher;

  /** The shards that have documents and that other replicas search. */
  private final BitSet skippedShards = new BitSet();

  private final Map<LeafReaderContext, List<DocumentRange>> rangesBySegment = new HashMap<>();

  ShardReader(Lexicon lexicon, IndexVersion version, BitSet shards, Deadline deadline) {
    this(lexicon, version, shards, deadline, version.reader().leaves());
  }

  private ShardReader(
      Lexicon lexicon,
      IndexVersion version,
      BitSet shards,
      Deadline deadline,
      List<LeafReaderContext> segments) {
    this.deadline = deadline;
    this.segments = segments;
    this.lexicon = lexicon;
    this.version = version;
    this.shards = shards;
    searcher = new IndexSearcher(version.reader());
    searcher.setSimilarity(WordSimilarity.INSTANCE);
    searcher.setQueryCache(null);
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      skippedShards.set(shard, !shards.get(shard) && version.prefixes().termCounts()[shard] > 0);
    }
  }

  /** Returns a reader of those of the shards that pass {@code test}. */
  ShardReader selectShards(IntPredicate test) {
    BitSet selection = new BitSet();
    shards.stream().filter(test).forEach(selection::set);
    return new ShardReader(lexicon, version, selection, deadline, segments);
  }

  /** Divides the segments among one or more readers of about {@code documentCount} documents. */
  List<ShardReader> splitSegments(int documentCount) {
    List<ShardReader> readers = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < segments.size(); index++) {
      if (segments.get(index).docBase - segments.get(start).docBase >= documentCount) {
        readers.add(
            new ShardReader(lexicon, version, shards, deadline, segments.subList(start, index)));
        start = index;
      }
    }
    readers.add(
        new ShardReader(
            lexicon, version, shards, deadline, segments.subList(start, segments.size())));
    return readers;
  }

  /** Returns the share of all documents that are in this reader's segments. */
  double getDocumentShare() {
    int documentCount = segments.stream().mapToInt(segment -> segment.reader().maxDoc()).sum();
    return (1.0 + documentCount) / (1.0 + version.reader().maxDoc());
  }

  /** Throws if the request of this search has timed out. */
  void checkDeadline() {
    deadline.checkActive();
  }

  /** Returns the documents of all shards of this node. */
  IndexReader getIndexReader() {
    return version.reader();
  }

  Lexicon getLexicon() {
    return lexicon;
  }

  FrequentWords.Snapshot getFrequentWords() {
    return version.frequentWords();
  }

  /** Estimates the share of a segment's searched documents whose hash is at most {@code hash}. */
  double estimateProgress(int hash) {
    int earlierShardCount = shards.get(0, hash / TermBytes.HASHES_PER_SHARD).cardinality();
    double shardProgress = (hash % TermBytes.HASHES_PER_SHARD + 1.0) / TermBytes.HASHES_PER_SHARD;
    return (earlierShardCount + shardProgress) / shards.cardinality();
  }

  /** Passes the documents of the shards that match {@code query} to one collector per segment. */
  void searchSegments(
      Query query,
      ScoreMode mode,
      BooleanSupplier isFinished,
      IOFunction<LeafReader, SegmentCollector> collectorFactory)
      throws IOException {
    if (shards.isEmpty()) {
      return;
    }
    Weight weight = searcher.createWeight(searcher.rewrite(query), mode, 1);
    for (LeafReaderContext segment : segments) {
      checkDeadline();
      List<DocumentRange> ranges = rangesBySegment.get(segment);
      if (ranges == null) {
        ranges = findRanges(segment.reader());
        rangesBySegment.put(segment, ranges);
      }
      BulkScorer scorer = ranges.isEmpty() ? null : weight.bulkScorer(segment);
      if (scorer != null) {
        SegmentCollector collector = collectorFactory.apply(segment.reader());
        try {
          int nextDocument = 0;
          for (DocumentRange range : ranges) {
            if (nextDocument < range.end) {
              nextDocument =
                  scorer.score(
                      collector,
                      segment.reader().getLiveDocs(),
                      Math.max(nextDocument, range.start),
                      range.end);
            }
          }
        } catch (CollectionTerminatedException _) {
          // The collector needs no further documents of this segment.
        }
        collector.finish();
        if (isFinished.getAsBoolean()) {
          return;
        }
      }
    }
  }

  private List<DocumentRange> findRanges(LeafReader segment) throws IOException {
    List<DocumentRange> ranges = new ArrayList<>();
    for (int shard = shards.nextSetBit(0); shard >= 0; ) {
      int endShard = skippedShards.nextSetBit(shard);
      int start = findFirstDocument(segment, shard);
      int end = endShard < 0 ? segment.maxDoc() : findFirstDocument(segment, endShard);
      if (start < end) {
        ranges.add(new DocumentRange(start, end));
      }
      shard = endShard < 0 ? -1 : shards.nextSetBit(endShard);
    }
    return ranges;
  }

  private static int findFirstDocument(LeafReader segment, int shard) throws IOException {
    int low = 0;
    int high = segment.maxDoc();
    while (low < high) {
      int middle = (low + high) >>> 1;
      // An iterator cannot move backward.
      NumericDocValues hashes = segment.getNumericDocValues(Tokens.HASH_FIELD);
      hashes.advanceExact(middle);
      if (hashes.longValue() / TermBytes.HASHES_PER_SHARD >= shard) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Adds the terms of {@code field} that were too long to index to {@code bounds}. */
  void addOverlongTerms(String field, LongArrayList bounds) throws IOException {
    searchSegments(
        Tokens.createQuery(Tokens.OVERLONG_FIELD, Tokens.PRESENCE),
        ScoreMode.COMPLETE_NO_SCORES,
        () -> false,
        segment ->
            new SegmentCollector(segment) {
              @Override
              public void collect(int document) throws IOException {
                long id = readId(document);
                if (Tokens.getField(TermIds.getKind(id)).equals(field)) {
                  addBounds(id, bounds);
                }
              }
            });
  }

  /**
   * Passes the terms of {@code field} that are newer than the index to {@code visitor}. Those that
   * are too long or too many are added to {@code bounds} instead, as [start, end) pairs of IDs.
   */
  void visitUnindexedTerms(String field, LongArrayList bounds, UnindexedTermVisitor visitor) {
    long[] indexedCounts = version.prefixes().termCounts();
    long unindexedCount = 0;
    long firstCounter = Long.MAX_VALUE;
    for (int shard : shards.stream().toArray()) {
      long count = lexicon.getTermCount(shard) - indexedCounts[shard];
      if (count > 0) {
        unindexedCount += count;
        firstCounter = Math.min(firstCounter, indexedCounts[shard]);
      }
    }
    if (unindexedCount <= MAX_UNINDEXED_TERM_COUNT) {
      shards.stream().forEach(shard -> scanUnindexedTerms(shard, field, bounds, visitor));
    } else {
      addNewestTerms(field, firstCounter, bounds);
    }
  }

  /** The counter is in the high bits of an ID, so the newest terms of a kind are one interval. */
  static void addNewestTerms(String field, long firstCounter, LongArrayList bounds) {
    for (TermKind kind : TermKind.values()) {
      if (!Tokens.getField(kind).equals(field)) {
        continue;
      }
      if (kind == TermKind.TEMPLATE) {
        addTemplates(firstCounter, IriTemplates.MAX_TEMPLATE_COUNT, bounds);
      } else {
        bounds.add(TermIds.createMintedId(kind, firstCounter, 0));
        bounds.add(TermIds.createId(TermIds.getMintedTag(kind) + 1, 0));
      }
    }
  }

  /** Receives the term of {@code id} at {@code index} of {@code terms}. */
  @FunctionalInterface
  interface UnindexedTermVisitor {
    void visitTerm(long id, TermBatch terms, int index);
  }

  private void scanUnindexedTerms(
      int shard, String field, LongArrayList bounds, UnindexedTermVisitor visitor) {
    long endCounter = lexicon.getTermCount(shard);
    for (long counter = version.prefixes().termCounts()[shard]; counter < endCounter; ) {
      checkDeadline();
      TermBatch terms = lexicon.readTerms(shard, counter, READ_BYTES);
      if (terms.getCount() == 0) {
        return;
      }
      for (int index = 0; index < terms.getCount(); index++, counter++) {
        TermKind kind = TermBytes.getKind(terms.data()[terms.getStart(index)]);
        if (Tokens.getField(kind).equals(field)) {
          long id = TermIds.createMintedId(kind, counter, shard);
          if (terms.getLength(index) > Tokens.MAX_TERM_BYTES) {
            addBounds(id, bounds);
          } else {
            visitor.visitTerm(id, terms, index);
          }
        }
      }
    }
  }

  /** Adds the [start, end) pair of {@code id}, or for a template that of all its IRIs. */
  static void addBounds(long id, LongArrayList bounds) {
    if (TermIds.getKind(id) == TermKind.TEMPLATE) {
      addTemplates(TermIds.getCounter(id), TermIds.getCounter(id) + 1, bounds);
    } else {
      bounds.add(id);
      bounds.add(id + 1);
    }
  }

  /**
   * A template from {@code MAX_TEMPLATE_COUNT} on has no IDs, because its IRIs are minted whole.
   */
  private static void addTemplates(long firstCounter, long endCounter, LongArrayList bounds) {
    if (firstCounter < IriTemplates.MAX_TEMPLATE_COUNT) {
      bounds.add(IriTemplates.getFirstId(firstCounter));
      bounds.add(IriTemplates.getFirstId(endCounter));
    }
  }
}

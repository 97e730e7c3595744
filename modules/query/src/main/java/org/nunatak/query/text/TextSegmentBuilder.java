package org.nunatak.query.text;

import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** Collects terms and builds a {@link TextSegment} with a counting sort. Not thread-safe. */
final class TextSegmentBuilder {
  /** The folded text at which a segment is full. The build takes about six times this in heap. */
  static final int FULL_TEXT_BYTES = 2 << 20;

  /** A longer term has most trigrams, so it is a candidate of every search instead. */
  private static final int MAX_INDEXED_LENGTH = 1 << 18;

  private static final int MIN_BUCKET_BITS = 6;
  private static final int MAX_BUCKET_BITS = 15;
  private static final int TEXT_BYTES_PER_BUCKET = 16;

  /** One entry for each term, which is empty if the term is a blank node or overlong. */
  private final TermBatchBuilder texts = new TermBatchBuilder();

  private final BitSet[] extraLists = new BitSet[TextSegment.EXTRA_LIST_COUNT];
  private final IntArrayList sliceStarts = new IntArrayList();
  private final LongArrayList sliceKeys = new LongArrayList();

  TextSegmentBuilder() {
    Arrays.setAll(extraLists, _ -> new BitSet());
  }

  static boolean isOverlong(TermBatch terms, int index) {
    return terms.getEnd(index) - terms.getStart(index) > MAX_INDEXED_LENGTH;
  }

  boolean isFull() {
    return texts.getCount() == TextSegment.MAX_TERM_COUNT
        || texts.getSizeInBytes() >= FULL_TEXT_BYTES;
  }

  boolean isEmpty() {
    return texts.getCount() == 0;
  }

  /** Adds consecutive terms of {@code shard} until the segment is full. Returns their count. */
  int addTerms(int shard, long firstCounter, TermBatch terms) {
    sliceStarts.add(texts.getCount());
    sliceKeys.add(
        TermIds.getPayload(TermIds.createMintedId(TermBytes.STRING, firstCounter, shard)));
    int index = 0;
    for (; index < terms.getCount() && !isFull(); index++) {
      TermKind kind = TermBytes.getKind(terms.data()[terms.getStart(index)]);
      for (int bit = 0; bit < TextSegment.KIND_BIT_COUNT; bit++) {
        extraLists[TextSegment.FIRST_KIND_LIST + bit].set(
            texts.getCount(), (kind.ordinal() >> bit & 1) != 0);
      }
      if (isOverlong(terms, index)) {
        extraLists[TextSegment.OVERLONG_LIST].set(texts.getCount());
      } else if (kind != TermKind.BLANK) {
        FoldedText.appendTerm(terms, index, texts);
      }
      texts.finishTerm();
    }
    return index;
  }

  /** Returns a segment on the heap. */
  TextSegment buildSegment() {
    int bucketBits =
        Math.clamp(
            Integer.SIZE
                - Integer.numberOfLeadingZeros(texts.getSizeInBytes() / TEXT_BYTES_PER_BUCKET),
            MIN_BUCKET_BITS,
            MAX_BUCKET_BITS);
    int bucketCount = 1 << bucketBits;
    int[] counts = new int[bucketCount + TextSegment.EXTRA_LIST_COUNT];
    int[] entryEnds = new int[texts.getCount()];
    char[] buckets = listBuckets(bucketBits, counts, entryEnds);
    for (int extra = 0; extra < extraLists.length; extra++) {
      counts[bucketCount + extra] = extraLists[extra].cardinality();
    }

    ListWriter lists = new ListWriter(bucketBits, counts, texts.getCount());
    for (int term = 0, entry = 0; term < entryEnds.length; term++) {
      for (; entry < entryEnds[term]; entry++) {
        lists.addTerm(buckets[entry], term);
      }
    }
    for (int extra = 0; extra < extraLists.length; extra++) {
      int list = bucketCount + extra;
      extraLists[extra].stream().forEach(term -> lists.addTerm(list, term));
    }
    return new TextSegment(
        MemorySegment.ofArray(lists.output.array()),
        bucketBits,
        texts.getCount(),
        texts.getSizeInBytes(),
        sliceStarts.toIntArray(),
        sliceKeys.toLongArray());
  }

  /** Returns the distinct buckets of each term in turn, and fills the two arrays. */
  private char[] listBuckets(int bucketBits, int[] counts, int[] entryEnds) {
    char[] buckets = new char[texts.getSizeInBytes() / 4 * 5];
    int[] hashes = {};
    int[] lastTerms = new int[counts.length];
    Arrays.fill(lastTerms, -1);
    byte[] data = texts.getData();
    int entryCount = 0;
    for (int term = 0; term < entryEnds.length; term++) {
      int start = texts.getStart(term);
      hashes = IntArrays.grow(hashes, 2 * (texts.getEnd(term) - start), 0);
      int gramCount = FoldedText.hashGrams(data, start, texts.getEnd(term), hashes);
      buckets = CharArrays.grow(buckets, entryCount + gramCount);
      for (int index = 0; index < gramCount; index++) {
        int bucket = hashes[index] >>> -bucketBits;
        int isNew = lastTerms[bucket] != term ? 1 : 0;
        lastTerms[bucket] = term;
        counts[bucket] += isNew;
        buckets[entryCount] = (char) bucket;
        entryCount += isNew;
      }
      entryEnds[term] = entryCount;
    }
    return buckets;
  }

  private static final class ListWriter {
    final ByteBuffer output;

    /** For each list the byte offset of its next number, or the complement of its bitmap's. */
    private final int[] positions;

    ListWriter(int bucketBits, int[] counts, int termCount) {
      int bitmapLength = TextSegment.getBitmapLength(termCount);
      int listsOffset = (int) TextSegment.getListsOffset(bucketBits);
      int totalLength = Arrays.stream(counts).map(count -> Math.min(count, bitmapLength)).sum();
      output =
          ByteBuffer.allocate(listsOffset + totalLength * Character.BYTES)
              .order(ByteOrder.nativeOrder());
      positions = new int[counts.length];
      int offset = 0;
      for (int list = 0; list < counts.length; list++) {
        output.putInt(offset);
        int position = listsOffset + offset * Character.BYTES;
        positions[list] = counts[list] >= bitmapLength ? ~position : position;
        offset += Math.min(counts[list], bitmapLength);
      }
      output.putInt(offset);
    }

    void addTerm(int list, int term) {
      int position = positions[list];
      if (position >= 0) {
        output.putChar(position, (char) term);
        positions[list] = position + Character.BYTES;
      } else {
        int wordPosition = ~position + (term >>> 6) * Long.BYTES;
        output.putLong(wordPosition, output.getLong(wordPosition) | 1L << term);
      }
    }
  }
}

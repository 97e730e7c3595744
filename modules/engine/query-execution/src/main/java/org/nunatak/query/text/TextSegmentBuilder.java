package org.nunatak.query.text;

import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.nunatak.query.text.TextSegment.TermSet;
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
        addToSet(TermSet.OVERLONG_TERMS);
      } else if (kind != TermKind.BLANK) {
        FoldedText.appendTerm(terms, index, texts);
        addToSet(kind == TermKind.TEMPLATE ? TermSet.TEMPLATES : TermSet.IRIS_AND_LITERALS);
        if (kind == TermKind.STRING || kind == TermKind.LANGUAGE_STRING) {
          addToSet(TermSet.STRINGS);
        }
      }
      texts.finishTerm();
    }
    return index;
  }

  private void addToSet(TermSet set) {
    extraLists[set.ordinal()].set(texts.getCount());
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
    int[] lengths = new int[bucketCount + TextSegment.EXTRA_LIST_COUNT];
    int[] entryEnds = new int[texts.getCount()];
    char[] buckets = listBuckets(bucketBits, lengths, entryEnds);
    for (int extra = 0; extra < extraLists.length; extra++) {
      boolean isOmitted = extra < TextSegment.FIRST_KIND_LIST && extraLists[extra].isEmpty();
      lengths[bucketCount + extra] = isOmitted ? 0 : Integer.MAX_VALUE;
    }

    ListWriter lists = new ListWriter(lengths, texts.getCount());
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
        new CheckedBytes(CheckedBytes.encodeBytes(lists.output.array())),
        bucketBits,
        texts.getCount(),
        texts.getSizeInBytes(),
        sliceStarts.toIntArray(),
        sliceKeys.toLongArray());
  }

  /**
   * Returns the distinct buckets of each term in turn. Fills in the end of each term's, and the
   * length of each bucket's gaps.
   */
  private char[] listBuckets(int bucketBits, int[] lengths, int[] entryEnds) {
    char[] buckets = new char[texts.getSizeInBytes() / 4 * 5];
    int[] hashes = {};
    int[] lastTerms = new int[lengths.length];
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
        int gap = term - lastTerms[bucket] - 1;
        int isNew = ~gap >>> 31;
        lastTerms[bucket] = term;
        lengths[bucket] += isNew + ((TextSegment.SHORT_GAP_LIMIT - 1 - gap) >>> 31);
        buckets[entryCount] = (char) bucket;
        entryCount += isNew;
      }
      entryEnds[term] = entryCount;
    }
    return buckets;
  }

  private static final class ListWriter {
    final ByteBuffer output;

    /** For each list the offset of its next gap, or the complement of its bitmap's offset. */
    private final int[] positions;

    private final int[] nextTerms;

    ListWriter(int[] gapLengths, int termCount) {
      int bitmapLength = TextSegment.getBitmapLength(termCount);
      int offset = (gapLengths.length + 1) * Integer.BYTES;
      int listBytes = Arrays.stream(gapLengths).map(length -> Math.min(length, bitmapLength)).sum();
      output = ByteBuffer.allocate(offset + listBytes).order(ByteOrder.LITTLE_ENDIAN);
      positions = new int[gapLengths.length];
      nextTerms = new int[gapLengths.length];
      for (int list = 0; list < gapLengths.length; list++) {
        output.putInt(offset);
        positions[list] = gapLengths[list] >= bitmapLength ? ~offset : offset;
        offset += Math.min(gapLengths[list], bitmapLength);
      }
      output.putInt(offset);
    }

    void addTerm(int list, int term) {
      int position = positions[list];
      if (position < 0) {
        int wordPosition = ~position + (term >>> 6) * Long.BYTES;
        output.putLong(wordPosition, output.getLong(wordPosition) | 1L << term);
        return;
      }
      int gap = term - nextTerms[list];
      int extraLength = (TextSegment.SHORT_GAP_LIMIT - 1 - gap) >>> 31;
      // The second store overwrites the first if the gap is short.
      output.put(position, (byte) (0x80 | gap >>> Byte.SIZE));
      output.put(position + extraLength, (byte) gap);
      positions[list] = position + 1 + extraLength;
      nextTerms[list] = term + 1;
    }
  }
}

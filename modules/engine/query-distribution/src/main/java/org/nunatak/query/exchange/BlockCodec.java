package org.nunatak.query.exchange;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.table.Buffers;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermPartReader;

/**
 * Packs up to {@link Batch#MAX_ROW_COUNT} rows into a block of words.
 *
 * <pre>
 * block   word count (32 bits), destination (16 bits), row count (16 bits); then each column
 * column  base; gathered bits; term bytes (32 bits), bits per value (32 bits); values; terms
 * </pre>
 *
 * A value is its offset from the base or, if that is much shorter, its bits that differ within the
 * column, which suits IDs of several kinds. An ID that means nothing to another node travels as a
 * local ID that indexes the column's terms.
 */
final class BlockCodec {
  private static final Codec<TermBatch> TERM_CODEC = Codecs.of(TermBatch.class);
  private static final byte[] NO_BYTES = {};
  private static final int COLUMN_HEADER_WORD_COUNT = 3;
  private static final int MIN_SAVED_BITS = 4;

  /** A block is held whole on the heap of its sender and of its receiver. */
  private static final int MAX_COLUMN_TERM_BYTES = 1 << 20;

  private final RowFormat format;
  private final QueryTerms terms;
  private final Supplier<LongSet> constants;
  private long[] words = Buffers.NO_LONGS;

  BlockCodec(RowFormat format, QueryTerms terms, long[] constants) {
    this.constants = Suppliers.memoize(() -> new LongOpenHashSet(constants));
    this.format = format;
    this.terms = terms;
  }

  long getBufferBytes() {
    return (long) Long.BYTES * words.length;
  }

  static int getWordCount(long header) {
    return (int) (header >>> 32);
  }

  static int getRowCount(long header) {
    return (char) header;
  }

  static int getDestination(long header) {
    return (char) (header >>> Character.SIZE);
  }

  /**
   * Returns a buffer that starts with the block, and overwrites IDs in {@code columns}. If the
   * terms are too large for one block, it throws {@code LIMIT_EXCEEDED} and overwrites none.
   */
  long[] encodeBlock(long[][] columns, int rowCount, int destination) {
    long[][] values = columns.clone();
    byte[][] termBytes = new byte[columns.length][];
    for (int column = 0; column < columns.length; column++) {
      termBytes[column] = NO_BYTES;
      if (format.computedSlots().contains(format.slots()[column])) {
        values[column] = Arrays.copyOf(columns[column], rowCount);
        termBytes[column] = extractTerms(column, values[column], rowCount);
      }
    }
    words = Buffers.ensureLength(words, 1);
    int end = 1;
    for (int column = 0; column < columns.length; column++) {
      end = encodeColumn(values[column], rowCount, termBytes[column], end);
    }
    words[0] = (long) end << 32 | (long) destination << Character.SIZE | rowCount;
    return words;
  }

  /**
   * Writes the rows of the block at {@code page[start]} to {@code columns} from {@code firstRow}
   * on.
   */
  void decodeBlock(long[] page, int start, long[][] columns, int firstRow) {
    int rowCount = getRowCount(page[start]);
    int position = start + 1;
    for (int column = 0; column < columns.length; column++) {
      long base = page[position++];
      long gatheredBits = page[position++];
      int termByteCount = (int) (page[position] >>> 32);
      int bits = (int) page[position++];
      long[] values = columns[column];
      unpackValues(page, position, bits, gatheredBits == 0 ? base : 0, values, firstRow, rowCount);
      for (int row = firstRow; gatheredBits != 0 && row < firstRow + rowCount; row++) {
        values[row] = base | Long.expand(values[row], gatheredBits);
      }
      position += countValueWords(bits, rowCount);
      if (termByteCount > 0) {
        int wordCount = Math.ceilDiv(termByteCount, Long.BYTES);
        ByteBuffer bytes = ByteBuffer.allocate(wordCount * Long.BYTES);
        bytes.asLongBuffer().put(page, position, wordCount);
        position += wordCount;
        insertTerms(
            column,
            TERM_CODEC.decode(Arrays.copyOf(bytes.array(), termByteCount)),
            columns[column],
            firstRow,
            rowCount);
      }
    }
  }

  private int encodeColumn(long[] values, int rowCount, byte[] termBytes, int start) {
    long min = Long.MAX_VALUE;
    long max = 0;
    long varyingBits = 0;
    for (int row = 0; row < rowCount; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
      varyingBits |= values[row] ^ values[0];
    }
    checkState(
        termBytes.length > 0 || !TermIds.isLocal(max), "a column of stored terms has a local ID");
    int bits = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    boolean isGathered = Long.bitCount(varyingBits) + MIN_SAVED_BITS <= bits;
    if (isGathered) {
      bits = Long.bitCount(varyingBits);
      for (int row = 0; row < rowCount; row++) {
        values[row] = Long.compress(values[row], varyingBits);
      }
    }
    int termStart = start + COLUMN_HEADER_WORD_COUNT + countValueWords(bits, rowCount);
    int termWordCount = Math.ceilDiv(termBytes.length, Long.BYTES);
    words = Buffers.ensureLength(words, termStart + termWordCount);
    words[start] = isGathered ? min & ~varyingBits : min;
    words[start + 1] = isGathered ? varyingBits : 0;
    words[start + 2] = (long) termBytes.length << 32 | bits;
    if (bits > 0) {
      packValues(
          values,
          rowCount,
          isGathered ? 0 : min,
          bits,
          start + COLUMN_HEADER_WORD_COUNT,
          termStart);
    }
    if (termWordCount > 0) {
      ByteBuffer.wrap(Arrays.copyOf(termBytes, termWordCount * Long.BYTES))
          .asLongBuffer()
          .get(words, termStart, termWordCount);
    }
    return termStart + termWordCount;
  }

  /** Includes a word of padding, so that every value can be read from two words. */
  private static int countValueWords(int bits, int rowCount) {
    return bits == 0 ? 0 : Math.ceilDiv(bits * rowCount, Long.SIZE) + 1;
  }

  private void packValues(long[] values, int rowCount, long base, int bits, int start, int end) {
    long[] target = words;
    int position = start;
    long word = 0;
    int usedBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long value = values[row] - base;
      word |= value << usedBits;
      usedBits += bits;
      if (usedBits >= Long.SIZE) {
        target[position++] = word;
        usedBits -= Long.SIZE;
        word = value >>> (bits - usedBits);
      }
    }
    target[position++] = word;
    Arrays.fill(target, position, end, 0);
  }

  private static void unpackValues(
      long[] page, int start, int bits, long base, long[] target, int firstRow, int rowCount) {
    if (bits == 0) {
      Arrays.fill(target, firstRow, firstRow + rowCount, base);
      return;
    }
    long mask = -1L >>> -bits;
    for (int row = 0, bit = 0; row < rowCount; row++, bit += bits) {
      int index = start + (bit >>> 6);
      target[firstRow + row] = base + ((page[index] >>> bit | page[index + 1] << 1 << ~bit) & mask);
    }
  }

  /** Replaces the IDs that must travel as terms by indexes, and returns those terms. */
  private byte[] extractTerms(int column, long[] ids, int rowCount) {
    boolean isCompared = format.comparedSlots().contains(format.slots()[column]);
    boolean hasOnlyConstants = format.constantSlots().contains(format.slots()[column]);
    Long2IntOpenHashMap indexesById = new Long2IntOpenHashMap();
    LongArrayList distinctIds = new LongArrayList();
    for (int row = 0; row < rowCount; row++) {
      long id = ids[row];
      if (TermIds.isLocal(id)
          || (isCompared
              && id != TermIds.UNBOUND
              && !TermIds.isInline(id)
              && (!hasOnlyConstants || constants.get().contains(id)))) {
        int index = indexesById.getOrDefault(id, distinctIds.size());
        if (index == distinctIds.size()) {
          indexesById.put(id, index);
          distinctIds.add(id);
        }
        ids[row] = TermIds.createId(TermIds.TAG_LOCAL, index);
      }
    }
    if (distinctIds.isEmpty()) {
      return NO_BYTES;
    }
    int byteLimit = distinctIds.size() == 1 ? MAX_COLUMN_TERM_BYTES : TermPartReader.PART_BYTES;
    TermBatch columnTerms = terms.getTerms(distinctIds.elements(), distinctIds.size(), byteLimit);
    if (columnTerms.getCount() < distinctIds.size()) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "%d terms exceed the limit of %d bytes for a block between stages"
              .formatted(distinctIds.size(), byteLimit));
    }
    return TERM_CODEC.encode(columnTerms);
  }

  private void insertTerms(
      int column, TermBatch columnTerms, long[] ids, int firstRow, int rowCount) {
    long[] termIds =
        format.comparedSlots().contains(format.slots()[column])
            ? terms.resolveTerms(columnTerms)
            : terms.registerTerms(columnTerms);
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      if (TermIds.isLocal(ids[row])) {
        ids[row] = termIds[Ints.checkedCast(TermIds.getPayload(ids[row]))];
      }
    }
  }
}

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
 * column  values, as {@link ColumnCodec} packs them; for a computed slot, term bytes and terms
 * </pre>
 *
 * An ID that means nothing to another node travels as a local ID that indexes the column's terms.
 */
final class BlockCodec {
  private static final Codec<TermBatch> TERM_CODEC = Codecs.of(TermBatch.class);
  private static final byte[] NO_BYTES = {};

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
      if (hasTerms(column)) {
        values[column] = Arrays.copyOf(columns[column], rowCount);
        termBytes[column] = extractTerms(column, values[column], rowCount);
      }
    }
    words = Buffers.ensureLength(words, 1);
    int end = 1;
    for (int column = 0; column < columns.length; column++) {
      words = Buffers.ensureLength(words, end + ColumnCodec.countMaxWords(rowCount));
      checkState(
          hasTerms(column) || !TermIds.isLocal(findMaximum(values[column], rowCount)),
          "a column of stored terms has a local ID");
      end = ColumnCodec.encodeColumn(values[column], rowCount, words, end);
      end = hasTerms(column) ? appendTerms(termBytes[column], end) : end;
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
      position = ColumnCodec.decodeColumn(page, position, columns[column], firstRow, rowCount);
      int termByteCount = hasTerms(column) ? (int) page[position++] : 0;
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

  private boolean hasTerms(int column) {
    return format.computedSlots().contains(format.slots()[column]);
  }

  private static long findMaximum(long[] values, int rowCount) {
    long maximum = 0;
    for (int row = 0; row < rowCount; row++) {
      maximum = Math.max(maximum, values[row]);
    }
    return maximum;
  }

  private int appendTerms(byte[] termBytes, int start) {
    int wordCount = Math.ceilDiv(termBytes.length, Long.BYTES);
    words = Buffers.ensureLength(words, start + 1 + wordCount);
    words[start] = termBytes.length;
    ByteBuffer.wrap(Arrays.copyOf(termBytes, wordCount * Long.BYTES))
        .asLongBuffer()
        .get(words, start + 1, wordCount);
    return start + 1 + wordCount;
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

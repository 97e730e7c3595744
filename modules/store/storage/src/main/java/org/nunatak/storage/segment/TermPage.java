package org.nunatak.storage.segment;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/**
 * Reads the stored terms of one block of SPO rows at a time. A page has the minted subjects and
 * literals of the block, each at the first row that has it, and so stores no ID.
 *
 * <pre>
 * page  = entry*
 * entry = row:1, (length &lt;&lt; 1 | is object):varint, encoded term
 * </pre>
 *
 * A rewind can leave dropped rows in a block, whose IDs the lexicon then gives to other terms.
 * Callers must therefore use only the terms of IDs that a live row of the same block has.
 */
public final class TermPage {
  /** A page that would be larger omits its longest terms. */
  static final int MAX_BYTES = 8 << 10;

  public static final int SUBJECT_COLUMN = 0;
  public static final int OBJECT_COLUMN = 2;

  /** Every node soon knows the first templates, which it fetches in one call. */
  private static final int COMMON_TEMPLATE_COUNT = 256;

  private @Nullable Segment segment;
  private @Nullable TermSection section;
  private int blockIndex;
  private byte[] data = {};

  // The current entry.
  private int row;
  private int column;
  private int termStart;
  private int termEnd;

  /** Returns the minted ID whose term is stored for a subject or an object, or 0 if none is. */
  public static long getStoredId(long id, boolean isSubject) {
    if (!isSubject) {
      return TermIds.isMinted(id) && TermIds.isLiteral(id) ? id : TermIds.UNBOUND;
    }
    if (TermIds.isTemplated(id) && IriTemplates.getTemplateIndex(id) >= COMMON_TEMPLATE_COUNT) {
      return IriTemplates.getTemplateId(id);
    }
    return TermIds.isMinted(id) && !TermIds.isLiteral(id) ? id : TermIds.UNBOUND;
  }

  /** Moves before the first entry of the page of a block. */
  public void load(Segment newSegment, int newBlockIndex) {
    if (newSegment != segment || newBlockIndex != blockIndex) {
      segment = newSegment;
      blockIndex = newBlockIndex;
      section = newSegment.getTermSection();
      data = section == null ? new byte[0] : section.copyPage(newBlockIndex);
    }
    termEnd = 0;
  }

  /** Moves to the next entry, or returns false at the end. */
  public boolean advance() {
    if (termEnd == data.length) {
      return false;
    }
    row = data[termEnd] & 0xff;
    termStart = termEnd + 2;
    int header = data[termEnd + 1];
    if (header < 0) {
      header = (header & 0x7f) | (data[termStart++] & 0xff) << 7;
    }
    column = (header & 1) == 0 ? SUBJECT_COLUMN : OBJECT_COLUMN;
    termEnd = termStart + (header >>> 1);
    return true;
  }

  public int getRow() {
    return row;
  }

  /** Returns the key column that the entry belongs to. */
  public int getColumn() {
    return column;
  }

  /** Adds the term of the entry to {@code target}. */
  public void decodeTerm(TermBatchBuilder target) {
    requireNonNull(section)
        .compressor
        .decodeTerm(data, termStart, termEnd, column == OBJECT_COLUMN, target);
  }

  /**
   * Adds the term of the subject or object of {@code blockRow} to {@code target}, and returns
   * whether the page has it. {@code block} holds the rows of the page.
   */
  public boolean copyTerm(Block block, int blockRow, boolean isSubject, TermBatchBuilder target) {
    int expectedColumn = isSubject ? SUBJECT_COLUMN : OBJECT_COLUMN;
    for (termEnd = 0; advance() && row <= blockRow; ) {
      if (row == blockRow && column == expectedColumn) {
        decodeTerm(target);
        return true;
      }
    }
    long id = getStoredId(block.readValue(expectedColumn, blockRow), isSubject);
    for (termEnd = 0; advance() && row < blockRow; ) {
      if (column == expectedColumn && getStoredId(block.readValue(column, row), isSubject) == id) {
        decodeTerm(target);
        return true;
      }
    }
    return false;
  }

  static int getEntryBytes(int termLength) {
    return termLength == 0 ? 0 : termLength + (termLength < 64 ? 2 : 3);
  }

  static void writeEntry(
      int row, boolean isSubject, byte[] source, int start, int length, ByteBuffer page) {
    int header = length << 1 | (isSubject ? 0 : 1);
    page.put((byte) row);
    if (length >= 64) {
      page.put((byte) (header | 0x80));
      header >>>= 7;
    }
    page.put((byte) header).put(source, start, length);
  }
}

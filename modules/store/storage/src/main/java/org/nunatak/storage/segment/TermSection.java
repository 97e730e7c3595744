package org.nunatak.storage.segment;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.TermCompressor;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.CorruptDataException;

/**
 * The terms of the rows of an SPO segment, as one {@link TermPage} per block. The lexicon has them
 * too, so a damaged part just reads as empty. Thread-safe.
 *
 * <pre>
 * section = (page, checksum:4)*, page end:4 per block, padding, symbol tables, trailer
 * trailer = offset of the page ends:4, offset of the tables:4, checksum of tables and offsets:4
 * </pre>
 *
 * Offsets count from the start of the section. A page's checksum includes those of its block and of
 * the tables, so that it is valid for no other rows. The padding keeps the filter lines aligned.
 */
final class TermSection {
  private static final int TRAILER_BYTES = 3 * Integer.BYTES;
  private static final byte[] EMPTY_PAGE = {};

  final TermCompressor compressor;
  private final Segment segment;
  private final int startOffset;
  private final int pageEndsOffset;
  private final byte[] tables;
  private final int tablesChecksum;

  private TermSection(Segment segment, int startOffset, int endOffset) {
    this.segment = segment;
    this.startOffset = startOffset;
    int tablesOffset = startOffset + readInt(endOffset - 2 * Integer.BYTES);
    ByteBuffer tail = segment.copyVerifiedBytes(tablesOffset, endOffset);
    if (tail.limit() < TRAILER_BYTES) {
      throw new CorruptDataException("the term section has no trailer");
    }
    tables = new byte[tail.limit() - TRAILER_BYTES];
    pageEndsOffset = startOffset + tail.get(tables).getInt();
    tablesChecksum = Checksums.computeChecksum(tables, 0, tables.length);
    compressor = TermCompressor.fromBytes(tables);
  }

  /** Returns null if the section between the offsets is empty or damaged. */
  static @Nullable TermSection open(Segment segment, int startOffset, int endOffset) {
    try {
      return startOffset == endOffset ? null : new TermSection(segment, startOffset, endOffset);
    } catch (CorruptDataException | InternalError _) {
      return null;
    }
  }

  /** Returns a section with a page for each block of {@code rows}. */
  static byte[] encodeSection(Segment rows, byte[] tables, List<byte[]> pages) {
    int pageEndsOffset = pages.stream().mapToInt(page -> page.length + Integer.BYTES).sum();
    int byteCount = pageEndsOffset + pages.size() * Integer.BYTES + tables.length + TRAILER_BYTES;
    byte[] bytes = new byte[byteCount + (-byteCount & (CheckedLines.LINE_BYTES - 1))];
    ByteBuffer section = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int tablesChecksum = Checksums.computeChecksum(tables, 0, tables.length);
    for (int block = 0; block < pages.size(); block++) {
      byte[] page = pages.get(block);
      section.put(page).putInt(computePageChecksum(page, rows, block, tablesChecksum));
      section.putInt(pageEndsOffset + block * Integer.BYTES, section.position());
    }
    int tablesOffset = bytes.length - TRAILER_BYTES - tables.length;
    section.position(tablesOffset).put(tables).putInt(pageEndsOffset).putInt(tablesOffset);
    section.putInt(
        Checksums.computeChecksum(bytes, tablesOffset, section.position() - tablesOffset));
    return bytes;
  }

  byte[] getTables() {
    return tables;
  }

  /** Returns a verified copy of the page of {@code block}, which is empty if it is damaged. */
  byte[] copyPage(int block) {
    try {
      int entryOffset = pageEndsOffset + block * Integer.BYTES;
      int start = block == 0 ? 0 : readInt(entryOffset - Integer.BYTES);
      int length = readInt(entryOffset) - start - Integer.BYTES;
      if (start < 0 || length <= 0 || length > TermPage.MAX_BYTES) {
        return EMPTY_PAGE;
      }
      byte[] page = segment.copyBytes(startOffset + start, startOffset + start + length);
      return readInt(startOffset + start + length)
              == computePageChecksum(page, segment, block, tablesChecksum)
          ? page
          : EMPTY_PAGE;
    } catch (CorruptDataException | InternalError _) {
      return EMPTY_PAGE;
    }
  }

  private static int computePageChecksum(byte[] page, Segment rows, int block, int tablesChecksum) {
    return Checksums.computeChecksum(page, 0, page.length)
        ^ rows.getBlockChecksum(block)
        ^ tablesChecksum;
  }

  private int readInt(int offset) {
    return ByteBuffer.wrap(segment.copyBytes(offset, offset + Integer.BYTES))
        .order(ByteOrder.LITTLE_ENDIAN)
        .getInt();
  }
}

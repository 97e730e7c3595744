package org.nunatak.storage;

import org.nunatak.runtime.FileFormat;

/**
 * The layout of a segment: sorted versions in blocks of {@value #BLOCK_ROW_COUNT} rows. Numbers
 * after the header are little-endian and unaligned.
 *
 * <pre>
 * segment = header, block*, prefix*, offset*, end offset, entry*, final entry, filter word*, footer
 * block   = (maximum timestamp &lt;&lt; 1 | has retraction):8, descriptor:4 * 5, column * 5
 * column  = base:8 * n (last base first), packed codes; see {@link PackedColumn}
 * prefix  = columns 0 and 1 of a block's first key:16
 * offset  = the start of a block:4
 * entry   = columns 2 and 3 of the block's first key:16, block checksum:4,
 *           distinct prefixes of one column:4 and of two columns:4 in the preceding blocks
 * footer  = last key:32, minimum, maximum and collected timestamp:24, row count:4,
 *           retraction count:4, shadowed row count:4, filter word count:4, checksum:4
 * </pre>
 *
 * <p>The footer's checksum covers everything after the blocks. Checksums are CRC-32C.
 */
final class SegmentFormat {
  static final FileFormat FORMAT = new FileFormat("statement-segment", 2);

  static final int BLOCK_SHIFT = 8;
  static final int BLOCK_ROW_COUNT = 1 << BLOCK_SHIFT;
  static final int BLOCK_MASK = BLOCK_ROW_COUNT - 1;
  static final int BLOCK_DESCRIPTORS = Long.BYTES;
  static final int BLOCK_HEADER_BYTES = BLOCK_DESCRIPTORS + Rows.WIDTH * Integer.BYTES;

  static final int PREFIX_BYTES = 16;
  static final int ENTRY_BYTES = 28;
  static final int ENTRY_CHECKSUM = 16;
  static final int ENTRY_PREFIX_COUNTS = 20;
  static final int FOOTER_BYTES = 76;

  private SegmentFormat() {}

  static int getBlockCount(int rowCount) {
    return (rowCount + BLOCK_MASK) >>> BLOCK_SHIFT;
  }
}

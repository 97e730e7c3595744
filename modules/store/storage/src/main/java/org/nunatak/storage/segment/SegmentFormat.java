package org.nunatak.storage.segment;

import org.nunatak.runtime.FileFormat;
import org.nunatak.storage.row.Rows;

/**
 * The layout of a segment: sorted versions in blocks of {@value #BLOCK_ROW_COUNT} rows. Numbers
 * after the header are little-endian and unaligned.
 *
 * <pre>
 * segment  = header, block*, terms, index, filter line*, footer
 * block    = (maximum timestamp &lt;&lt; 1 | has retraction):8, descriptor:4 * 5, column * 5
 * column   = base:8 * n (last base first), packed codes; see {@link PackedColumn} and {@link GroupedColumn}
 * terms    = empty, or in version 3 a {@link TermSection}
 * index    = prefix*, location*, final location, entry*, final entry, padding, checksum:4
 * prefix   = columns 0 and 1 of a block's first key:16
 * location = the start of a block:4, its checksum xor its number:4
 * entry    = columns 2 and 3 of the block's first key:16,
 *            distinct prefixes of one column:4 and of two columns:4 in the preceding blocks
 * footer   = first key:32, last key:32, minimum, maximum and collected timestamp:24, row count:4,
 *            retraction count:4, shadowed row count:4, filter line count:4, index offset:4,
 *            checksum:4
 * </pre>
 *
 * <p>The padding aligns the lines of the {@link org.nunatak.runtime.BloomFilter}. Checksums are
 * CRC-32C.
 */
public final class SegmentFormat {
  static final FileFormat FORMAT = new FileFormat("statement-segment", 3, 2);

  /** The version whose columns are all plain. It is faster to encode, so messages use it too. */
  static final FileFormat PLAIN_FORMAT = new FileFormat(FORMAT.name(), 2);

  /** The first cluster version that may store {@link #FORMAT}. */
  public static final int COMPACT_CLUSTER_VERSION = 6;

  public static final int BLOCK_SHIFT = 8;
  public static final int BLOCK_ROW_COUNT = 1 << BLOCK_SHIFT;
  public static final int BLOCK_MASK = BLOCK_ROW_COUNT - 1;
  static final int BLOCK_DESCRIPTORS = Long.BYTES;
  static final int BLOCK_HEADER_BYTES = BLOCK_DESCRIPTORS + Rows.WIDTH * Integer.BYTES;
  static final int MAX_BLOCK_BYTES =
      BLOCK_HEADER_BYTES + Rows.WIDTH * (BLOCK_ROW_COUNT + 2) * Long.BYTES;

  static final int PREFIX_BYTES = 16;
  static final int LOCATION_BYTES = 8;
  static final int ENTRY_BYTES = 24;
  static final int ENTRY_PREFIX_COUNTS = 16;
  static final int FOOTER_BYTES = 112;

  private SegmentFormat() {}

  public static int getBlockCount(int rowCount) {
    return (rowCount + BLOCK_MASK) >>> BLOCK_SHIFT;
  }
}

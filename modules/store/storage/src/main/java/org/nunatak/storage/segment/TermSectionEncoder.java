package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_SHIFT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.TermCompressor;
import org.nunatak.runtime.Checksums;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.Rows;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Adds a {@link TermSection} to an encoded SPO segment. */
public final class TermSectionEncoder {
  /** Bounds the memory of a segment, which is encoded and sent as one array. */
  public static final int MAX_SECTION_BYTES = 8 << 20;

  /** The expected size of the terms of one request: enough to amortize a call to every replica. */
  public static final int REQUEST_BYTES = 1 << 20;

  private static final int MIN_REQUEST_BLOCK_COUNT = 32;
  private static final int FIRST_REQUEST_BLOCK_COUNT = 128;
  private static final int MAX_REQUEST_BLOCK_COUNT = 512;

  /**
   * A longer literal is omitted if it recurs in the segment. Its copies would take much space, and
   * so frequent a term is usually in the cache of the query's node.
   */
  private static final int MAX_REPEATED_TERM_BYTES = 16;

  private final Segment segment;
  private final TermProvider provider;
  private final int maxPageBytes;

  /** The literals of earlier requests that are too long to repeat. */
  private final LongSet longLiteralIds = new LongOpenHashSet();

  private final List<byte[]> pages = new ArrayList<>();
  private @Nullable TermCompressor compressor;

  // The distinct IDs of the current request, and the last block that has an entry for each.
  private final LongArrayList ids = new LongArrayList();
  private final Long2IntOpenHashMap indexesById = new Long2IntOpenHashMap();
  private final IntArrayList lastBlocks = new IntArrayList();

  private final BitSet objectIndexes = new BitSet();
  private final BitSet repeatedLiterals = new BitSet();

  /** For each entry: the index of its ID, its row (8 bits), and whether it is the subject. */
  private final IntArrayList entries = new IntArrayList();

  private TermSectionEncoder(Segment segment, TermProvider provider, int maxPageBytes) {
    this.maxPageBytes = maxPageBytes;
    this.segment = segment;
    this.provider = provider;
    indexesById.defaultReturnValue(-1);
  }

  /** Returns {@code encoded} with the terms of its rows, or unchanged if its version has none. */
  public static byte[] addTerms(byte[] encoded, TermProvider provider) {
    return addTerms(encoded, provider, MAX_SECTION_BYTES);
  }

  /** Like the other form, but omits the longest terms to stay near {@code byteLimit}. */
  public static byte[] addTerms(byte[] encoded, TermProvider provider, int byteLimit) {
    if (provider.equals(TermProvider.NONE)) {
      return encoded;
    }
    Segment segment = new Segment(MemorySegment.ofArray(encoded), "new segment");
    if (!segment.isCompact() || segment.getRowCount() == 0) {
      return encoded;
    }
    int blockCount = SegmentFormat.getBlockCount(segment.getRowCount());
    TermSectionEncoder encoder =
        new TermSectionEncoder(
            segment, provider, Math.min(TermPage.MAX_BYTES, byteLimit / blockCount));
    for (int block = 0, count = FIRST_REQUEST_BLOCK_COUNT; block < blockCount; ) {
      int termBytes = encoder.encodePages(block, Math.min(blockCount, block + count));
      block += count;
      count =
          Math.clamp(
              (long) count * REQUEST_BYTES / (termBytes + 1L),
              MIN_REQUEST_BLOCK_COUNT,
              MAX_REQUEST_BLOCK_COUNT);
    }
    return encoder.compressor == null
        ? encoded
        : insertSection(encoded, segment, encoder.compressor.toBytes(), encoder.pages);
  }

  /** Returns {@code encoded}, a copy of blocks of {@code source}, with their pages. */
  static byte[] copyTerms(byte[] encoded, Segment source, int firstBlock, int blockLimit) {
    TermSection section = source.getTermSection();
    return section == null
        ? encoded
        : insertSection(
            encoded,
            new Segment(MemorySegment.ofArray(encoded), "copied blocks"),
            section.getTables(),
            IntStream.range(firstBlock, blockLimit).mapToObj(section::copyPage).toList());
  }

  private static byte[] insertSection(
      byte[] encoded, Segment segment, byte[] tables, List<byte[]> pages) {
    return replaceSection(encoded, segment, TermSection.encodeSection(segment, tables, pages));
  }

  /** Returns {@code encoded}, whose bytes {@code segment} reads, without its terms. */
  public static byte[] removeTerms(byte[] encoded, Segment segment) {
    return replaceSection(encoded, segment, new byte[0]);
  }

  private static byte[] replaceSection(byte[] encoded, Segment segment, byte[] section) {
    int termsOffset = segment.getTermsOffset();
    int indexOffset = segment.getIndexOffset();
    byte[] result = new byte[encoded.length + section.length - (indexOffset - termsOffset)];
    ByteBuffer output = ByteBuffer.wrap(result).order(ByteOrder.LITTLE_ENDIAN);
    output.put(encoded, 0, termsOffset).put(section);
    // The footer ends with the offset of the index and the checksum.
    output.put(encoded, indexOffset, encoded.length - indexOffset - 2 * Integer.BYTES);
    output.putInt(termsOffset + section.length);
    int footerOffset = result.length - SegmentFormat.FOOTER_BYTES;
    output.putInt(
        Checksums.computeChecksum(result, footerOffset, output.position() - footerOffset));
    return result;
  }

  /** Returns the uncompressed size of the terms that it has requested. */
  private int encodePages(int firstBlock, int blockLimit) {
    int[] entryOffsets = collectEntries(firstBlock, blockLimit);
    int rowLimit = blockLimit << BLOCK_SHIFT;
    KeyInterval keys =
        new KeyInterval(
            segment.getKey(firstBlock << BLOCK_SHIFT),
            segment.getKey(Math.min(rowLimit, segment.getRowCount()) - 1).getSuccessor());
    TermBatch terms = ids.isEmpty() ? TermBatch.EMPTY : provider.findTerms(ids.toLongArray(), keys);
    int termBytes = terms.getByteCount();
    if (termBytes > 0) {
      compressor = compressor == null ? TermCompressor.train(terms) : compressor;
      terms = compressor.encodeTerms(terms, objectIndexes::get);
    }
    for (int block = 0; block < blockLimit - firstBlock; block++) {
      pages.add(encodePage(terms, entryOffsets[block], entryOffsets[block + 1]));
    }
    for (int index = objectIndexes.nextSetBit(0);
        index >= 0;
        index = objectIndexes.nextSetBit(index + 1)) {
      if (terms.getLength(index) > MAX_REPEATED_TERM_BYTES) {
        longLiteralIds.add(ids.getLong(index));
      }
    }
    return termBytes;
  }

  /** Fills {@link #ids} and {@link #entries}, and returns the offsets of the blocks' entries. */
  private int[] collectEntries(int firstBlock, int blockLimit) {
    ids.clear();
    indexesById.clear();
    lastBlocks.clear();
    objectIndexes.clear();
    repeatedLiterals.clear();
    entries.clear();
    int[] entryOffsets = new int[blockLimit - firstBlock + 1];
    long[] subjects = new long[BLOCK_ROW_COUNT];
    long[] objects = new long[BLOCK_ROW_COUNT];
    Block block = new Block();
    for (int index = firstBlock; index < blockLimit; index++) {
      int rowCount = Math.min(BLOCK_ROW_COUNT, segment.getRowCount() - (index << BLOCK_SHIFT));
      block.load(segment, index);
      block.decodeColumn(TermPage.SUBJECT_COLUMN, 0, rowCount, subjects, 0);
      block.decodeColumn(TermPage.OBJECT_COLUMN, 0, rowCount, objects, 0);
      boolean hasRetraction = block.hasRetraction();
      for (int row = 0; row < rowCount; row++) {
        if (row == 0 || subjects[row] != subjects[row - 1]) {
          addEntry(subjects[row], true, index, row);
        }
        if (!hasRetraction || !Rows.isRetraction(block.readValue(Rows.VERSION_COLUMN, row))) {
          addEntry(objects[row], false, index, row);
        }
      }
      entryOffsets[index - firstBlock + 1] = entries.size();
    }
    return entryOffsets;
  }

  private void addEntry(long rowId, boolean isSubject, int block, int row) {
    long id = TermPage.getStoredId(rowId, isSubject);
    if (id == TermIds.UNBOUND || (!isSubject && longLiteralIds.contains(id))) {
      return;
    }
    int idIndex = indexesById.putIfAbsent(id, ids.size());
    if (idIndex < 0) {
      idIndex = ids.size();
      ids.add(id);
      lastBlocks.add(block);
      objectIndexes.set(idIndex, !isSubject);
    } else if (lastBlocks.set(idIndex, block) == block) {
      return;
    } else if (!isSubject) {
      repeatedLiterals.set(idIndex);
    }
    entries.add((idIndex << BLOCK_SHIFT | row) << 1 | (isSubject ? 1 : 0));
  }

  private byte[] encodePage(TermBatch terms, int firstEntry, int entryLimit) {
    int[] entrySizes = new int[entryLimit - firstEntry];
    Arrays.setAll(
        entrySizes,
        i -> {
          int idIndex = getIdIndex(entries.getInt(firstEntry + i));
          int length = terms.getLength(idIndex);
          return length > MAX_REPEATED_TERM_BYTES && repeatedLiterals.get(idIndex)
              ? 0
              : TermPage.getEntryBytes(length);
        });
    int maxEntrySize = findMaxEntrySize(entrySizes);
    byte[] bytes = new byte[Math.min(Arrays.stream(entrySizes).sum(), maxPageBytes)];
    ByteBuffer page = ByteBuffer.wrap(bytes);
    for (int i = 0; i < entrySizes.length; i++) {
      int entry = entries.getInt(firstEntry + i);
      int idIndex = getIdIndex(entry);
      if (entrySizes[i] > 0 && entrySizes[i] <= Math.min(maxEntrySize, page.remaining())) {
        TermPage.writeEntry(
            entry >>> 1 & SegmentFormat.BLOCK_MASK,
            (entry & 1) != 0,
            terms.data(),
            terms.getStart(idIndex),
            terms.getLength(idIndex),
            page);
      }
    }
    return page.hasRemaining() ? Arrays.copyOf(bytes, page.position()) : bytes;
  }

  /** Returns the size of the largest entry that fits a page together with all smaller ones. */
  private int findMaxEntrySize(int[] entrySizes) {
    if (Arrays.stream(entrySizes).sum() <= maxPageBytes) {
      return maxPageBytes;
    }
    int[] sortedSizes = Arrays.stream(entrySizes).sorted().toArray();
    int count = 0;
    for (int total = sortedSizes[0]; total <= maxPageBytes; ) {
      total += sortedSizes[++count];
    }
    return count == 0 ? 0 : sortedSizes[count - 1];
  }

  private static int getIdIndex(int entry) {
    return entry >>> (BLOCK_SHIFT + 1);
  }
}

package org.nunatak.lexicon;

import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.MappedFile;

/**
 * An immutable, memory-mapped file with a {@link SegmentRun} for each of several shards.
 *
 * <pre>
 * header     FileFormat header
 * runs       see SegmentRun
 * checksums  the CRC-32C of each 4 KiB page up to here
 * metadata   offset of the checksums, symbol tables, run count, run layouts
 * trailer    length and CRC-32C of the metadata
 * </pre>
 *
 * Opening reads only the metadata. A page is verified when it is first read.
 */
final class LexiconSegment implements AutoCloseable {
  static final FileFormat FORMAT = new FileFormat("lexicon segment", 2);
  static final int PAGE_BITS = 12;
  static final int PAGE_SIZE = 1 << PAGE_BITS;
  static final int TRAILER_SIZE = 2 * Integer.BYTES;

  private static final ValueLayout.OfInt CHECKSUM =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final long number;
  private final MappedFile file;
  private final long checksumsOffset;
  private final SymbolTables symbolTables;
  private final List<SegmentRun> runs = new ArrayList<>();

  /** One bit per page. Updates race, but a lost bit only repeats a verification. */
  private final long[] verifiedPages;

  private LexiconSegment(long number, MappedFile file) {
    this.number = number;
    this.file = file;
    ByteBuffer metadata = readMetadata();
    checksumsOffset = metadata.getLong();
    symbolTables = SymbolTables.read(metadata);
    verifiedPages = new long[(int) (checksumsOffset / PAGE_SIZE / Long.SIZE) + 1];
    for (int runCount = metadata.getInt(); runCount > 0; runCount--) {
      runs.add(new SegmentRun(this, file.getMemory(), SegmentRun.Layout.read(metadata)));
    }
  }

  static LexiconSegment open(Disk directory, long number) {
    if (!directory.exists(getFileName(number))) {
      throw new CorruptDataException(
          "lexicon segment %s is missing".formatted(getFileName(number)));
    }
    MappedFile file = directory.mapFile(getFileName(number));
    try {
      return new LexiconSegment(number, file);
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  static String getFileName(long number) {
    return number + ".terms";
  }

  private ByteBuffer readMetadata() {
    String name = getFileName(number);
    FORMAT.checkHeader(copyBytes(0, FileFormat.HEADER_BYTES), name);
    long trailerOffset = getByteCount() - TRAILER_SIZE;
    ByteBuffer trailer = ByteBuffer.wrap(copyBytes(trailerOffset, TRAILER_SIZE));
    int length = trailer.getInt();
    byte[] metadata = copyBytes(trailerOffset - length, length);
    Checksums.verifyChecksum(
        trailer.getInt(),
        Checksums.computeChecksum(metadata, 0, length),
        name,
        trailerOffset - length);
    return ByteBuffer.wrap(metadata);
  }

  private byte[] copyBytes(long offset, int length) {
    if (offset < 0 || length <= 0 || offset + length > getByteCount()) {
      throw new CorruptDataException(
          "%s has %d bytes, expected %d at offset %d"
              .formatted(getFileName(number), getByteCount(), length, offset));
    }
    return file.getMemory().asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE);
  }

  long getNumber() {
    return number;
  }

  long getByteCount() {
    return file.getMemory().byteSize();
  }

  SymbolTables getSymbolTables() {
    return symbolTables;
  }

  /** Returns the runs in shard and index order, including those of dropped shards. */
  List<SegmentRun> getRuns() {
    return runs;
  }

  void verifyBytes(long offset, int byteCount) {
    for (long page = offset >>> PAGE_BITS; page << PAGE_BITS < offset + byteCount; page++) {
      verifyPageAt(page << PAGE_BITS);
    }
  }

  void verifyPageAt(long offset) {
    long page = offset >>> PAGE_BITS;
    if ((verifiedPages[(int) (page >>> 6)] & 1L << page) == 0) {
      verifyPage(page);
    }
  }

  private void verifyPage(long page) {
    long offset = page << PAGE_BITS;
    byte[] bytes = copyBytes(offset, (int) Math.min(PAGE_SIZE, checksumsOffset - offset));
    Checksums.verifyChecksum(
        file.getMemory().get(CHECKSUM, checksumsOffset + page * Integer.BYTES),
        Checksums.computeChecksum(bytes, 0, bytes.length),
        getFileName(number),
        offset);
    verifiedPages[(int) (page >>> 6)] |= 1L << page;
  }

  @Override
  public void close() {
    file.close();
  }
}

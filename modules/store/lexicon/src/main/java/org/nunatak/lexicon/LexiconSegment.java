package org.nunatak.lexicon;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.MappedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable, memory-mapped file with a {@link SegmentRun} for each of several shards.
 *
 * <pre>
 * header     FileFormat header
 * runs       see SegmentRun
 * metadata   symbol tables, run count, run layouts, the PrefixHashSums of each run
 * trailer    length and CRC-32C of the metadata
 * </pre>
 *
 * Opening reads only the metadata. Everything else is verified on every read.
 */
final class LexiconSegment implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LexiconSegment.class);
  private static final String SUFFIX = ".terms";
  static final FileFormat FORMAT = new FileFormat("lexicon segment", 4, 3);

  /** The first cluster version that may store {@link Namespaces}. */
  static final int NAMESPACE_CLUSTER_VERSION = 6;

  /** Has no {@link Namespaces}. */
  private static final FileFormat THIRD_FORMAT = new FileFormat(FORMAT.name(), 3);

  /** Has no {@link PrefixHashSums}. */
  private static final FileFormat SECOND_FORMAT = new FileFormat(FORMAT.name(), 2);

  static final int TRAILER_SIZE = 2 * Integer.BYTES;

  private final long number;
  private final String name;
  private final MappedFile file;
  private final SymbolTables symbolTables;
  private final boolean hasHashSums;
  private final List<SegmentRun> runs = new ArrayList<>();

  private final Set<SegmentRun> damagedRuns = ConcurrentHashMap.newKeySet();
  private long cachedByteCount;

  private LexiconSegment(long number, MappedFile file) {
    this.number = number;
    name = getFileName(number);
    this.file = file;
    byte[] header = copyBytes(0, FileFormat.HEADER_BYTES);
    hasHashSums = !Arrays.equals(header, SECOND_FORMAT.createHeader());
    if (hasHashSums) {
      FORMAT.checkHeader(header, name);
    }
    ByteBuffer metadata = readMetadata();
    symbolTables = SymbolTables.read(metadata);
    List<SegmentRun.Layout> layouts = new ArrayList<>();
    for (int runCount = metadata.getInt(); runCount > 0; runCount--) {
      layouts.add(SegmentRun.Layout.read(metadata));
    }
    for (SegmentRun.Layout layout : layouts) {
      PrefixHashSums hashSums =
          hasHashSums ? PrefixHashSums.read(metadata, layout.termCount()) : new PrefixHashSums();
      runs.add(new SegmentRun(this, layout, hashSums));
    }
  }

  static LexiconSegment open(Disk directory, long number) {
    if (!directory.exists(getFileName(number))) {
      throw new CorruptDataException(
          "lexicon segment %s is missing".formatted(getFileName(number)),
          new NoSuchFileException(getFileName(number)));
    }
    MappedFile file = directory.mapFileForRandomAccess(getFileName(number));
    try {

      return new LexiconSegment(number, file);
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    } catch (InternalError failure) {
      file.close();
      throw new CorruptDataException("cannot read a page of " + getFileName(number), failure);
    }
  }

  /** Returns the header of the oldest version that can hold {@code tables}. */
  static byte[] createHeader(SymbolTables tables) {
    return (tables.resources().hasNamespaces() ? FORMAT : THIRD_FORMAT).createHeader();
  }

  /** Returns the metadata and the trailer. */
  static byte[] encodeFooter(
      SymbolTables tables, List<SegmentRun.Layout> layouts, LongList prefixHashSums) {
    int metadataLength =
        tables.getSerializedSize()
            + Integer.BYTES
            + layouts.size() * SegmentRun.Layout.SERIALIZED_SIZE
            + prefixHashSums.size() * Long.BYTES;
    ByteBuffer footer = ByteBuffer.allocate(metadataLength + LexiconSegment.TRAILER_SIZE);

    tables.write(footer);
    footer.putInt(layouts.size());
    layouts.forEach(layout -> layout.write(footer));
    prefixHashSums.forEach(footer::putLong);
    footer
        .putInt(metadataLength)
        .putInt(Checksums.computeChecksum(footer.array(), 0, metadataLength));
    return footer.array();
  }

  static String getFileName(long number) {
    return number + SUFFIX;
  }

  /** Returns the number in {@code fileName}, or -1 if that is not the name of a segment. */
  static long parseNumber(String fileName) {
    return fileName.endsWith(SUFFIX)
        ? Objects.requireNonNullElse(
            Longs.tryParse(fileName.substring(0, fileName.length() - SUFFIX.length())), -1L)
        : -1;
  }

  long getNumber() {
    return number;
  }

  String getName() {
    return name;
  }

  MappedFile getFile() {
    return file;
  }

  long getByteCount() {
    return file.getMemory().byteSize();
  }

  SymbolTables getSymbolTables() {
    return symbolTables;
  }

  /** Returns whether a {@link SegmentExtract} may be made of the runs. */
  boolean isExtractable() {
    return hasHashSums && damagedRuns.isEmpty();
  }

  /** Returns the runs in shard and index order, including those of dropped shards. */
  List<SegmentRun> getRuns() {
    return runs;
  }

  /**
   * Copies the filters to the heap if they take at most {@code byteLimit} bytes. There they are
   * never evicted, and cost no miss of the address translation cache. Precedes the publication of
   * the runs.
   */
  void cacheFilters(long byteLimit) {
    long wordCount = runs.stream().mapToLong(SegmentRun::getFilterWordCount).sum();
    if (wordCount * Long.BYTES <= byteLimit) {
      long[] words = new long[Math.toIntExact(wordCount)];
      int offset = 0;
      for (SegmentRun run : runs) {
        run.cacheFilter(words, offset);
        offset += run.getFilterWordCount();
      }
      cachedByteCount = wordCount * Long.BYTES;
    }
  }

  /** Thread-safe. */
  void reportDamage(SegmentRun run, Throwable failure) {
    if (damagedRuns.add(run)) {
      LOGGER.error(
          "shard {} of lexicon segment {} is damaged: {}",
          run.getShard(),
          name,
          failure.getMessage());
    }
  }

  /** Reports damage of the whole file. Thread-safe. */
  void reportDamage(Throwable failure) {
    if (damagedRuns.addAll(runs)) {
      LOGGER.error("lexicon segment {} is damaged: {}", name, failure.getMessage());
    }
  }

  /** Returns the damaged runs, in no order. Thread-safe. */
  Set<SegmentRun> getDamagedRuns() {
    return damagedRuns;
  }

  long getCachedByteCount() {
    return cachedByteCount;
  }

  /** Appends unverified bytes of the file to {@code target}. */
  void copyBytes(long offset, int byteCount, ByteSink target) {
    checkRange(offset, byteCount);
    target.reserve(byteCount);
    MemorySegment.copy(
        file.getMemory(), ValueLayout.JAVA_BYTE, offset, target.bytes, target.length, byteCount);
    target.length += byteCount;
  }

  /** Throws a {@link CorruptDataException} unless the range is non-empty and within the file. */
  void checkRange(long offset, int byteCount) {
    if (offset < 0 || byteCount <= 0 || offset + byteCount > getByteCount()) {
      throw new CorruptDataException(
          "%s has %d bytes, expected %d at offset %d"
              .formatted(name, getByteCount(), byteCount, offset));
    }
  }

  @Override
  public void close() {
    file.close();
  }

  private ByteBuffer readMetadata() {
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

  /** Returns unverified bytes of the file. */
  byte[] copyBytes(long offset, int byteCount) {
    checkRange(offset, byteCount);
    return file.getMemory().asSlice(offset, byteCount).toArray(ValueLayout.JAVA_BYTE);
  }
}

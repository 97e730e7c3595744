package org.nunatak.query.text;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.UnsupportedFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The full segments of a {@link TextIndex}, as a sequence of mapped files. They are never fsynced:
 * the sequence ends before a file that is absent, damaged or not the successor of the previous one.
 * Not thread-safe.
 *
 * <pre>
 * payload  int32 length of the lists, padding to file offset 64, the lists, a Description
 * </pre>
 */
final class SegmentFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);

  /** The version also covers {@link FoldedText} and the layout of {@link TextSegment}. */
  private static final FileFormat FORMAT = new FileFormat("text-segment", 1);

  private static final Codec<Description> CODEC = Codecs.of(Description.class);

  /** Aligns the checksummed lines of the lists with cache lines. */
  private static final int LISTS_FILE_OFFSET = 64;

  private static final int LISTS_PAYLOAD_OFFSET = LISTS_FILE_OFFSET - FileFormat.HEADER_BYTES;

  /**
   * The fields of a {@link TextSegment}, and the terms that the index covers with it.
   *
   * @param javaVersion determines the Unicode tables that folded the text
   */
  record Description(
      int javaVersion,
      long previousFingerprint,
      ShardPrefixes prefixes,
      int bucketBits,
      int termCount,
      int textByteCount,
      int[] sliceStarts,
      long[] sliceKeys) {}

  private record OpenFile(Arena arena, TextSegment segment, ShardPrefixes prefixes) {}

  private final Path directory;
  private final List<OpenFile> files = new ArrayList<>();
  private long byteCount;

  SegmentFiles(Path directory) {
    this.directory = directory;
  }

  List<TextSegment> listSegments() {
    return files.stream().map(OpenFile::segment).toList();
  }

  int getFileCount() {
    return files.size();
  }

  ShardPrefixes getPrefixes() {
    return files.isEmpty() ? ShardPrefixes.EMPTY : files.getLast().prefixes;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Opens the valid files of an earlier process, and deletes the others. */
  void openStoredFiles() throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    try {
      while (Files.exists(getPath(files.size()))) {
        openNextFile();
      }
    } catch (IOException | CorruptDataException | UnsupportedFormatException failure) {
      LOGGER.info(
          "rebuilding the text index from segment {}: {}", files.size(), failure.toString());
    }
    Set<Path> openPaths =
        IntStream.range(0, files.size()).mapToObj(this::getPath).collect(Collectors.toSet());
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path unusedPath : paths.filter(path -> !openPaths.contains(path)).toList()) {
        Files.delete(unusedPath);
      }
    }
  }

  private void openNextFile() throws IOException {
    Path path = getPath(files.size());
    byte[] payload = FORMAT.decodeFile(Files.readAllBytes(path), path.toString());
    int listBytes = ByteBuffer.wrap(payload).getInt();
    Description description =
        CODEC.decode(Arrays.copyOfRange(payload, LISTS_PAYLOAD_OFFSET + listBytes, payload.length));
    if (description.previousFingerprint != getPrefixes().computeFingerprint()) {
      throw new CorruptDataException(path + " does not continue the previous segment");
    }
    if (description.javaVersion != Runtime.version().feature()) {
      throw new UnsupportedFormatException(
          "%s has the Unicode tables of Java %d".formatted(path, description.javaVersion));
    }
    mapNextFile(description, listBytes);
  }

  /** Stores {@code segment}, which extends the covered terms to {@code prefixes}. */
  void appendSegment(TextSegment segment, ShardPrefixes prefixes) throws IOException {
    Description description =
        new Description(
            Runtime.version().feature(),
            getPrefixes().computeFingerprint(),
            prefixes,
            segment.bucketBits(),
            segment.termCount(),
            segment.textByteCount(),
            segment.sliceStarts(),
            segment.sliceKeys());
    byte[] encodedDescription = CODEC.encode(description);
    ByteBuffer lists = segment.bytes().getMemory().asByteBuffer();
    int listBytes = lists.remaining();
    ByteBuffer payload =
        ByteBuffer.allocate(LISTS_PAYLOAD_OFFSET + listBytes + encodedDescription.length);
    payload.putInt(listBytes).position(LISTS_PAYLOAD_OFFSET).put(lists).put(encodedDescription);

    Files.createDirectories(directory);
    Files.write(getPath(files.size()), FORMAT.encodeFile(payload.array()).array());
    mapNextFile(description, listBytes);
  }

  @SuppressWarnings("MustBeClosedChecker") // closeLastFile closes the arena.
  private void mapNextFile(Description description, int listBytes) throws IOException {
    try (FileChannel file = FileChannel.open(getPath(files.size()))) {
      Arena arena = Arena.ofShared();
      MemorySegment lists =
          file.map(FileChannel.MapMode.READ_ONLY, LISTS_FILE_OFFSET, listBytes, arena);
      TextSegment segment =
          new TextSegment(
              new CheckedBytes(lists),
              description.bucketBits,
              description.termCount,
              description.textByteCount,
              description.sliceStarts,
              description.sliceKeys);
      files.add(new OpenFile(arena, segment, description.prefixes));
      byteCount += listBytes;
    }
  }

  /** Unmaps the last segment. A search that still reads it throws an IllegalStateException. */
  void closeLastFile() {
    OpenFile file = files.removeLast();
    byteCount -= file.segment.bytes().getMemory().byteSize();
    file.arena.close();
  }

  void deleteLastFile() throws IOException {
    closeLastFile();
    Files.deleteIfExists(getPath(files.size()));
  }

  /** Returns the terms that all segments but the last one cover. */
  ShardPrefixes getPreviousPrefixes() {
    return files.size() < 2 ? ShardPrefixes.EMPTY : files.get(files.size() - 2).prefixes;
  }

  private Path getPath(int fileIndex) {
    return directory.resolve("segment-" + fileIndex);
  }
}

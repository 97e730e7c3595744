package org.nunatak.query.text;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NRTCachingDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.Version;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.UnsupportedFormatException;

/**
 * The open Lucene index in one directory. Small segments stay on the heap until a commit, and
 * merges run on the calling thread. Not thread-safe.
 */
final class IndexFiles implements Closeable {
  /** The version also covers {@link FoldedText} and {@link Tokens}. */
  private static final FileFormat FORMAT = new FileFormat("text-index", 3);

  private static final Codec<Description> CODEC = Codecs.of(Description.class);
  private static final String DESCRIPTION_KEY = "description";

  /** Segments over half this size, such as those of the largest batches, are not merged. */
  private static final int MAX_SEGMENT_MEGABYTES = 48;

  private static final int MAX_CACHED_SEGMENT_MEGABYTES = 2;
  private static final int CACHE_MEGABYTES = 4;

  /**
   * Lucene logs advice on optional JVM modules past SLF4J. The field retains the logger's level.
   */
  private static final Logger LUCENE_LOGGER = Logger.getLogger("org.apache.lucene");

  static {
    LUCENE_LOGGER.setLevel(Level.SEVERE);
  }

  /**
   * The user data of a commit.
   *
   * @param javaVersion determines the Unicode tables that folded the text
   */
  record Description(int javaVersion, ShardPrefixes prefixes, byte[] frequentWords) {}

  /** Lucene gives an added segment no size, so the superclass alone would cache a large one. */
  private static final class CachingDirectory extends NRTCachingDirectory {
    private long addedSegmentBytes;

    CachingDirectory(Directory files) {
      super(files, MAX_CACHED_SEGMENT_MEGABYTES, CACHE_MEGABYTES);
    }

    @Override
    protected boolean doCacheWrite(String name, IOContext context) {
      return addedSegmentBytes <= (MAX_CACHED_SEGMENT_MEGABYTES << 20)
          && super.doCacheWrite(name, context);
    }
  }

  private final CachingDirectory directory;
  private final IndexWriter writer;
  private final Runnable stepListener;
  private final FrequentWords frequentWords;
  private ShardPrefixes committedPrefixes;

  private IndexFiles(
      CachingDirectory directory,
      IndexWriter writer,
      Description description,
      Runnable stepListener) {
    this.stepListener = stepListener;
    this.directory = directory;
    this.writer = writer;
    committedPrefixes = description.prefixes;
    frequentWords =
        new FrequentWords(
            new FrequentWords.Snapshot(
                description.frequentWords, description.frequentWords.length));
  }

  /** Opens the last commit in {@code path}, or an empty index if there is none. */
  static IndexFiles openFiles(Path path, Runnable stepListener) throws IOException {
    CachingDirectory directory =
        new CachingDirectory(
            new CheckedDirectory(new MMapDirectory(path, NoLockFactory.INSTANCE), stepListener));
    Description description = readDescription(directory, path);
    IndexWriterConfig configuration =
        new IndexWriterConfig()
            .setIndexSort(InvertedSegment.DOCUMENT_ORDER)
            .setMergePolicy(
                new TieredMergePolicy()
                    .setMaxMergedSegmentMB(MAX_SEGMENT_MEGABYTES)
                    .setFloorSegmentMB(0.25))
            .setMergeScheduler(new SerialMergeScheduler())
            .setMaxFullFlushMergeWaitMillis(0)
            .setCommitOnClose(false);
    return new IndexFiles(
        directory, new IndexWriter(directory, configuration), description, stepListener);
  }

  private static Description readDescription(Directory directory, Path path) throws IOException {
    int javaVersion = Runtime.version().feature();
    if (!DirectoryReader.indexExists(directory)) {
      return new Description(javaVersion, ShardPrefixes.EMPTY, new byte[0]);
    }
    String text =
        SegmentInfos.readLatestCommit(directory).getUserData().getOrDefault(DESCRIPTION_KEY, "");
    Description description =
        CODEC.decode(FORMAT.decodeFile(Base64.getDecoder().decode(text), path.toString()));
    if (description.javaVersion != javaVersion) {
      throw new UnsupportedFormatException(
          "%s has the Unicode tables of Java %d".formatted(path, description.javaVersion));
    }
    return description;
  }

  IndexWriter getWriter() {
    return writer;
  }

  /** Writes {@code segment}, and runs the merges that are then due. */
  void addSegment(InvertedSegment segment) throws IOException {
    directory.addedSegmentBytes = segment.estimateFileBytes();
    writer.addIndexes(segment);
  }

  /** Returns a value that is equal on nodes that can use each other's segments. */
  static String describeFormat() {
    return "%s, Java %d, Lucene %s".formatted(FORMAT, Runtime.version().feature(), Version.LATEST);
  }

  /** Encodes {@code segment} as an index of its own. */
  List<SharedSegment.Piece> encodeSegment(InvertedSegment segment) throws IOException {
    try (Directory files = new ByteBuffersDirectory()) {
      IndexWriterConfig configuration =
          new IndexWriterConfig()
              .setIndexSort(InvertedSegment.DOCUMENT_ORDER)
              .setMergeScheduler(new SerialMergeScheduler());
      try (IndexWriter encoder =
          new IndexWriter(new CheckedDirectory(files, stepListener), configuration)) {
        encoder.addIndexes(segment);
      }
      return SharedSegment.readPieces(files);
    }
  }

  /** Copies the files of {@code segment}, and runs the merges that are then due. */
  void addSegment(SharedSegment segment) throws IOException {
    byte[] words = segment.description().frequentWords();
    frequentWords.addWords(new FrequentWords.Snapshot(words, words.length));
    directory.addedSegmentBytes = segment.getByteCount();
    try (Directory files = new CheckedDirectory(segment.createDirectory(), stepListener)) {
      writer.addIndexes(files);
    }
  }

  FrequentWords getFrequentWords() {
    return frequentWords;
  }

  ShardPrefixes getCommittedPrefixes() {
    return committedPrefixes;
  }

  /** Makes the documents durable, which must be those of {@code prefixes}. */
  void commitDocuments(ShardPrefixes prefixes) throws IOException {
    Description description =
        new Description(
            Runtime.version().feature(), prefixes, frequentWords.getSnapshot().copyList());
    String text =
        Base64.getEncoder().encodeToString(FORMAT.encodeFile(CODEC.encode(description)).array());
    writer.setLiveCommitData(Map.of(DESCRIPTION_KEY, text).entrySet());
    writer.commit();
    committedPrefixes = prefixes;
  }

  /** Includes the files that only the last commit or a running search still needs. */
  long measureFileBytes() throws IOException {
    long byteCount = 0;
    for (String name : directory.listAll()) {
      try {
        byteCount += directory.fileLength(name);
      } catch (NoSuchFileException _) {
        // The last search that needed the file has just ended.
      }
    }
    return byteCount;
  }

  long getHeapBytes() {
    return directory.ramBytesUsed() + frequentWords.getHeapBytes();
  }

  /** Discards the changes since the last commit. Open readers stay valid. */
  @Override
  public void close() throws IOException {
    IOUtils.close(writer, directory);
  }
}

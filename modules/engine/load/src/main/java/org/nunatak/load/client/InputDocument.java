package org.nunatak.load.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.Decompression;
import org.nunatak.load.parse.ForeignFormats;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.runtime.FilePaths;
import org.nunatak.runtime.StoreException;

/** A file or pipe to load, which can be read more than once. Used by one thread at a time. */
final class InputDocument implements AutoCloseable {
  private final String name;
  private final LoadOptions options;
  private final @Nullable Path path;
  private final @Nullable BasicFileAttributes attributes;
  private final @Nullable InputSpool spool;
  private final @Nullable StoredInput stored;
  private final AtomicLong readByteCount = new AtomicLong();
  private @Nullable RdfSource source;

  private InputDocument(
      String name,
      LoadOptions options,
      @Nullable Path path,
      @Nullable BasicFileAttributes attributes,
      @Nullable InputSpool spool,
      @Nullable StoredInput stored) {
    this.stored = stored;
    this.name = name;
    this.options = options;
    this.path = path;
    this.attributes = attributes;
    this.spool = spool;
  }

  static InputDocument ofPath(
      Path path, UnaryOperator<InputStream> pipeWrapper, LoadOptions options) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return attributes.isRegularFile()
        ? new InputDocument(path.toString(), options, path, attributes, null, null)
        : ofStream(path.toString(), pipeWrapper.apply(new FileInputStream(path.toFile())), options);
  }

  static InputDocument ofStream(String name, InputStream input, LoadOptions options) {
    return new InputDocument(
        name, options, null, null, new InputSpool(input, options.spoolDirectory()), null);
  }

  static InputDocument ofStored(StoredInput stored, LoadOptions options) {
    return new InputDocument(stored.getName(), options, null, null, null, stored);
  }

  String getName() {
    return name;
  }

  /** Returns the size before decompression, or -1 for a pipe. */
  long getByteCount() {
    return stored != null ? stored.getByteCount() : attributes == null ? -1 : attributes.size();
  }

  long getReadByteCount() {
    return readByteCount.get();
  }

  /** Returns the description that {@link #openStream} has determined. */
  RdfSource getSource() {
    return requireNonNull(source);
  }

  /** Returns whether {@link #openStream} can be called again. */
  boolean isRepeatable() {
    return spool == null || spool.hasCopy();
  }

  /** Throws unless {@link #isRepeatable}. */
  void checkRepeatable() throws IOException {
    if (!isRepeatable()) {
      throw requireNonNull(spool).createMissingCopyError();
    }
  }

  /** Opens the decompressed contents. */
  InputStream openStream() throws IOException {
    readByteCount.set(0);
    InputStream rawInput = new CountingStream(openRawStream());
    try {
      BufferedInputStream input =
          stored == null
              ? Decompression.decompress(rawInput, name)
              : Decompression.decompressOnNode(rawInput, name);
      if (source == null) {
        String baseIri = options.baseIri() != null ? options.baseIri() : findUrl();
        source =
            RdfSource.of(
                    name,
                    options.format() != null ? options.format() : detectFormat(input),
                    baseIri,
                    options.graphIri())
                .addContexts(options.contexts());
      }
      return ForeignFormats.checkStart(input, source);
    } catch (IOException | RuntimeException failure) {
      rawInput.close();
      throw failure;
    }
  }

  private @Nullable String findUrl() throws IOException {
    return stored != null
        ? stored.getUrl()
        : path == null ? null : FilePaths.normalizePath(path).toUri().toString();
  }

  /** Throws unless the stream, which has ended, was the file as it was at the start of the load. */
  void checkFullyRead() throws IOException {
    // Some file systems give the size 0 to files whose contents they generate.
    if (getByteCount() > 0 && readByteCount.get() != getByteCount()) {
      throw new IOException(
          "the file changed during the load: read %d bytes, expected %d"
              .formatted(readByteCount.get(), getByteCount()));
    }
    checkFileUnchanged();
  }

  /** Throws if the file that was read has changed since the start of the load. */
  void checkFileUnchanged() throws IOException {
    if (stored != null) {
      stored.checkUnchanged();
    }
    if (path == null || attributes == null) {
      return;
    }
    try {
      BasicFileAttributes current = Files.readAttributes(path, BasicFileAttributes.class);
      // A rename or a deletion does not affect the open file.
      if (Objects.equals(current.fileKey(), attributes.fileKey())) {
        checkUnchanged(attributes, current);
      }
    } catch (NoSuchFileException _) {
      // Likewise.
    }
  }

  private static void checkUnchanged(BasicFileAttributes listed, BasicFileAttributes current)
      throws IOException {
    if (current.size() != listed.size()
        || !current.lastModifiedTime().equals(listed.lastModifiedTime())) {
      throw new IOException("the file changed during the load");
    }
  }

  StoreException createReadError(IOException failure) {
    String reason =
        switch (Throwables.getRootCause(failure)) {
          case NoSuchFileException _ -> "no such file or directory";
          case AccessDeniedException _ -> "permission denied";
          case Throwable cause -> cause.getMessage();
        };
    return new StoreException(
        StoreException.Code.INVALID_INPUT, "cannot read %s: %s".formatted(name, reason));
  }

  private InputStream openRawStream() throws IOException {
    if (stored != null) {
      stored.checkUnchanged();
      return stored.openStream();
    }
    if (path == null || attributes == null) {
      return requireNonNull(spool).openStream();
    }
    checkUnchanged(attributes, Files.readAttributes(path, BasicFileAttributes.class));
    // A File would lose the bytes of a name that is invalid in the locale's encoding.
    return Files.newInputStream(path);
  }

  private RdfFormat detectFormat(BufferedInputStream input) throws IOException {
    return FormatDetection.detectFormat(
        name, new String(Decompression.peekBytes(input), StandardCharsets.UTF_8));
  }

  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }

  private final class CountingStream extends ProxyInputStream {
    CountingStream(InputStream input) {
      super(input);
    }

    @Override
    protected void afterRead(int count) {
      readByteCount.addAndGet(Math.max(0, count));
    }

    @Override
    public long skip(long count) throws IOException {
      return IOUtils.skip(this, count);
    }
  }
}

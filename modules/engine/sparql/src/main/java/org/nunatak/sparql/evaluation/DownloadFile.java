package org.nunatak.sparql.evaluation;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.StoreException;

/** A temporary file whose checksum is on the heap. It is written once, and then read. */
public final class DownloadFile implements AutoCloseable {
  /** Reads a document. */
  public interface ContentReader {
    void readContent(InputStream content) throws IOException;
  }

  /** A download stops while this much disk space remains, which commits need. */
  private static final long RESERVED_DISK_BYTES = 256 << 20;

  private final Path path;
  private final LongSupplier usableDiskBytes;
  private boolean isTruncated;
  private final CheckedOutputStream output;

  public DownloadFile(Path path) throws IOException {
    this(path, () -> FileDisk.readUsableBytes(path));
  }

  DownloadFile(Path path, LongSupplier usableDiskBytes) throws IOException {
    this.usableDiskBytes = usableDiskBytes;
    this.path = path;
    output = new CheckedOutputStream(Files.newOutputStream(path), new CRC32C());
  }

  /** Without disk space, drops these and all later bytes, and {@link #readContent} fails. */
  public synchronized void appendBytes(byte[] bytes) {
    isTruncated |= usableDiskBytes.getAsLong() - bytes.length < RESERVED_DISK_BYTES;
    if (isTruncated) {
      return;
    }
    try {
      output.write(bytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Runs {@code reader}, and afterwards throws if it has been given damaged bytes. */
  public synchronized void readContent(ContentReader reader) throws IOException {
    if (isTruncated) {
      // LOAD SILENT ignores the failures of the document, but not those of this node.
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the download would leave this node less than %d bytes of free disk space"
              .formatted(RESERVED_DISK_BYTES));
    }
    try (InputStream file = Files.newInputStream(path)) {
      CheckedInputStream content =
          new CheckedInputStream(file, new CRC32C()) {
            @Override
            public void close() {}
          };
      try {
        reader.readContent(content);
      } catch (StoreException failure) {
        // Damage must not pass for a syntax error, which LOAD SILENT ignores.
        verifyChecksum(content);
        throw failure;
      }
      verifyChecksum(content);
    }
  }

  private void verifyChecksum(CheckedInputStream content) throws IOException {
    content.transferTo(OutputStream.nullOutputStream());
    if (content.getChecksum().getValue() != output.getChecksum().getValue()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "checksum mismatch in %s; the disk of this node is faulty".formatted(path.getFileName()));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
    Files.deleteIfExists(path);
  }
}

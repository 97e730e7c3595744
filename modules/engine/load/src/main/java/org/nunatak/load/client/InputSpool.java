package org.nunatak.load.client;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.common.annotations.VisibleForTesting;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.FileDisk;

/**
 * Lets a pipe be read again, from a compressed copy in an unlinked temporary file. The load needs
 * the copy only if a node fails, so it continues without one when the disk is nearly full.
 */
final class InputSpool implements AutoCloseable {
  private static final int COMPRESSION_LEVEL = -1;
  private static final long RESERVED_DISK_BYTES = 4L << 30;
  private static final long SPACE_CHECK_INTERVAL_BYTES = 64 << 20;

  private final InputStream input;
  private final @Nullable Path directory;
  private @Nullable RandomAccessFile file;
  private @Nullable OutputStream copy;
  private String reasonForNoCopy = "spooling is off";
  private long uncheckedByteCount;
  private boolean wasOpened;

  InputSpool(InputStream input, @Nullable Path directory) {
    this.input = input;
    this.directory = directory;
  }

  /** Returns the input from its start. An earlier result must not be used afterwards. */
  synchronized InputStream openStream() throws IOException {
    if (!wasOpened) {
      wasOpened = true;
      createCopy();
      return new CopyingStream();
    }
    if (copy != null) {
      new CopyingStream().transferTo(OutputStream.nullOutputStream());
    }
    if (copy != null) {
      copy.close();
      copy = null;
    }
    if (file == null) {
      throw createMissingCopyError();
    }
    // The decoder detects every other truncation, but takes an empty file for an empty input.
    if (file.length() == 0) {
      throw new IOException("the copy of the input in %s is truncated".formatted(directory));
    }
    file.seek(0);
    return new ZstdInputStreamNoFinalizer(
        new FilterInputStream(new FileInputStream(file.getFD())) {
          @Override
          public void close() {}
        });
  }

  synchronized IOException createMissingCopyError() {
    return new IOException(
        "a node failed or the cluster restarted, and the input cannot be sent again, because "
            + reasonForNoCopy);
  }

  synchronized boolean hasCopy() {
    return file != null;
  }

  @VisibleForTesting
  synchronized @Nullable RandomAccessFile getFile() {
    return file;
  }

  private void createCopy() throws IOException {
    if (directory != null) {
      Path path = Files.createTempFile(directory, "nunatak-load-", ".zst");
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
      // Streams on the descriptor are not interruptible, and closing one would close the file.
      copy =
          new ZstdOutputStreamNoFinalizer(
                  new FileOutputStream(file.getFD()) {
                    @Override
                    public void close() {}
                  },
                  COMPRESSION_LEVEL)
              .setChecksum(true);
    }
  }

  private synchronized void copyBytes(byte[] bytes, int offset, int length) throws IOException {
    if (copy == null || directory == null) {
      return;
    }
    try {
      copy.write(bytes, offset, length);
      uncheckedByteCount += length;
      if (uncheckedByteCount > SPACE_CHECK_INTERVAL_BYTES) {
        uncheckedByteCount = 0;
        if (FileDisk.readUsableBytes(directory) < RESERVED_DISK_BYTES) {
          throw new IOException("less than %d bytes were free".formatted(RESERVED_DISK_BYTES));
        }
      }
    } catch (IOException failure) {
      reasonForNoCopy = "spooling to %s stopped: %s".formatted(directory, failure.getMessage());
      close();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    copy = null;
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private final class CopyingStream extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : bytes[0] & 0xff;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int count = input.read(bytes, offset, length);
      if (count > 0) {
        copyBytes(bytes, offset, count);
      }
      return count;
    }
  }
}

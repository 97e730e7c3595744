package org.nunatak.admin.backup;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.UUID;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.StoreException;

/**
 * The files of one export task. Each ends at the first line end after {@link #FILE_TEXT_BYTES},
 * however the text is split into writes.
 */
final class ExportFiles extends OutputStream {
  static final String EXTENSION = ".nq.gz";

  /** The same on all nodes, because two attempts at a task must cut equal files. */
  private static final int FILE_TEXT_BYTES = 32 << 20;

  /** The offset of the comment in a gzip file without other optional fields. */
  private static final int GZIP_HEADER_BYTES = 10;

  /** A variant of {@link ObjectStore#createObject}. */
  interface ObjectCreator {
    boolean createObject(String name, byte[] contents);
  }

  private final ObjectStore store;
  private final int taskNumber;
  private final ObjectCreator creator;
  private final ByteArrayOutputStream contents = new ByteArrayOutputStream();
  private @Nullable OutputStream compressor;
  private int textByteCount;
  private int fileCount;
  private long byteCount;

  ExportFiles(ObjectStore store, int taskNumber, ObjectCreator creator) {
    this.creator = creator;
    this.store = store;
    this.taskNumber = taskNumber;
  }

  static String formatName(int taskNumber, int fileNumber) {
    return String.format(Locale.ROOT, "%05d-%05d%s", taskNumber, fileNumber, EXTENSION);
  }

  static StoreException createForeignFileError(ObjectStore store, String name) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "%s in %s is not a file of this export; export to a new location".formatted(name, store));
  }

  long getByteCount() {
    return byteCount;
  }

  int getFileCount() {
    return fileCount;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int start = offset, end = offset + length; start < end; ) {
      int lineEnd = start + Math.max(0, FILE_TEXT_BYTES - textByteCount);
      while (lineEnd < end && bytes[lineEnd] != '\n') {
        lineEnd++;
      }
      int count = Math.min(lineEnd + 1, end) - start;
      if (compressor == null) {
        compressor =
            new GZIPOutputStream(contents, 1 << 16) {
              {
                def.setLevel(Deflater.BEST_SPEED);
              }
            };
      }
      compressor.write(bytes, start, count);
      textByteCount += count;
      start += count;
      if (lineEnd < end) {
        close();
      }
    }
  }

  /** Stores the current file. */
  @Override
  public void close() throws IOException {
    if (compressor != null) {
      compressor.close();
      byteCount += storeFile(formatName(taskNumber, fileCount++), contents.toByteArray());
      contents.reset();
      compressor = null;
      textByteCount = 0;
    }
  }

  /** Returns the file's size. An existing file counts only if it has the same text. */
  private long storeFile(String name, byte[] file) {
    if (creator.createObject(name, file)) {
      return file.length;
    }
    byte[] storedFile = store.readObject(name);
    if (storedFile == null || !hasEqualText(file, storedFile)) {
      throw createForeignFileError(store, name);
    }
    return storedFile.length;
  }

  /** Returns a unique gzip file without text, whose comment starts with {@code markerName}. */
  static byte[] createPlaceholder(String markerName) {
    GzipParameters parameters = new GzipParameters();
    parameters.setComment(markerName + " " + UUID.randomUUID());
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try {
      new GzipCompressorOutputStream(file, parameters).close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return file.toByteArray();
  }

  /**
   * Returns whether {@code file} is a result of {@link #createPlaceholder} for {@code markerName}.
   */
  static boolean isPlaceholder(String markerName, byte[] file) {
    byte[] placeholder = createPlaceholder(markerName);
    int prefixLength = GZIP_HEADER_BYTES + markerName.length();
    return file.length == placeholder.length
        && Arrays.equals(file, 0, prefixLength, placeholder, 0, prefixLength);
  }

  /** Two nodes may compress one text differently. */
  private static boolean hasEqualText(byte[] file, byte[] storedFile) {
    try (InputStream text = new GZIPInputStream(new ByteArrayInputStream(file));
        InputStream storedText = new GZIPInputStream(new ByteArrayInputStream(storedFile))) {
      return IOUtils.contentEquals(text, storedText);
    } catch (IOException _) {
      return false;
    }
  }
}

package org.nunatak.server.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nunatak.runtime.DurableFiles;

/** Small UTF-8 files that users edit. */
public final class TextFiles {
  private TextFiles() {}

  /** Returns the text without a byte order mark. */
  public static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, expected a file");
    }
    return decodeText(Files.readAllBytes(file), file.toString());
  }

  /** Returns the text without a byte order mark; {@code sourceName} is for the error message. */
  public static String decodeText(byte[] bytes, String sourceName) throws IOException {
    try {
      return stripByteOrderMark(
          StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException e) {
      throw new IOException(sourceName + " is not valid UTF-8", e);
    }
  }

  public static String stripByteOrderMark(String text) {
    return text.startsWith("\ufeff") ? text.substring(1) : text;
  }

  /** Atomically and durably replaces {@code file} with one that only its owner can read. */
  public static void writePrivateText(Path file, String text) throws IOException {
    writePrivateText(file, text, StandardCharsets.UTF_8);
  }

  /** Like {@link #writePrivateText(Path, String)}, but encodes {@code text} in {@code charset}. */
  public static void writePrivateText(Path file, String text, Charset charset) throws IOException {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    DurableFiles.createDirectories(directory);
    Path temporaryFile = Files.createTempFile(directory, ".nunatak", ".tmp");
    Files.writeString(temporaryFile, text, charset);
    DurableFiles.replaceFile(temporaryFile, file);
  }

  /**
   * Deletes what interrupted writes left in {@code directory}. No write to it may be in progress.
   */
  public static void deleteTemporaryFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, ".nunatak[0-9]*.tmp")) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }
}

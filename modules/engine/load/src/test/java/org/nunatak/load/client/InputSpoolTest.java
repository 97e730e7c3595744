package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages the copy of a piped input before the input is read again. */
final class InputSpoolTest {
  private static final byte[] INPUT =
      IntStream.range(0, 50)
          .mapToObj(number -> "<urn:s%d> <urn:p> <urn:o> .\n".formatted(number))
          .collect(Collectors.joining())
          .getBytes(StandardCharsets.UTF_8);

  private InputSpool spool;
  private RandomAccessFile file;

  @BeforeEach
  void createCopy(@TempDir Path directory) throws IOException {
    spool = new InputSpool(new ByteArrayInputStream(INPUT), directory);
    assertThat(spool.openStream().readNBytes(100)).hasSize(100);
    assertThat(readCopy()).isEqualTo(INPUT);
    file = spool.getFile();
  }

  @AfterEach
  void closeSpool() throws IOException {
    spool.close();
  }

  @Test
  void everyTruncationFailsTheRead() throws IOException {
    for (long length = file.length() - 1; length >= 0; length--) {
      file.setLength(length);

      assertThatIOException().as("length %d", length).isThrownBy(this::readCopy);
    }
  }

  @Test
  void noFlippedBitChangesTheInput() throws IOException {
    for (long bit = 0; bit < file.length() * Byte.SIZE; bit++) {
      flipBit(bit);
      try {
        assertThat(readCopy()).as("bit %d", bit).isEqualTo(INPUT);
      } catch (IOException _) {
        // The damage is detected. Only a few bits of the frame header have no effect.
      }
      flipBit(bit);
    }
    assertThat(readCopy()).isEqualTo(INPUT);
  }

  private byte[] readCopy() throws IOException {
    try (InputStream stream = spool.openStream()) {
      return stream.readAllBytes();
    }
  }

  private void flipBit(long bit) throws IOException {
    file.seek(bit / Byte.SIZE);
    int value = file.read();
    file.seek(bit / Byte.SIZE);
    file.write(value ^ (1 << (bit % Byte.SIZE)));
  }
}

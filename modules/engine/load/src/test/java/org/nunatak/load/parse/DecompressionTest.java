package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.StoreException;

class DecompressionTest {
  private static final String TEXT = "<u:s> <u:p> <u:o> .\n".repeat(50);

  @ParameterizedTest
  @ValueSource(strings = {"a.nt.gz", "a.nt.bz2", "a.ttl.zst", "a.NQ.XZ"})
  void refusesAnEmptyFileWithTheExtensionOfACompression(String name) {
    assertThatThrownBy(() -> Decompression.decompress(new ByteArrayInputStream(new byte[0]), name))
        .hasMessageContainingAll(name, "truncated to 0 bytes");
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 1"})
  void refusesAVeryLongGzipHeader(boolean isFileName, int precedingMemberCount) throws IOException {
    GzipParameters header = new GzipParameters();
    if (isFileName) {
      header.setFileName("a".repeat(1 << 20));
    } else {
      header.setComment("a".repeat(1 << 20));
    }
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (int index = 0; index < precedingMemberCount; index++) {
      writeGzipMember(file, new GzipParameters(), TEXT);
    }
    writeGzipMember(file, header, TEXT);
    InputStream input = new ByteArrayInputStream(file.toByteArray());

    assertThatThrownBy(() -> Decompression.decompressGzip(input, "input").readAllBytes())
        .isInstanceOf(StoreException.class)
        .hasMessage("input is not valid gzip: over 262144 consecutive bytes have no content");
  }

  @Test
  void readsManyEmptyAndSmallGzipMembers() throws IOException {
    GzipParameters header = new GzipParameters();
    header.setFileName("a".repeat(100));
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (int index = 0; index < 6000; index++) {
      writeGzipMember(file, header, index < 1000 ? "" : "a");
    }

    assertThat(Decompression.decompress(new ByteArrayInputStream(file.toByteArray()), "input"))
        .hasContent("a".repeat(5000));
  }

  private static void writeGzipMember(OutputStream file, GzipParameters header, String text)
      throws IOException {
    try (OutputStream output = new GzipCompressorOutputStream(file, header)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "zstd", "xz"})
  void detectsEveryTruncationOfTheSecondStreamAndDamageToItsStart(String compression)
      throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (int stream = 0; stream < 2; stream++) {
      try (OutputStream output =
          new CompressorStreamFactory().createCompressorOutputStream(compression, file)) {
        output.write(TEXT.getBytes(StandardCharsets.UTF_8));
      }
    }
    byte[] bytes = file.toByteArray();
    assertThat(Decompression.decompress(new ByteArrayInputStream(bytes), "input").readAllBytes())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(TEXT + TEXT);
    for (int length = bytes.length / 2 + 1; length < bytes.length; length++) {
      ByteArrayInputStream truncated = new ByteArrayInputStream(bytes, 0, length);
      assertThatThrownBy(
              () -> Decompression.decompress(truncated, "input").readAllBytes(),
              "length %d",
              length)
          .hasMessageStartingWith("input is not valid ");
    }
    bytes[bytes.length / 2] ^= 1;
    assertThatThrownBy(
            () -> Decompression.decompress(new ByteArrayInputStream(bytes), "input").readAllBytes())
        .hasMessageStartingWith("input is not valid ");
  }
}

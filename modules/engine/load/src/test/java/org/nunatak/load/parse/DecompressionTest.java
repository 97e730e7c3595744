package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecompressionTest {
  private static final String TEXT = "<u:s> <u:p> <u:o> .\n".repeat(50);

  @ParameterizedTest
  @ValueSource(strings = {"a.nt.gz", "a.nt.bz2", "a.ttl.zst", "a.NQ.XZ"})
  void refusesAnEmptyFileWithTheExtensionOfACompression(String name) {
    assertThatThrownBy(() -> Decompression.decompress(new ByteArrayInputStream(new byte[0]), name))
        .hasMessageContainingAll(name, "truncated to 0 bytes");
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

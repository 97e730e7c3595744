package org.nunatak.sparql.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DownloadFileTest {
  @Test
  void leavesTheDiskSpaceThatCommitsNeed(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("download");
    try (DownloadFile file =
        new DownloadFile(path, () -> (256 << 20) + 1500 - path.toFile().length())) {
      file.appendBytes(new byte[1000]);
      file.appendBytes(new byte[1000]);
      file.appendBytes(new byte[1]);

      assertThat(path).hasSize(1000);
      assertThatThrownBy(() -> file.readContent(InputStream::close))
          .hasMessageContaining("free disk space");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"<a> <b> <x> .", "<a> <b>", ""})
  void damageFailsTheReadEvenIfTheParserStopsEarly(String damagedText, @TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("download");
    try (DownloadFile file = new DownloadFile(path)) {
      file.appendBytes("<a> <b> <c> .".getBytes(UTF_8));
      file.readContent(InputStream::close);
      Files.writeString(path, damagedText);
      assertThatThrownBy(() -> file.readContent(InputStream::close))
          .hasMessageContaining("checksum mismatch");
    }
  }
}

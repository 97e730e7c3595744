package org.nunatak.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A path in a settings file names the directory that its author means, or is refused. */
class SettingFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"\"/data\"", "'/data'", "\u201c/data\u201d", "~/data", "$HOME/data"})
  void refusesShellSyntax(String value) {
    assertThatThrownBy(() -> readSettings(directory, "\ndata-dir = " + value))
        .hasMessageContaining("line 2: ");
  }

  @Test
  void stripsUnicodeSpaces() throws IOException {
    assertThat(
            readSettings(
                directory,
                "data-dir\u00a0=\u00a0/data\u200b\u00a0# note\nallowed-hosts = a,\u00a0b"))
        .isEqualTo(Map.of("data-dir", "/data", "allowed-hosts", "a,b"));
  }

  @Test
  void resolvesALinkBeforeItsParent() throws IOException {
    Path target = Files.createDirectories(directory.resolve("opt/conf"));
    Path link = Files.createSymbolicLink(directory.resolve("etc"), target);

    assertThat(readSettings(link, "data-dir = ../data"))
        .containsEntry("data-dir", target.toRealPath().resolveSibling("data").toString());
  }

  private static Map<String, String> readSettings(Path parent, String text) throws IOException {
    return SettingValues.readFile(Files.writeString(parent.resolve("nunatak.conf"), text));
  }
}

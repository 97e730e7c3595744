package org.nunatak.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.server.http.Role;
import org.nunatak.server.security.RemoteHostPolicy;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class SettingsTest {
  @TempDir Path directory;

  @Test
  void defaultsAreLoopbackOnlyAndMatchTheClusterDefaults() throws IOException {
    ServerSettings settings = parseArguments("--data-dir=data");

    assertThat(NodeAddresses.resolveAddresses(settings).httpUrl())
        .isEqualTo("http://127.0.0.1:7070");
    assertThat(settings.shared.toClusterSettings(3L << 30)).isEqualTo(ClusterSettings.DEFAULTS);
    assertThat(settings.shared.allowedOrigins).isEmpty();
    assertThat(settings.shared.allowedRemoteHosts).isEmpty();
    assertThat(settings.shared.anonymousRole).isEqualTo(Role.NONE);
  }

  @Test
  void readsAFileAsEditorsSaveItAndLetsOptionsOverrideIt() throws IOException {
    Path file = directory.resolve("nunatak.conf");
    Files.writeString(
        file,
        "\ufeff# Node\r\n\r\n data-dir = données \r\nmemory=1.5G # budget\r\nzone = a\r\nallowed-hosts = a.example , b.example");

    ServerSettings settings = parseArguments("--config", file.toString(), "--zone", "b");

    assertThat(settings.getDataDirectory()).isEqualTo(directory.resolve("données"));
    assertThat(settings.shared.memoryBytes).isEqualTo(1536L << 20);
    assertThat(settings.shared.zone).isEqualTo("b");
    assertThat(settings.shared.allowedHosts).containsExactly("a.example", "b.example");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          memroy = 1g                  | line 2: unknown setting 'memroy'
          memory                       | line 2: expected 'name = value'
          data-dir = other             | line 2: data-dir is set twice
          memory = lots                | not a size
          memory = 100m                | at least 256m
          retention = -1s              | not a positive duration
          port = 65000                 | expected 1 to 64535
          host = 0.0.0.0               | refusing to listen on 0.0.0.0 without authentication
          host = ::                    | refusing to listen
          anonymous-role = admin       | expected none, restricted or read
          allowed-origins = *          | or * with credentials
          allowed-remote-hosts = http://a.example/ | expected HOST or HOST:PORT
          https-key = key.pem          | must be set together
          """)
  void rejectsInvalidSettings(String line, String expectedMessage) throws IOException {
    Path file = Files.writeString(directory.resolve("nunatak.conf"), "data-dir = data\n" + line);

    assertThatThrownBy(() -> parseArguments("--config", file.toString()))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          127.0.0.1:7000,localhost:7001 | 127.0.0.1:8000 127.0.0.1:8001
          127.0.0.1:8000,127.0.0.1:8001 | 127.0.0.1:8000 127.0.0.1:8001
          127.0.0.2:7001                | 127.0.0.2:7001 127.0.0.2:8001
          """)
  void joinsThroughHttpOrInternalPorts(String join, String expectedSeeds) throws IOException {
    NodeAddresses addresses =
        NodeAddresses.resolveAddresses(
            parseArguments("--data-dir=data", "--port=7001", "--join", join));

    assertThat(addresses.seeds())
        .extracting(seed -> seed.host() + ":" + seed.port())
        .containsExactly(expectedSeeds.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({
    "https://a.example/sparql,true",
    "http://A.EXAMPLE:80/,true",
    "http://b.example:8890/,true",
    "http://a.example:8080/,false",
    "http://b.example/,false",
    "http://a.example.other.example/,false",
    "http://a.example@other.example/,false",
    "ftp://a.example/,false",
    "file://a.example/data.ttl,false"
  })
  void allowsOnlyListedRemoteHosts(URI uri, boolean expected) {
    assertThat(RemoteHostPolicy.parseEntries(List.of("a.example", "b.example:8890")).isAllowed(uri))
        .isEqualTo(expected);
  }

  @Test
  void documentsEverySettingAsTheHelpTextDoes() throws IOException {
    String table =
        CommandSpec.forAnnotatedObject(new ServerSettings()).options().stream()
            .filter(option -> !option.longestName().equals("--config"))
            .map(option ->
                "| `%s` | %s | %s |\n"
                    .formatted(
                        option.longestName().substring(2),
                        option.defaultValue() == null ? "" : "`" + option.defaultValue() + "`",
                        option.description()[0]))
            .collect(Collectors.joining());
    Files.writeString(Path.of("target/settings-table.md"), table);

    assertThat(Files.readString(Path.of("../../../docs/configuration.md")))
        .as(
            "docs/configuration.md must contain modules/application/server/target/settings-table.md")
        .contains(table);
  }

  @Test
  void acceptsThePackagedConfiguration() throws IOException {
    assertThat(parseArguments("--config", "../../../packaging/nunatak.conf").joinAddresses)
        .hasSize(3);
  }

  @Test
  void anEmptyOptionClearsAStoredList() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("nunatak.conf"), "data-dir = data\nallowed-remote-hosts = a.example");

    ServerSettings settings = parseArguments("--config=" + file, "--allowed-remote-hosts", "");

    assertThat(settings.shared.allowedRemoteHosts).isEmpty();
    assertThat(SettingValues.formatFile(Map.of("allowed-remote-hosts", ""))).isEmpty();
  }

  @Test
  void clampsADurationOfACentury() throws IOException {
    assertThat(parseArguments("--data-dir=data", "--request-timeout=36500d").shared.requestTimeout)
        .hasMillis(1_000_000_000_000L);
  }

  private static ServerSettings parseArguments(String... arguments) throws IOException {
    return ServerSettings.parseValues(
        SettingValues.collectValues(
            new CommandLine(new ServerSettings())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(arguments)));
  }
}

package org.nunatak.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.ProgramVersion;

/**
 * Detects changes to the types of files and messages, including the variants that no upgrade
 * fixture contains. See docs/file-formats.md.
 */
class StoredLayoutTest {
  private static final Path RECORDED_FILE = Path.of("src/test/resources/stored-layouts.txt");
  private static final Path RELEASED_FILE = Path.of("src/test/resources/released-layouts.txt");
  private static final String VERSION_KEY = "cluster version";

  private static SortedMap<String, String> layouts;

  @BeforeAll
  static void describeProgram() throws IOException {
    layouts = EncodedLayouts.describeProgram();
    layouts.put(VERSION_KEY, Integer.toString(ProgramVersion.CURRENT.newestClusterVersion()));
  }

  @Test
  void typesAndMethodsHaveTheRecordedLayouts() throws IOException {
    List<String> lines =
        layouts.entrySet().stream().map(entry -> entry.getKey() + ": " + entry.getValue()).toList();
    if (System.getenv("UPDATE_LAYOUTS") != null) {
      Files.write(RECORDED_FILE, lines);
    }
    assertThat(RECORDED_FILE)
        .as("a file or message changed; run this test with UPDATE_LAYOUTS=1")
        .hasContent(String.join("\n", lines));
  }

  @Test
  void everyChangeSinceTheLastReleaseHasAVersion() throws IOException {
    Map<String, String> released =
        Splitter.on('\n')
            .omitEmptyStrings()
            .withKeyValueSeparator(": ")
            .split(Files.readString(RELEASED_FILE));
    assertThat(findUnversionedChanges(released, layouts))
        .as(
            "changes that need @Since and a new cluster version; for a rename, edit %s",
            RELEASED_FILE)
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5 | Item | tag 0001 of Message record [long id, @Since(5) int count] | true
          4 | Item | tag 0001 of Message record [long id, @Since(4) int count] | false
          5 | Item | tag 0001 of Message record [long id, int count] | false
          5 | Item | tag 0001 of Message record [String id] | false
          5 | Item | tag 0001 of Message record [] | false
          5 | Item | tag 0002 of Message record [long id] | false
          5 | Added | @Since(5) tag 0002 of Message record [] | true
          5 | Added | tag 0002 of Message record [] | false
          5 | Mode | enum [FIRST, @Since(5) SECOND] | true
          5 | Mode | enum [FIRST, SECOND] | false
          5 | method read | Mode -> Item | false
          5 | method write | Mode -> Item | true
          """)
  void classifiesChanges(String version, String name, String layout, boolean isCompatible) {
    Map<String, String> released =
        Map.of(
            VERSION_KEY,
            "4",
            "Message",
            "sealed",
            "Item",
            "tag 0001 of Message record [long id]",
            "Mode",
            "enum [FIRST]",
            "method read",
            "Mode -> Message");
    Map<String, String> changed = new HashMap<>(released);
    changed.putAll(Map.of(VERSION_KEY, version, name, layout));

    assertThat(findUnversionedChanges(released, changed))
        .isEqualTo(isCompatible ? List.of() : List.of(name));
  }

  private static List<String> findUnversionedChanges(
      Map<String, String> released, Map<String, String> current) {
    int releasedVersion = Integer.parseInt(requireNonNull(released.get(VERSION_KEY)));
    String annotation = "@Since(%d) ".formatted(releasedVersion + 1);
    List<String> names = new ArrayList<>();
    released.forEach((name, layout) -> {
      if (!name.equals(VERSION_KEY)
          && !isExtension(layout, current.getOrDefault(name, ""), annotation)) {
        names.add(name);
      }
    });
    current.forEach((name, layout) -> {
      if (!released.containsKey(name)
          && !layout.endsWith("sealed")
          && !layout.startsWith(annotation)
          && hasReleasedSupertype(layout, released, current)) {
        names.add(name);
      }
    });
    return names;
  }

  private static boolean isExtension(String released, String current, String annotation) {
    Splitter splitter = Splitter.onPattern(" \\[|, |]$").omitEmptyStrings();
    List<String> releasedParts = splitter.splitToList(released);
    List<String> parts = splitter.splitToList(current);
    return parts.stream().limit(releasedParts.size()).toList().equals(releasedParts)
        && parts.stream().skip(releasedParts.size()).allMatch(part -> part.startsWith(annotation));
  }

  private static boolean hasReleasedSupertype(
      String layout, Map<String, String> released, Map<String, String> current) {
    return current.entrySet().stream()
        .filter(supertype -> layout.contains("of " + supertype.getKey() + " "))
        .anyMatch(supertype ->
            released.containsKey(supertype.getKey())
                || hasReleasedSupertype(supertype.getValue(), released, current));
  }
}

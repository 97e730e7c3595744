package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.Tag;

/**
 * Detects changes to the types whose codecs are derived and whose values are stored in files,
 * including the variants that no upgrade fixture contains.
 */
class StoredLayoutTest {
  private static final String PACKAGE_PREFIX = "org.nunatak.";
  private static final List<String> STORED_TYPE_NAMES =
      List.of(
          "admin.BackupFrame",
          "admin.BackupManifest",
          "protocol.StoredPayload",
          "lexicon.SegmentSet$Manifest",
          "log.Entry",
          "log.LogFiles$StateFile",
          "node.NodeIdentity",
          "node.NodeIdentity$FirstVersion",
          "node.PeerFile$Contents",
          "node.RecoveryPlan",
          "node.SurvivorReport",
          "replica.SavedCheckpoint",
          "replica.SavedCheckpoint$FirstVersion",
          "replica.WalRecord",
          "storage.Manifest",
          "storage.staging.SealedLoad$CoveredContents");

  private final Map<String, String> layoutsByTypeName = new TreeMap<>();

  @Test
  void storedTypesHaveTheRecordedLayouts() throws Exception {
    for (String name : STORED_TYPE_NAMES) {
      addLayouts(Class.forName(PACKAGE_PREFIX + name));
    }
    List<String> lines =
        layoutsByTypeName.entrySet().stream()
            .map(entry -> entry.getKey() + ": " + entry.getValue())
            .map(line -> line.replace(PACKAGE_PREFIX, "").replaceAll("java\\.\\w+\\.", ""))
            .toList();
    Path recordedFile = Path.of("src/test/resources/stored-layouts.txt");
    if (System.getenv("UPDATE_LAYOUTS") != null) {
      Files.write(recordedFile, lines);
    }
    assertThat(recordedFile)
        .as("a stored type changed; see docs/file-formats.md")
        .hasContent(String.join("\n", lines));
  }

  private void addLayouts(Type type) {
    if (type instanceof ParameterizedType parameterized) {
      addLayouts(parameterized.getRawType());
      Stream.of(parameterized.getActualTypeArguments()).forEach(this::addLayouts);
    } else if (type instanceof Class<?> rawType) {
      if (rawType.isArray()) {
        addLayouts(rawType.getComponentType());
      } else if (rawType.getName().startsWith(PACKAGE_PREFIX)
          && layoutsByTypeName.putIfAbsent(
                  rawType.getName(), describeTag(rawType) + describeLayout(rawType))
              == null) {
        listNestedTypes(rawType).forEach(this::addLayouts);
      }
    }
  }

  private static Stream<? extends Type> listNestedTypes(Class<?> type) {
    if (type.isRecord()) {
      return Stream.of(type.getRecordComponents()).map(RecordComponent::getGenericType);
    }
    return type.isSealed() && !type.isEnum()
        ? Stream.of(type.getPermittedSubclasses())
        : Stream.empty();
  }

  private static String describeTag(Class<?> type) {
    return type.isAnnotationPresent(Tag.class) ? "@Tag(%04x) ".formatted(Codecs.getTag(type)) : "";
  }

  private static String describeSince(RecordComponent component) {
    Since since = component.getAnnotation(Since.class);
    return since == null ? "" : "@Since(%d) ".formatted(since.value());
  }

  private static String describeLayout(Class<?> type) {
    if (type.isEnum()) {
      return "enum "
          + Stream.of(type.getEnumConstants()).map(value -> ((Enum<?>) value).name()).toList();
    } else if (type.isRecord()) {
      return "record "
          + Stream.of(type.getRecordComponents())
              .map(component ->
                  describeSince(component)
                      + component.getGenericType().getTypeName()
                      + " "
                      + component.getName())
              .toList();
    } else if (type.isSealed()) {
      assertThat(type.getPermittedSubclasses())
          .as("the stored subtypes of %s need a @Tag", type.getName())
          .allMatch(subtype -> subtype.isInterface() || subtype.isAnnotationPresent(Tag.class));
      return "sealed";
    }
    return "declared codec";
  }
}

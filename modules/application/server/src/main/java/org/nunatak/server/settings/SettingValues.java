package org.nunatak.server.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.nunatak.runtime.FilePaths;
import org.nunatak.server.files.TextFiles;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/** Settings as text by name, as they come from configuration files and command lines. */
public final class SettingValues {
  private static final String CONFIG_OPTION = "--config";
  private static final CommandSpec SPECIFICATION =
      CommandSpec.forAnnotatedObject(new ServerSettings());

  /** Includes the no-break and zero-width spaces of text that was copied from a web page. */
  private static final CharMatcher SPACE =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\u200b\u2060\ufeff"));

  private static final CharMatcher QUOTE =
      CharMatcher.anyOf("\"'`\u2018\u2019\u201c\u201d\u201e\u00ab");

  private SettingValues() {}

  /** Returns the values of the {@code --config} file, overridden by those of the command line. */
  public static Map<String, String> collectValues(ParseResult parseResult) throws IOException {
    Path file = parseResult.matchedOptionValue(CONFIG_OPTION, null);
    Map<String, String> values = file == null ? new TreeMap<>() : readFile(file);
    for (OptionSpec option : parseResult.matchedOptions()) {
      if (isSetting(option.longestName())) {
        values.put(
            option.longestName().substring(2),
            resolveValue(option, String.join(",", option.originalStringValues()), Path.of("")));
      }
    }
    return values;
  }

  /** Reads lines of the form {@code name = value}. Paths are relative to the file. */
  public static Map<String, String> readFile(Path file) throws IOException {
    Map<String, String> values = new TreeMap<>();
    int lineNumber = 0;
    for (String line : TextFiles.readText(file).lines().toList()) {
      String position = file + ", line " + ++lineNumber;
      String assignment = SPACE.trimFrom(line.replaceFirst("(?U)(^|\\s)#.*", ""));
      if (assignment.isEmpty()) {
        continue;
      }
      String[] parts = assignment.split("=", 2);
      Arrays.setAll(parts, index -> SPACE.trimFrom(parts[index]));
      checkArgument(
          parts.length == 2 && !parts[1].isEmpty(), "%s: expected 'name = value'", position);
      checkArgument(isSetting("--" + parts[0]), "%s: unknown setting '%s'", position, parts[0]);
      OptionSpec option = SPECIFICATION.findOption("--" + parts[0]);
      List<String> items =
          option.isMultiValue()
              ? Splitter.on(',').trimResults(SPACE).splitToList(parts[1])
              : List.of(parts[1]);
      checkArgument(
          items.stream().noneMatch(item -> QUOTE.indexIn(item) == 0),
          "%s: the value of %s starts with a quotation mark; write it without quotes",
          position,
          parts[0]);
      checkArgument(
          option.type() != Path.class || !parts[1].matches("~(/.*)?|\\$[{A-Za-z_].*"),
          "%s: the path %s starts with a shell expansion; write it in full",
          position,
          parts[1]);
      String value = resolveValue(option, String.join(",", items), file.resolveSibling(""));
      checkArgument(values.put(parts[0], value) == null, "%s: %s is set twice", position, parts[0]);
    }
    return values;
  }

  public static String formatFile(Map<String, String> values) {
    return values.entrySet().stream()
        .filter(entry -> !isEmptyList(entry))
        .map(entry -> entry.getKey() + " = " + entry.getValue() + "\n")
        .collect(Collectors.joining());
  }

  public static List<String> toArguments(Map<String, String> values) {
    return values.entrySet().stream()
        .filter(entry -> !isEmptyList(entry))
        .map(entry -> "--" + entry.getKey() + "=" + entry.getValue())
        .toList();
  }

  /** An empty value of a list overrides a stored one, and leaves the setting at its default. */
  private static boolean isEmptyList(Map.Entry<String, String> setting) {
    OptionSpec option = SPECIFICATION.findOption("--" + setting.getKey());
    return setting.getValue().isEmpty() && option != null && option.isMultiValue();
  }

  private static boolean isSetting(String optionName) {
    return !optionName.equals(CONFIG_OPTION) && SPECIFICATION.optionsMap().containsKey(optionName);
  }

  private static String resolveValue(OptionSpec option, String value, Path baseDirectory)
      throws IOException {
    return option.type() == Path.class
        ? FilePaths.normalizePath(baseDirectory.resolve(value)).toString()
        : value;
  }
}

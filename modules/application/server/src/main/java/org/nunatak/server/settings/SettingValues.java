package org.nunatak.server.settings;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.nunatak.server.files.TextFiles;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/** Settings as text by name, as they come from configuration files and command lines. */
public final class SettingValues {
  private static final String CONFIG_OPTION = "--config";
  private static final CommandSpec SPECIFICATION =
      CommandSpec.forAnnotatedObject(new ServerSettings());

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
      String assignment = line.replaceFirst("(^|\\s)#.*", "").strip();
      if (assignment.isEmpty()) {
        continue;
      }
      String[] parts = assignment.split("\\s*=\\s*", 2);
      checkArgument(
          parts.length == 2 && !parts[1].isEmpty(), "%s: expected 'name = value'", position);
      checkArgument(isSetting("--" + parts[0]), "%s: unknown setting '%s'", position, parts[0]);
      String value =
          resolveValue(
              SPECIFICATION.findOption("--" + parts[0]), parts[1], file.resolveSibling(""));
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

  private static String resolveValue(OptionSpec option, String value, Path baseDirectory) {
    return option.type() == Path.class
        ? baseDirectory.resolve(value).toAbsolutePath().normalize().toString()
        : value;
  }
}

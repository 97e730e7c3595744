package org.nunatak.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.settings.ServerSettings;
import org.nunatak.server.settings.SettingValues;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Lets the launcher script start a node with the JVM options that its settings need. */
@Command(hidden = true, description = "Prints the JVM options for the given options of server.")
final class JvmOptionsCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec specification;

  @SuppressWarnings("unused") // Declares the options, whose values come from the parse result.
  @Mixin
  private ServerSettings declaredOptions = new ServerSettings();

  @Override
  public Integer call() throws IOException {
    ServerSettings settings =
        ServerSettings.parseValues(
            SettingValues.collectValues(
                requireNonNull(specification).commandLine().getParseResult()));
    System.out.println(String.join(" ", JvmOptions.listOptions(settings.shared, 1)));
    return 0;
  }
}

package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.UnsupportedFormatException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code nunatak} program. */
@Command(
    name = "nunatak",
    description = "A scale-out RDF store.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    // Terms, patterns and messages are formatted with %d, whose digits follow the default locale.
    Locale.setDefault(Locale.ROOT);
    System.exit(CommandOutcome.runCommand(() -> runCommand(arguments)));
  }

  private static int runCommand(String[] arguments) {
    Optional<String> encodingError = ArgumentEncoding.findError(arguments);
    if (encodingError.isPresent()) {
      System.err.println("nunatak: " + encodingError.get());
      return CommandLine.ExitCode.USAGE;
    }
    int exitStatus = createCommandLine(arguments).execute(arguments);
    if (exitStatus != CommandLine.ExitCode.OK || !System.out.checkError()) {
      return exitStatus;
    }
    // A failure status would make the caller repeat a change that has been applied.
    if (CommandOutcome.hasChange()) {
      System.err.println("nunatak: the command succeeded, but cannot write to standard output");
      return exitStatus;
    }
    System.err.println("nunatak: cannot write to standard output; the output is incomplete");
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Creates the parser. Only the commands that {@code arguments} needs are loaded. */
  static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    Map<String, Class<?>> commands = Commands.listCommands();
    boolean needsAllCommands =
        arguments.length == 0 || arguments[0].equals("help") || !commands.containsKey(arguments[0]);
    commands.forEach((name, type) -> {
      if (needsAllCommands || name.equals(arguments[0])) {
        commandLine.addSubcommand(name, type);
      }
    });
    return commandLine
        .registerConverter(Path.class, Main::parsePath)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(Main::reportUsageError)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /**
   * An unset shell variable gives an empty argument, which Java takes for the working directory.
   */
  static Path parsePath(String argument) {
    if (argument.isEmpty()) {
      throw new CommandLine.TypeConversionException("the path is empty");
    }
    return Path.of(argument);
  }

  private static int reportUsageError(CommandLine.ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    command.getErr().println("nunatak: " + error.getMessage());
    if (!command.getSubcommands().isEmpty() && command.getUnmatchedArguments().isEmpty()) {
      command.usage(command.getErr());
      return CommandLine.ExitCode.USAGE;
    }
    CommandLine.UnmatchedArgumentException.printSuggestions(error, command.getErr());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(
      Exception failure, CommandLine command, CommandLine.ParseResult parseResult)
      throws Exception {
    command
        .getErr()
        .println("nunatak: " + describeExpectedFailure(failure).orElseThrow(() -> failure));
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Returns empty for a defect, which is reported with its stack trace. */
  private static Optional<String> describeExpectedFailure(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> Optional.empty();
      case NoSuchFileException e -> Optional.of(e.getFile() + ": no such file or directory");
      case AccessDeniedException e -> Optional.of(e.getFile() + ": permission denied");
      case FileAlreadyExistsException e -> Optional.of(e.getFile() + ": already exists");
      case CommandException _,
          CommandLine.TypeConversionException _,
          StoreException _,
          CorruptDataException _,
          DivergenceException _,
          UnsupportedFormatException _,
          IOException _,
          IllegalArgumentException _ ->
          Optional.of(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
      default -> describeExpectedFailure(failure.getCause());
    };
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Nunatak " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}

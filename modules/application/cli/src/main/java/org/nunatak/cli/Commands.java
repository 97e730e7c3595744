package org.nunatak.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import org.nunatak.bench.BenchCommand;
import org.nunatak.bench.GenerateCommand;
import org.nunatak.verification.VerifyCommand;
import org.nunatak.verification.scenario.ScenarioCommand;
import picocli.CommandLine;

/** The picocli commands of the program, in the order of its help text. */
final class Commands {
  private Commands() {}

  static Map<String, Class<?>> listCommands() {
    Map<String, Class<?>> commands = new LinkedHashMap<>();
    // Running a cluster
    commands.put("demo", DemoCommand.class);
    commands.put("server", ServerCommand.class);
    commands.put("cluster", ClusterCommand.class);
    commands.put("node", NodeCommand.class);
    commands.put("roles", RolesCommand.class);
    commands.put("upgrade", UpgradeCommand.class);
    commands.put("status", StatusCommand.class);
    commands.put("credentials", CredentialsCommand.class);
    commands.put("jvm-options", JvmOptionsCommand.class);

    // Reading and writing
    commands.put("query", QueryCommand.class);
    commands.put("update", UpdateCommand.class);
    commands.put("snapshot", SnapshotCommand.class);
    commands.put("diff", DiffCommand.class);

    // Loading
    commands.put("load", LoadCommand.class);
    commands.put("held", HeldCommand.class);

    // Administration
    commands.put("check", CheckCommand.class);
    commands.put("shapes", ShapesCommand.class);
    commands.put("validate", ValidateCommand.class);
    commands.put("export", ExportCommand.class);
    commands.put("backup", BackupCommand.class);
    commands.put("restore", RestoreCommand.class);
    commands.put("archive", ArchiveCommand.class);
    commands.put("standby", StandbyCommand.class);
    commands.put("jobs", JobsCommand.class);
    commands.put("revert", RevertCommand.class);
    commands.put("undo", UndoCommand.class);
    commands.put("recover", RecoverCommand.class);
    commands.put("commits", CommitsCommand.class);
    commands.put("changes", ChangesCommand.class);
    commands.put("patch", PatchCommand.class);

    // Benchmarking
    commands.put("generate", GenerateCommand.class);
    commands.put("bench", BenchCommand.class);

    // Verification
    commands.put("verify", VerifyCommand.class);
    commands.put("simulate", QuietSimulateCommand.class);
    commands.put("scenario", ScenarioCommand.class);

    commands.put("help", CommandLine.HelpCommand.class);
    return commands;
  }
}

package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.admin.backup.BackupSummary;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adds, lists or verifies backups. */
@Command(
    description =
        "Backs up one snapshot while the cluster serves. Stores only what the last backup in LOCATION lacks.")
final class BackupCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Parameters(
      paramLabel = "LOCATION",
      description =
          "A directory on this machine, which is created if absent, or a shared location.")
  private String location = "";

  @Mixin private JobOptions job = new JobOptions();

  @Option(names = "--list", description = "Lists the backups in LOCATION instead.")
  private boolean listsBackups;

  @Option(
      names = "--verify",
      description = "Reads and checks all backups in LOCATION, and its archive, instead.")
  private boolean verifiesBackups;

  @Override
  public Integer call() throws IOException {
    if (listsBackups && verifiesBackups) {
      throw new CommandException("--list and --verify exclude each other");
    }
    if (job.isShared(location)) {
      runOnNodes(endpoint.createClient());
    } else if (listsBackups) {
      BackupDirectory directory = openExistingDirectory(Main.parsePath(location));
      for (int number = 1; number <= directory.getBackupCount(); number++) {
        printBackup(directory.readSummary(number));
      }
    } else if (verifiesBackups) {
      BackupDirectory directory = openExistingDirectory(Main.parsePath(location));
      directory.verifyBackups();
      System.out.println("Verified the backups up to " + directory.getBackupCount());
    } else {
      printBackup(receiveBackup());
      CommandOutcome.recordChange();
    }
    return 0;
  }

  private void runOnNodes(NodeClient client) throws IOException {
    if (listsBackups) {
      Stream.of(
              client
                  .createRequest("GET", "/backups")
                  .addParameter("location", location)
                  .sendForJson(BackupSummary[].class))
          .forEach(BackupCommand::printBackup);
    } else {
      job.runJob(
          client,
          JobOptions.createRequest(client, verifiesBackups ? "verify" : "backup", location));
    }
  }

  private BackupSummary receiveBackup() throws IOException {
    NodeClient.Request request = endpoint.createClient().createRequest("POST", "/backup");
    CommandOutcome.setSignalHandler(() ->
        CommandOutcome.Statement.createUnknown("Check the output of 'nunatak backup --list'."));
    try (ProgressLine progress = new ProgressLine()) {
      return new BackupDirectory(Main.parsePath(location))
          .addBackup(
              base -> request.setBody("application/octet-stream", base).send().getBody(),
              byteCount -> progress.showText("Received " + Units.formatSize(byteCount)));
    }
  }

  static BackupDirectory openExistingDirectory(Path path) {
    if (!Files.isDirectory(path) || new BackupDirectory(path).getBackupCount() == 0) {
      throw new CommandException(path + " holds no backup");
    }
    return new BackupDirectory(path);
  }

  private static void printBackup(BackupSummary backup) {
    System.out.printf(
        Locale.ROOT,
        "Backup %d: snapshot %d, %s%s%n",
        backup.number(),
        backup.snapshot(),
        Units.formatSize(backup.byteCount()),
        backup.time() == null ? "" : ", at %s by %s".formatted(backup.time(), backup.user()));
  }
}

package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.nunatak.admin.BackupDirectory;
import org.nunatak.protocol.Attribution;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adds a backup to a local directory. */
@Command(
    description =
        "Backs up one snapshot while the cluster serves. Stores only what the last backup in DIRECTORY lacks.")
final class BackupCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "A directory on this machine; created if absent.")
  private Path directoryPath = Path.of("");

  @Option(names = "--list", description = "Lists the backups in DIRECTORY instead.")
  private boolean listsBackups;

  @Override
  public Integer call() throws IOException {
    if (listsBackups) {
      BackupDirectory directory = openExistingDirectory(directoryPath);
      for (int number = 1; number <= directory.getBackupCount(); number++) {
        printBackup(directory.readBackup(number));
      }
      return 0;
    }
    NodeClient.Request request = endpoint.createClient().createRequest("POST", "/backup");
    BackupDirectory.Backup backup;
    try (ProgressLine progress = new ProgressLine()) {
      backup =
          new BackupDirectory(directoryPath)
              .addBackup(
                  base -> openBackup(request.setBody("application/octet-stream", base).send()),
                  byteCount -> progress.showText("Received " + Units.formatSize(byteCount)));
    }
    printBackup(backup);
    return 0;
  }

  static BackupDirectory openExistingDirectory(Path path) {
    if (!Files.isDirectory(path) || new BackupDirectory(path).getBackupCount() == 0) {
      throw new CommandException(path + " holds no backup");
    }
    return new BackupDirectory(path);
  }

  private static BackupDirectory.OpenedBackup openBackup(NodeClient.Response response) {
    String time = response.getHeader(HttpExchange.TIME_HEADER);
    String user = response.getHeader(HttpExchange.USER_HEADER);
    // A node of release 0.1.0, which is backed up before its upgrade, sends neither header.
    return new BackupDirectory.OpenedBackup(
        response.getBody(),
        new Attribution(
            (time == null ? Instant.now() : Instant.parse(time)).toEpochMilli(),
            Objects.requireNonNullElse(user, "(unknown)")),
        response.getHeader(BackupDirectory.BASE_VERIFIED_HEADER) != null);
  }

  private static void printBackup(BackupDirectory.Backup backup) {
    Attribution attribution = backup.attribution();
    System.out.printf(
        Locale.ROOT,
        "Backup %d: snapshot %d, %s%s%n",
        backup.number(),
        backup.manifest().snapshot(),
        Units.formatSize(backup.byteCount()),
        attribution == null
            ? ""
            : ", at %s by %s".formatted(attribution.formatTime(), attribution.user()));
  }
}

package org.nunatak.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.admin.backup.RestoreReport;
import org.nunatak.admin.backup.RoleDigests;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores a backup or a point in time. */
@Command(description = "Restores a backup into a new cluster, or graphs of it into a serving one.")
final class RestoreCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private MessageOption message = new MessageOption();
  @Mixin private GraphOptions graphs = new GraphOptions();

  @Parameters(paramLabel = "LOCATION", description = "Where the backup or archive command wrote.")
  private String location = "";

  @Mixin private JobOptions job = new JobOptions();

  @Option(
      names = "--to",
      paramLabel = "T",
      description =
          "Replays the archive in a shared LOCATION up to a timestamp, a time such as 2027-01-31T09:30:00Z, or 'latest'.")
  private @Nullable String target;

  @Option(
      names = "--backup",
      paramLabel = "N",
      description = "The number of the backup (default: the last).")
  private @Nullable Integer backupNumber;

  @Option(
      names = "--assume-no-rollback",
      description =
          "Restores an incremental backup of a release before 0.4.0, unless its files prove a return to older data directories.")
  private boolean assumesNoRollback;

  @Option(
      names = "--ignore-rollback",
      description =
          "Restores a chain that was extended after a return to older data directories, although it may hold wrong terms.")
  private boolean ignoresRollback;

  @Override
  public Integer call() throws IOException {
    if (graphs.isEmpty() && !message.getMessage().isEmpty()) {
      throw new CommandException("--message needs --graph or --default-graph");
    }
    NodeClient client = endpoint.createClient();
    if (job.isShared(location)) {
      if (assumesNoRollback || ignoresRollback) {
        throw new CommandException(
            "--assume-no-rollback and --ignore-rollback apply only to a directory on this machine");
      }
      job.runJob(
          client,
          graphs
              .addParameters(
                  message.addHeader(JobOptions.createRequest(client, "restore", location)))
              .addParameter("backup", backupNumber)
              .addParameter("until", target));
      return 0;
    }
    if (target != null) {
      throw new CommandException("--to needs a shared location; add --shared");
    }
    BackupDirectory directory = BackupCommand.openExistingDirectory(Main.parsePath(location));
    int number = backupNumber == null ? directory.getBackupCount() : backupNumber;
    long backupTimestamp = directory.readSnapshot(number);
    String roleDigests = directory.readRoleDigests(number);
    // A refusal during the upload would surface only as a broken connection.
    graphs
        .addParameters(message.addHeader(client.createRequest("GET", "/restore")))
        .setHeader(RoleDigests.HEADER, roleDigests)
        .sendForText();
    if (!ignoresRollback) {
      directory.checkTerms(number, assumesNoRollback);
    }
    if (graphs.isEmpty()) {
      directory.verifyLaterCommits(number);
    }
    RestoreReport report;
    AtomicReference<@Nullable CorruptDataException> damage = new AtomicReference<>();
    try (ProgressLine progress = new ProgressLine()) {
      LongConsumer showProgress =
          byteCount -> progress.showText("Sent " + Units.formatSize(byteCount));
      NodeClient.Request request =
          graphs
              .addParameters(message.addHeader(client.createRequest("POST", "/restore")))
              .addParameter("backup-timestamp", Long.toString(backupTimestamp))
              .setHeader(RoleDigests.HEADER, roleDigests)
              .setBody(
                  "application/octet-stream",
                  output -> {
                    try {
                      directory.writeRestoreStream(
                          number,
                          /* includesNamedSnapshots= */ graphs.isEmpty(),
                          output,
                          showProgress);
                    } catch (CorruptDataException failure) {
                      // The node refuses a stream without its last frame, and ends its job first.
                      // After a closed connection, that job could still refuse the next restore.
                      damage.set(failure);
                    }
                  });
      try {
        report =
            WriteRequests.sendWrite(
                () -> request.sendForJson(RestoreReport.class),
                "Check the data before you restore again.");
      } catch (CommandException refusal) {
        throw Objects.requireNonNullElse(damage.get(), refusal);
      }
    }
    System.out.printf(
        Locale.ROOT,
        "Restored backup %d: %,d statements at timestamp %d%n",
        number,
        report.statementCount(),
        report.timestamp());
    return 0;
  }
}

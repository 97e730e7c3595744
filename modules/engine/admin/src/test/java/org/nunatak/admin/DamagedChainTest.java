package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.runtime.CorruptDataException;

/** A backup refuses a chain with a damaged file, also if the previous backup does not use it. */
@Timeout(120)
class DamagedChainTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesDamageInASupersededBackup(boolean isJob) throws Exception {
    Path location = directory.resolve("main");
    try (AdminCluster cluster = new AdminCluster(directory, 1)) {
      cluster.commitText("<urn:s> <urn:p> <urn:first> .", "");
      assertThat(addBackup(cluster, location, isJob)).isEmpty();
      cluster.commitText("<urn:s> <urn:p> <urn:second> .", "<urn:s> <urn:p> <urn:first> .");
      assertThat(addBackup(cluster, location, isJob)).isEmpty();

      for (Path file : listFirstBackupFiles(location)) {
        byte[] intact = Files.readAllBytes(file);
        byte[] damaged = intact.clone();
        damaged[damaged.length - 1] ^= 1;
        Files.write(file, damaged);
        assertThat(addBackup(cluster, location, isJob))
            .as("damaged %s", file)
            .contains("use another directory");
        Files.delete(file);
        assertThat(addBackup(cluster, location, isJob))
            .as("missing %s", file)
            .contains("use another directory");
        Files.write(file, intact);
      }
      assertThat(addBackup(cluster, location, isJob)).isEmpty();
      assertThat(new BackupDirectory(location).getBackupCount()).isEqualTo(3);
    }
  }

  private static List<Path> listFirstBackupFiles(Path location) throws IOException {
    try (Stream<Path> files = Files.list(location.resolve("1"))) {
      // The receipt is empty, and no restore needs it.
      return Stream.concat(
              files.filter(file -> !file.endsWith("receipt")),
              Stream.of(location.resolve("1.manifest")))
          .toList();
    }
  }

  /** Returns the reason for a refusal, or an empty string. */
  private static String addBackup(AdminCluster cluster, Path location, boolean isJob)
      throws IOException, InterruptedException {
    if (!isJob) {
      try {
        cluster.addBackup(new BackupDirectory(location));
        return "";
      } catch (CorruptDataException refusal) {
        return String.valueOf(refusal.getMessage());
      }
    }
    JobService jobs = cluster.getBackupService().getJobs();
    try (Snapshot snapshot = cluster.openSnapshot()) {
      long position = snapshot.getTimestamp();
      JobRequest request = new JobRequest.Backup(location.toString(), position);
      long jobId = jobs.startJob(request, position, "admin", AdminCluster.TIMEOUT).id();
      return JobStorage.awaitJob(jobs, jobId, _ -> false).problem();
    }
  }
}

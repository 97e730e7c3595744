package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobService;

/** A directory for the jobs of an {@link AdminCluster}, which can be unmounted. */
final class JobStorage {
  final Path mountPoint;

  /** Where the storage is while it is unmounted. */
  final Path detachedPath;

  JobStorage(Path root) throws IOException {
    mountPoint = Files.createDirectories(root.resolve("mount"));
    detachedPath = root.resolve("detached");
  }

  String getLocation(String name) {
    return mountPoint.resolve(name).toString();
  }

  /** Leaves an empty directory that can be written. */
  void unmount() throws IOException {
    Files.move(mountPoint, detachedPath);
    Files.createDirectories(mountPoint);
  }

  /** Fails if anything was written to the mount point. */
  void mount() throws IOException {
    Files.move(detachedPath, mountPoint, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the sorted lines of a complete export. */
  List<String> readExport(String name) throws IOException {
    assertThat(mountPoint.resolve(name).resolve("_SUCCESS")).exists();
    List<String> lines = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(mountPoint.resolve(name))) {
      if (file.toString().endsWith(".nq.gz")) {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
          lines.addAll(new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList());
        }
      }
    }
    return lines.stream().sorted().toList();
  }

  /** Waits until the job has ended or meets {@code condition}. */
  static JobReport awaitJob(JobService jobs, long jobId, Predicate<JobReport> condition)
      throws InterruptedException {
    while (true) {
      for (JobReport job : jobs.listJobs()) {
        if (job.id() == jobId && (!job.status().equals("running") || condition.test(job))) {
          return job;
        }
      }
      Thread.sleep(10);
    }
  }
}

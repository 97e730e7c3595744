package org.nunatak.server.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import org.nunatak.admin.backup.StandbyReport;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobService;
import org.nunatak.gateway.Gateway;

/** The metrics of the cluster's jobs, which every node reports. */
public final class JobMetrics {
  private JobMetrics() {}

  public static void registerMetrics(JobService jobs, Gateway gateway, MeterRegistry registry) {
    Gauge.builder(
            "nunatak.standby.lag.seconds",
            gateway,
            node ->
                Optional.ofNullable(
                        StandbyReport.describeSite(node.getClusterState().getMetadata(), false))
                    .map(StandbyReport::lagSeconds)
                    .orElse(Double.NaN))
        .description(
            "Age of the primary's snapshot that this standby serves; NaN on other clusters")
        .register(registry);
    Gauge.builder(
            "nunatak.archive.lag.seconds",
            jobs,
            service ->
                service.listJobs().reversed().stream()
                    .filter(job -> job.kind().equals("archive"))
                    .findFirst()
                    .map(JobReport::archiveLagSeconds)
                    .orElse(Double.NaN))
        .description("Age of the oldest commit that the archive may lack; NaN without an archive")
        .register(registry);
    Gauge.builder(
            "nunatak.jobs.retrying",
            jobs,
            service ->
                service.listJobs().stream()
                    .filter(job -> job.status().equals("running") && !job.problem().isEmpty())
                    .count())
        .description("Running jobs whose last attempt failed")
        .register(registry);
  }
}

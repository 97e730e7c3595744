package org.nunatak.bench.driver;

import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.workload.EntitySampler;

/** The state that all streams of one run share. */
record DriverContext(
    WorkloadSettings workload,
    Schedule schedule,
    ReleaseTimeline timeline,
    RevisionTracker revisions,
    EntitySampler sampler,
    ProblemLog problems) {
  ConnectionSettings connectionSettings() {
    return workload.connectionSettings();
  }
}

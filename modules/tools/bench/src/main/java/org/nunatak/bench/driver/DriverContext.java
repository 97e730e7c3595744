package org.nunatak.bench.driver;

import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.workload.EntitySampler;

/** The state that all streams of one run share. */
record DriverContext(
    Schedule schedule,
    ConnectionSettings connectionSettings,
    ReleaseTimeline timeline,
    RevisionTracker revisions,
    EntitySampler sampler,
    ProblemLog problems) {}

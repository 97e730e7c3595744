package org.nunatak.bench.driver;

import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.workload.KeySampler;

/** The state that all streams of one run share. */
record RunContext(
    Schedule schedule,
    ConnectionSettings connectionSettings,
    ReleaseTimeline timeline,
    RevisionTracker revisions,
    KeySampler sampler,
    ProblemLog problems) {}

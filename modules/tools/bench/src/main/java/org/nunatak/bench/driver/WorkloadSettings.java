package org.nunatak.bench.driver;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Shard;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.workload.KeyDistribution;

/**
 * The settings of one run. A null stream does not run.
 *
 * @param queryUrls where the driver reads the description of the graph and the final state
 * @param analyticRoundCount how often each analytic shape is sent at most
 * @param checkTimeLimit how long the analytic answers are checked after the run
 * @param answerFile where expected analytic answers are kept between runs
 * @param shard the proteins that this driver commits to, if several drivers run at once
 * @param deltaTripleCount the size of each delta, or 0 for the generator's default
 * @param externalLoadCount how many of the following deltas another process may load during the run
 * @param changesDrafts whether commits change all predicates, and not only those of annotations
 * @param routesRandomly whether each request goes to a random URL, and not to that of its client
 * @param metricsUrls the nodes whose traffic is reported
 */
public record WorkloadSettings(
    List<URI> queryUrls,
    ConnectionSettings connectionSettings,
    Duration warmup,
    Duration duration,
    int analyticRoundCount,
    Duration checkTimeLimit,
    @Nullable Path answerFile,
    long seed,
    KeyDistribution keyDistribution,
    Shard shard,
    long deltaTripleCount,
    int externalLoadCount,
    boolean changesDrafts,
    boolean routesRandomly,
    @Nullable StreamSettings interactive,
    @Nullable StreamSettings analytic,
    @Nullable StreamSettings commits,
    @Nullable LoadSettings load,
    @Nullable StreamSettings network,
    List<URI> metricsUrls) {}

package org.nunatak.query.distributed;

import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.planner.Statistics;
import org.nunatak.query.schedule.QueryScheduler;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Deadline;

/**
 * What the stages on one node run with.
 *
 * @param memoryFactory creates the memory account of one query
 */
public record NodeServices(
    Gateway gateway,
    QueryScheduler scheduler,
    StageCoordinator coordinator,
    Statistics statistics,
    Function<Deadline, QueryMemory> memoryFactory,
    SourceFactory sourceFactory,
    BiFunction<Snapshot, Deadline, QueryTerms> termsFactory) {
  /** Creates the source of a task from the reads of this node's replicas and read copies. */
  @FunctionalInterface
  public interface SourceFactory {
    StatementSource openSource(LocalRead read, @Nullable LocalRead copyRead, Deadline deadline);
  }
}

package org.nunatak.query.distributed;

import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.nunatak.expression.Deadline;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.Snapshot;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.schedule.QueryScheduler;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.replica.LocalRead;

/**
 * What the stages on one node run with.
 *
 * @param memoryFactory creates the memory account of one query
 */
public record NodeServices(
    Gateway gateway,
    QueryScheduler scheduler,
    ExchangePacer pacer,
    Supplier<QueryMemory> memoryFactory,
    BiFunction<LocalRead, Deadline, StatementSource> sourceFactory,
    BiFunction<Snapshot, Deadline, QueryTerms> termsFactory) {}

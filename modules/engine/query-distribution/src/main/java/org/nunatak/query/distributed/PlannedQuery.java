package org.nunatak.query.distributed;

import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.QueryAlgebra;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.planner.Plan;

/** A query with the plan and the data of one execution. */
public record PlannedQuery(
    QueryAlgebra algebra, LogicalQuery query, Plan plan, Bindings bindings) {}

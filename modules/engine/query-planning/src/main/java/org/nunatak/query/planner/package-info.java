/** Statistics, the cost model, join ordering and the plan cache. */
package org.nunatak.query.planner;

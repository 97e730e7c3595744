/** Pipelines of steps, and their runs on one or more threads. */
package org.nunatak.query.execution;

package org.nunatak.query.planner;

/** The triple pattern position from which a variable's values are taken to be a sample. */
record Origin(QuadEstimate estimate, int position) {}

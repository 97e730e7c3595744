package org.nunatak.sparql;

/** The commit timestamp of a Graph Store write, and whether the graph had statements before. */
public record GraphChange(long timestamp, boolean existed) {}

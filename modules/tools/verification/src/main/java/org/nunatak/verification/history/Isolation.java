package org.nunatak.verification.history;

import java.util.Set;

/** An interval throughout which a minority of {@code nodes} could not reach the others. */
public record Isolation(Set<Integer> nodes, long startNanos, long endNanos) {}

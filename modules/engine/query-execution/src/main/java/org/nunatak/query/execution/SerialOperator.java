package org.nunatak.query.execution;

/**
 * Marks a terminal that works under one lock or only copies rows, so that handing it a batch gains
 * nothing.
 */
@FunctionalInterface
public interface SerialOperator extends Operator {}

package org.nunatak.query.execution;

/** Marks a terminal that works under one lock, so that handing it a batch gains nothing. */
@FunctionalInterface
public interface SerialOperator extends Operator {}

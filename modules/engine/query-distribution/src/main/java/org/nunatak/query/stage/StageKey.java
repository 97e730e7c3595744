package org.nunatak.query.stage;

import java.util.List;

/**
 * Identifies a stage among all divisions of one plan on one node. Stages with equal keys apply the
 * same steps to the same inputs, so either can supply the rows of the other.
 */
public record StageKey(List<Object> operations) {}

package org.nunatak.query.distributed;

/**
 * The input of one task. The pieces of a stage hold each row of its source and each key of its
 * scans exactly once.
 *
 * @param partition its keys and nodes
 * @param size its expected time as a multiple of that of a usual piece; at least 1
 */
record Piece(Partition partition, RowSelection rows, double size) {}

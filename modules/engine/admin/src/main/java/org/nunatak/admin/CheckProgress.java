package org.nunatak.admin;

/**
 * The state of a running consistency check.
 *
 * @param taskCount the statement ranges and lexicon shards
 * @param rowCount the verified rows of all index orders
 * @param termCount the verified terms
 * @param awaitedNode the address of the node that has most of the unanswered reads, or empty
 */
public record CheckProgress(
    long snapshot,
    int completedTaskCount,
    int taskCount,
    long rowCount,
    long termCount,
    String awaitedNode) {}

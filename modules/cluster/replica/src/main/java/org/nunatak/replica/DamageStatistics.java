package org.nunatak.replica;

/**
 * What a node has done about damaged files since it started.
 *
 * @param repairCount how often it has turned damage into gaps while running
 * @param hasUnrepairedDamage whether it knows of damage that no peer can replace now
 */
public record DamageStatistics(
    long scrubbedByteCount, long scrubPassCount, long repairCount, boolean hasUnrepairedDamage) {}

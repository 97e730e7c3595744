package org.nunatak.admin.storage;

/**
 * A location as a job passes it to other nodes.
 *
 * @param markerName an object that the job's node sees there, which proves that the storage is
 *     shared
 */
public record SharedLocation(String location, String markerName) {}

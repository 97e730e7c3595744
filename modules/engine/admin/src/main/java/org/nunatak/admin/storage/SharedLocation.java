package org.nunatak.admin.storage;

import org.nunatak.runtime.StoreException;

/**
 * A location as a job passes it to other nodes.
 *
 * @param markerName an object that the job's node sees there, which proves that the storage is
 *     shared
 */
public record SharedLocation(String location, String markerName) {
  static StoreException createMarkerFailure(ObjectStore store, String markerName) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE,
        "%s lacks %s; every node must have the same storage there".formatted(store, markerName));
  }
}

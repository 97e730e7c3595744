package org.nunatak.admin.backup;

/** A named snapshot, with its timestamp as the clients of the source see it. */
record SnapshotName(String name, long timestamp, long createdEpochMillis) {}

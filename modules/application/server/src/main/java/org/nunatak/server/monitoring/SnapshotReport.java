package org.nunatak.server.monitoring;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One named snapshot in the responses of {@code /snapshots}.
 *
 * @param snapshot its timestamp
 * @param created the time at which the name was created, in ISO 8601
 * @param retainedBytes the size on all replicas of the versions that no later snapshot needs; null
 *     if the user may not read all graphs
 */
public record SnapshotReport(
    String name, long snapshot, String created, @Nullable Long retainedBytes) {
  /** All names, oldest snapshot first. */
  public record Listing(List<SnapshotReport> snapshots) {}
}

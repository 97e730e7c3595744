package org.nunatak.runtime;

import static java.util.Objects.requireNonNullElse;

/**
 * A release, and the cluster versions whose messages, log records and files it can read and write.
 * Nodes with equal values have the same query planner.
 */
public record ProgramVersion(String release, int oldestClusterVersion, int newestClusterVersion) {
  /** The version of a cluster whose metadata names none. Earlier ones had no rolling upgrade. */
  public static final int FIRST_CLUSTER_VERSION = 4;

  // See docs/file-formats.md for when to raise these.
  private static final int OLDEST_CLUSTER_VERSION = 5;
  private static final int NEWEST_CLUSTER_VERSION = 6;

  public static final ProgramVersion CURRENT =
      new ProgramVersion(
          requireNonNullElse(
              ProgramVersion.class.getPackage().getImplementationVersion(), "unreleased"),
          OLDEST_CLUSTER_VERSION,
          NEWEST_CLUSTER_VERSION);

  public boolean supportsVersion(int clusterVersion) {
    return oldestClusterVersion <= clusterVersion && clusterVersion <= newestClusterVersion;
  }

  public String describeSupport() {
    return "release %s supports cluster versions %d to %d"
        .formatted(release, oldestClusterVersion, newestClusterVersion);
  }
}

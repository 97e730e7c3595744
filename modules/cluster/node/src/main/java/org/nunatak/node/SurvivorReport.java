package org.nunatak.node;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.LogRecord;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;

/**
 * What the data directory of a stopped node holds, as input to a {@link RecoveryPlan}.
 *
 * @param log null if the node holds no usable part of the log
 */
public record SurvivorReport(
    long clusterId, long nodeId, ReplicaSummary replica, @Nullable LogSummary log) {
  static final Codec<SurvivorReport> CODEC = Codecs.of(SurvivorReport.class);
  private static final FileFormat FORMAT = new FileFormat("survivor-report", 1);

  /**
   * The retained log of a voter.
   *
   * @param metadata the state after the last entry
   */
  public record LogSummary(
      long firstPosition,
      long lastPosition,
      long lastTerm,
      ClusterMetadata metadata,
      List<StagedData> stagedData) {}

  /** Data that the entry at {@code position} refers to, and that only some nodes have. */
  public record StagedData(long position, LogRecord.StagedSpan staged) {}

  /** Returns the report in the file {@code name}, or null if that is absent. */
  public static @Nullable SurvivorReport readFile(Disk disk, String name) {
    byte[] bytes = FORMAT.readFile(disk, name);
    return bytes == null ? null : CODEC.decode(bytes);
  }

  public void writeFile(Disk disk, String name) {
    FORMAT.writeFile(disk, name, CODEC.encode(this));
  }
}

package org.nunatak.node;

import com.google.common.hash.Hashing;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;

/**
 * What the data directory of a stopped node holds, as input to a {@link RecoveryPlan}.
 *
 * @param isDiverged whether the node has found that it has applied commits which its cluster lacks
 * @param log null if the node holds no usable part of the log
 */
public record SurvivorReport(
    long clusterId,
    long nodeId,
    boolean isDiverged,
    ReplicaSummary replica,
    @Nullable LogSummary log) {
  private static final Codec<SurvivorReport> CODEC = Codecs.of(SurvivorReport.class);
  private static final FileFormat FORMAT = new FileFormat("survivor-report", 4);

  /** Returns the report in the file {@code name}, or null if that is absent. */
  public static @Nullable SurvivorReport readFile(Disk disk, String name) {
    byte[] bytes = FORMAT.readFile(disk, name);
    return bytes == null ? null : CODEC.decode(bytes);
  }

  public void writeFile(Disk disk, String name) {
    FORMAT.writeFile(disk, name, CODEC.encode(this));
  }

  /** Returns the last roles of the replica and of the log. */
  Stream<AccessRules> listAccessRules() {
    return Stream.concat(
            Stream.of(replica.metadata()), Stream.ofNullable(log).map(LogSummary::metadata))
        .map(ClusterMetadata::getAccessRules);
  }

  /** Returns the first position of each leadership that the replica or the log knows. */
  Stream<Long> listLeadershipPositions() {
    return Stream.concat(
        replica.leadershipPositions().stream(),
        Stream.ofNullable(log)
            .flatMap(summary -> summary.events().stream())
            .flatMap(event ->
                event instanceof LogSummary.LeadershipStart start
                    ? Stream.of(start.firstPosition())
                    : Stream.empty()));
  }

  /** See {@link ReplicaSummary#applyTentativeEntries}. */
  SurvivorReport applyTentativeEntries(long lastPosition) {
    return new SurvivorReport(
        clusterId, nodeId, isDiverged, replica.applyTentativeEntries(lastPosition), log);
  }

  /** Returns a hash of the contents. */
  long computeFingerprint() {
    return Hashing.sha256().hashBytes(CODEC.encode(this)).asLong();
  }

  /**
   * Returns whether the commits of one node are a prefix of those of the other. Where no hash can
   * tell, Raft guarantees it, unless a node has diverged.
   */
  boolean sharesHistory(SurvivorReport other) {
    OptionalLong hash = findCommittedHash(other.replica.position());
    if (hash.isPresent()) {
      return hash.getAsLong() == other.replica.hash();
    }
    hash = other.findCommittedHash(replica.position());
    return hash.isPresent() ? hash.getAsLong() == replica.hash() : !isDiverged && !other.isDiverged;
  }

  private OptionalLong findCommittedHash(long position) {
    if (position == replica.position()) {
      return OptionalLong.of(replica.hash());
    }
    return log != null && position <= log.commitPosition()
        ? log.findHash(position)
        : OptionalLong.empty();
  }
}

package org.nunatak.server.monitoring;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nunatak.node.UpgradeStatus;
import org.nunatak.runtime.ProgramVersion;

/**
 * The JSON of {@code /upgrade}.
 *
 * @param phase an {@link UpgradeStatus.Phase} in lower case
 * @param targetVersion the latest cluster version that any member supports
 */
public record UpgradeReport(
    String phase, int clusterVersion, int targetVersion, List<NodeReport> nodes) {
  /** One member. An unreachable one has the {@code program} with which it last joined, if known. */
  public record NodeReport(
      String id, String address, boolean reachable, @Nullable ProgramVersion program) {}

  /** The JSON of {@code /upgrade/finalize}. */
  public record Finalization(int clusterVersion) {}

  public static UpgradeReport of(UpgradeStatus status) {
    return new UpgradeReport(
        status.getPhase().name().toLowerCase(Locale.ROOT),
        status.clusterVersion(),
        status.getTargetVersion(),
        status.members().stream()
            .map(member ->
                new NodeReport(
                    Long.toString(member.node().getNodeId()),
                    StatusReports.getAddress(member.node().httpUrl()),
                    member.versions() != null,
                    member.getProgram()))
            .sorted(Comparator.comparing(NodeReport::address))
            .toList());
  }
}

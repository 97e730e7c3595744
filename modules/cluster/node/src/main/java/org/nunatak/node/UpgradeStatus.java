package org.nunatak.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.runtime.ProgramVersion;

/** The leader's cluster version, and what each member's running process has answered. */
public record UpgradeStatus(int clusterVersion, List<Member> members) {
  /** How far an upgrade has progressed. */
  public enum Phase {
    /** No member supports a later version. */
    CURRENT,
    /** Some members support a later version, and others do not or have not answered. */
    MIXED,
    /** All members support a later version, and can still be rolled back. */
    READY,
    /** A finalization is under way or was interrupted. It can only be completed. */
    FINALIZING
  }

  /**
   * The versions of a running node.
   *
   * @param requiredVersion what a release must support to open the node's data directory
   */
  public record NodeVersions(ProgramVersion program, int requiredVersion) {}

  /** One member, whose {@code versions} are null if it has not answered. */
  public record Member(NodeInfo node, @Nullable NodeVersions versions) {
    /** Returns the running program, or else the one with which the node last joined. */
    public @Nullable ProgramVersion getProgram() {
      return versions == null ? node.program() : versions.program();
    }
  }

  /** Returns the latest version that any member supports. */
  public int getTargetVersion() {
    return members.stream()
        .map(Member::getProgram)
        .filter(Objects::nonNull)
        .mapToInt(ProgramVersion::newestClusterVersion)
        .reduce(clusterVersion, Math::max);
  }

  public Phase getPhase() {
    if (getTargetVersion() == clusterVersion) {
      return Phase.CURRENT;
    } else if (members.stream()
        .flatMap(member -> Stream.ofNullable(member.versions()))
        .anyMatch(versions -> versions.requiredVersion() > clusterVersion)) {
      return Phase.FINALIZING;
    }
    return listBlockers().isEmpty() ? Phase.READY : Phase.MIXED;
  }

  /** Returns a reason for each member that prevents the finalization of the target version. */
  List<String> listBlockers() {
    int targetVersion = getTargetVersion();
    List<String> blockers = new ArrayList<>();
    for (Member member : members) {
      NodeVersions versions = member.versions();
      String name = "node %d at %s".formatted(member.node().getNodeId(), member.node().httpUrl());
      if (versions == null) {
        blockers.add(name + " does not answer; start or decommission it");
      } else if (!versions.program().supportsVersion(targetVersion)) {
        blockers.add(name + " is not upgraded: " + versions.program().describeSupport());
      }
    }
    return blockers;
  }
}

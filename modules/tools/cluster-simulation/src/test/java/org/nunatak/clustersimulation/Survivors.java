package org.nunatak.clustersimulation;

import java.util.List;
import org.nunatak.node.ForcedRecovery;
import org.nunatak.node.SurvivorDirectory;

/** Runs the steps of {@code nunatak recover} on the disks of stopped members. */
final class Survivors {
  private Survivors() {}

  static SurvivorDirectory openDirectory(Member member) {
    return new SurvivorDirectory(member.getMachine().getDisk());
  }

  static ForcedRecovery openRecovery(List<Member> members) {
    return openRecovery(members, false);
  }

  static ForcedRecovery openRecovery(List<Member> members, boolean isCopy) {
    return new ForcedRecovery(
        members.stream().map(Survivors::openDirectory).toList(), List.of(), isCopy);
  }
}

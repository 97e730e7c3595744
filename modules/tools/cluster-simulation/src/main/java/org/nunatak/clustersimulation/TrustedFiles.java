package org.nunatak.clustersimulation;

import java.util.HashSet;
import java.util.Set;

/** A starting node distrusts a log that an older copy has replaced, and trusts an intact one. */
final class TrustedFiles {
  private final Recorder recorder;
  private final Set<Member> damagedMembers = new HashSet<>();
  private final Set<Member> outdatedMembers = new HashSet<>();

  TrustedFiles(Recorder recorder) {
    this.recorder = recorder;
  }

  /** Permits {@code member} to distrust its log from now on. */
  void recordDamage(Member member) {
    damagedMembers.add(member);
    outdatedMembers.remove(member);
  }

  /** Requires {@code member} to distrust its log at its next start. */
  void recordOutdatedCopy(Member member) {
    outdatedMembers.add(member);
  }

  void checkStart(Member member) {
    if (outdatedMembers.remove(member)) {
      recorder.check(
          this, !member.hasVerifiedLog(), "%s trusts an outdated copy of its log", member);
    } else if (!damagedMembers.contains(member) && !member.hadIncompleteStore()) {
      // A node cannot distinguish a log that it has never created from a deleted one.
      recorder.check(this, member.hasVerifiedLog(), "%s distrusts its intact log", member);
    }
  }
}

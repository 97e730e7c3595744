package org.nunatak.runtime.lifecycle;

import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.nunatak.runtime.lifecycle.PeerEvidence.Answers;

/** The rules by which a node trusts its files, as pure functions. See journal/node-lifecycle.md. */
public final class TrustPolicy {
  /** What a starting node does with its data directory. */
  public enum StartAction {
    DISCOVER_CLUSTER,
    RESUME_IDENTITY,
    /** Joins as a new node, and keeps the old files until their replicas are replaced. */
    REPLACE_IDENTITY,
    REFUSE_DECOMMISSIONED,
    REFUSE_DIVERGED,
    /** Files are missing, and the node knows no peer to copy them from. */
    REFUSE_WITHOUT_PEERS,
    /** Files are missing, and may have been the only copy. */
    REFUSE_UNREPLICATED
  }

  /** Whether a log has all that it synced. Any verdict but the first makes it unverified. */
  public enum LogVerdict {
    INTACT("the files are those that this node wrote last"),
    NO_SYNC_MARK("its sync mark is missing or damaged"),
    OTHER_INODES("its files were copied or restored, or were not verified in the last run"),
    RESTORED_IN_PLACE("its files hold less than was synced, as after a restore in place"),
    AMBIGUOUS_CHANGE(
        "another program changed its files, on a file system without birth times or inode generations");

    private final String description;

    LogVerdict(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }

  private TrustPolicy() {}

  public static StartAction chooseStartAction(DirectoryEvidence evidence) {
    if (evidence.flags().contains(Flag.DECOMMISSIONED)) {
      return StartAction.REFUSE_DECOMMISSIONED;
    }
    if (evidence.flags().contains(Flag.DIVERGED)) {
      return StartAction.REFUSE_DIVERGED;
    }
    return switch (evidence.contents()) {
      case EMPTY -> StartAction.DISCOVER_CLUSTER;
      case COMPLETE -> StartAction.RESUME_IDENTITY;
      case NO_IDENTITY, NO_STORE -> {
        if (!evidence.knowsPeers()) {
          yield StartAction.REFUSE_WITHOUT_PEERS;
        }
        yield evidence.flags().contains(Flag.UNREPLICATED)
            ? StartAction.REFUSE_UNREPLICATED
            : StartAction.REPLACE_IDENTITY;
      }
    };
  }

  public static LogVerdict classifyLog(LogEvidence evidence) {
    if (!evidence.hasSyncMark()) {
      return LogVerdict.NO_SYNC_MARK;
    }
    if (!evidence.hasRecordedInodes()) {
      return LogVerdict.OTHER_INODES;
    }
    if (evidence.isRunFileAhead()) {
      return LogVerdict.RESTORED_IN_PLACE;
    }
    // Without birth times and generations, a restored run file can have the whole stamp of the
    // deleted one.
    return evidence.hasChangedAttributes() && !evidence.hasBirthTimes()
        ? LogVerdict.AMBIGUOUS_CHANGE
        : LogVerdict.INTACT;
  }

  /**
   * Returns the phase after {@code phase} if {@code evidence} permits it, or else {@code phase}.
   */
  public static VoterPhase chooseVoterPhase(VoterPhase phase, PeerEvidence evidence) {
    return switch (phase) {
      case POLLING -> hasRequiredAnswers(evidence) ? VoterPhase.CLAIMING : phase;
      case CLAIMING -> hasRequiredAnswers(evidence) ? VoterPhase.CONFIRMING : phase;
      case CONFIRMING -> evidence.isHistoryConfirmed() ? VoterPhase.CATCHING_UP : phase;
      case CATCHING_UP ->
          evidence.answers() != Answers.MINORITY && evidence.hasUndecidedEntries()
              ? VoterPhase.VOTING
              : phase;
      case VOTING -> phase;
    };
  }

  private static boolean hasRequiredAnswers(PeerEvidence evidence) {
    Answers answers = evidence.answers();
    // A partial copy may end before the other voters joined. They will call this member.
    if (evidence.isSuspended() || answers == Answers.MINORITY || evidence.isPartialCopy()) {
      return false;
    }
    if (evidence.isLogVerified()) {
      return answers == Answers.ALL || evidence.hasGraceExpired();
    }
    // A silent voter may be a leader or candidate that still counts this member's lost answer.
    return !evidence.hasUnknownVoters()
        && (answers == Answers.ALL
            || (answers == Answers.VERIFIED_MAJORITY && !evidence.isVoter()));
  }
}

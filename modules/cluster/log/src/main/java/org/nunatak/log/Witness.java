package org.nunatak.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;

/** Answers the {@link WitnessPoll} of a restarted voter. Every node does, at any time. */
final class Witness {
  static final RpcMethod<Request, Report> METHOD =
      RpcMethod.ofControl("log.witness", Request.class, Report.class);

  /** A committed entry as a replica knows it, which is without its term. */
  record CommittedEntry(long position, long hash) {}

  /**
   * Asks a node what it knows to be committed.
   *
   * @param appliedEnd the entry at which the sender knows the members
   * @param missingEntries committed entries for which the sender has found no voter yet
   */
  record Request(AppliedLog.End appliedEnd, List<CommittedEntry> missingEntries) {}

  /** Says that a voter's log covers {@code entry} with the entry {@code id}. */
  record Match(CommittedEntry entry, EntryId id) {}

  /**
   * What a node knows.
   *
   * @param lastEntry the last entry that its replica or its log knows to be committed
   * @param members empty unless the node has applied more than the sender of the request
   * @param matches empty unless the node is a voter, since no other can be elected
   * @param excludesSender whether its history contradicts what the sender has applied
   */
  record Report(
      AppliedLog.End appliedEnd,
      CommittedEntry lastEntry,
      List<Peer> members,
      List<Match> matches,
      boolean excludesSender) {}

  private final LogStore store;
  private final AppliedLog appliedLog;
  private final long selfNodeId;

  Witness(LogStore store, AppliedLog appliedLog, long selfNodeId) {
    this.store = store;
    this.appliedLog = appliedLog;
    this.selfNodeId = selfNodeId;
  }

  Report createReport(Request request) {
    AppliedLog.End end = appliedLog.getEnd();
    long commitPosition = store.getKnownCommitPosition();
    List<Match> matches = new ArrayList<>();
    if (store.getOutline().getVoters().containsNode(selfNodeId)) {
      for (CommittedEntry entry : request.missingEntries()) {
        EntryId id = findCoveringId(entry);
        if (id != null) {
          matches.add(new Match(entry, id));
        }
      }
    }
    return new Report(
        end,
        commitPosition > end.position()
            ? new CommittedEntry(commitPosition, store.readHash(commitPosition))
            : new CommittedEntry(end.position(), end.hash()),
        end.position() > request.appliedEnd().position() ? appliedLog.listMembers() : List.of(),
        matches,
        excludesEnd(request.appliedEnd()));
  }

  AppliedLog.End getAppliedEnd() {
    return appliedLog.getEnd();
  }

  /** Returns whether the committed entries of this node contradict those of another node. */
  boolean excludesEnd(AppliedLog.End end) {
    long position = end.position();
    boolean isRetained =
        position > store.getOutline().getBasePosition()
            && position <= store.getKnownCommitPosition();
    return isRetained ? store.readHash(position) != end.hash() : appliedLog.isOverwritten(end);
  }

  /**
   * Returns the ID of {@code entry} in this log, or of the base if that is later, or null if the
   * log lacks it. A committed position is final, so its hash is not compared.
   */
  @Nullable EntryId findCoveringId(CommittedEntry entry) {
    LogOutline outline = store.getOutline();
    long position = entry.position();
    boolean isCovered =
        position <= store.getKnownCommitPosition()
            || (position <= outline.getLastPosition() && store.readHash(position) == entry.hash());
    return isCovered ? outline.getId(Math.max(position, outline.getBasePosition())) : null;
  }
}

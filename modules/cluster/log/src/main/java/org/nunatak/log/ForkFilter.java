package org.nunatak.log;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps members whose committed entries contradict each other out of each other's elections. Terms
 * do not order two such histories, so one member could otherwise overrule a majority. The leader of
 * the majority then stops the others. See journal/witness-poll.md.
 */
final class ForkFilter {
  /**
   * What a message says of its sender's history. Only one of two members may be able to see a fork.
   *
   * @param excludesReceiver whether the history excludes the end in the receiver's last message
   */
  record History(AppliedLog.End end, boolean excludesReceiver) {}

  private final Witness witness;
  private final Map<Long, Boolean> exclusionsByNodeId = new HashMap<>();

  ForkFilter(Witness witness) {
    this.witness = witness;
  }

  /** Returns null unless {@code message} has a part in an election. */
  @Nullable History describeHistory(long receiverNodeId, Message message) {
    return switch (message) {
      case Message.StatusRequest _, Message.Status _, Message.VoteRequest _, Message.Vote _ ->
          new History(
              witness.getAppliedEnd(), exclusionsByNodeId.getOrDefault(receiverNodeId, false));
      default -> null;
    };
  }

  /** Removes the votes and entry IDs of a forked sender. Its term and its versions still count. */
  Message.Envelope filterEnvelope(Message.Envelope envelope) {
    History history = envelope.history();
    if (history == null) {
      return envelope;
    }
    boolean excludesSender = witness.excludesEnd(history.end());
    exclusionsByNodeId.put(envelope.sender().nodeId(), excludesSender);
    boolean isForked = excludesSender || history.excludesReceiver();
    if (!isForked || envelope.message() instanceof Message.StatusRequest) {
      return envelope;
    }
    return new Message.Envelope(
        envelope.sender(),
        envelope.term(),
        envelope.version(),
        envelope.knownVersions(),
        envelope.message() instanceof Message.Status status
            ? status.withoutEntryIds()
            : new Message.VersionNotice(),
        history);
  }
}

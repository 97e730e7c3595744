package org.nunatak.sequencer.leader;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nunatak.protocol.Futures;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;

/** Fetches the {@link IncompleteLogNotices} that a new leader has missed from the other voters. */
public final class IncompleteLogPoll {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final LeaderContext context;
  private final IncompleteLogNotices notices;
  private final Runnable answerListener;
  private final Set<Long> answeredNodeIds = new HashSet<>();

  /** Runs {@code answerListener} on the event loop after each answer. */
  public IncompleteLogPoll(
      Transport transport,
      LeaderContext context,
      IncompleteLogNotices notices,
      Runnable answerListener) {
    this.transport = transport;
    this.context = context;
    this.notices = notices;
    this.answerListener = answerListener;
    answeredNodeIds.add(context.nodes().getLeaderId());
  }

  /** Calls the voters that have not answered, until a majority has. */
  void requestNotices() {
    if (!hasMajority()) {
      context.log().getLatestVoters().stream()
          .filter(voter -> !hasAnswered(voter))
          .forEach(this::requestNotice);
    }
  }

  /** Returns whether a majority of the voters is known to have no unresolved notice. */
  boolean excludesNotice() {
    return hasMajority() && !notices.hasUnresolvedNotice();
  }

  private void requestNotice(Peer voter) {
    Futures.onCompletion(
        transport.call(voter, IncompleteLogNotices.GET_TERM, Empty.INSTANCE, CALL_TIMEOUT),
        context.loop(),
        incompleteTerm -> {
          notices.recordNotice(incompleteTerm);
          recordAnswer(voter);
        },
        _ -> {});
  }

  private void recordAnswer(Peer voter) {
    answeredNodeIds.add(voter.nodeId());
    answerListener.run();
  }

  private boolean hasMajority() {
    List<Peer> voters = context.log().getLatestVoters();
    return 2 * voters.stream().filter(this::hasAnswered).count() > voters.size();
  }

  private boolean hasAnswered(Peer voter) {
    return answeredNodeIds.contains(voter.nodeId());
  }
}

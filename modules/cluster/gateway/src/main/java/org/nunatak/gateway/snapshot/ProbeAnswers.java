package org.nunatak.gateway.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;

/**
 * Decides when the answers to the probes of one {@link SnapshotRequest} prove a snapshot current.
 */
final class ProbeAnswers {
  private record Answer(long nodeId, TermProbe probe) {}

  private final List<Answer> answers = new ArrayList<>();

  /**
   * Adds the answer to a probe that was sent after the request began. Returns null while no offer
   * is confirmed.
   */
  TermProbe.@Nullable Offer addAnswer(long nodeId, TermProbe probe) {
    answers.add(new Answer(nodeId, probe));
    for (Answer answer : answers) {
      TermProbe.Offer offer = answer.probe().offer();
      if (offer != null && isCurrent(offer) && isStable(offer)) {
        return offer;
      }
    }
    return null;
  }

  /**
   * Returns the followers that are not known to have reached a current offer of a delegate, or none
   * if there is no such offer.
   */
  List<Peer> listLaggingFollowers() {
    for (Answer answer : answers) {
      TermProbe.Offer offer = answer.probe().offer();
      if (offer != null && offer.isDelegated() && isCurrent(offer)) {
        return offer.voters().stream()
            .filter(voter -> voter.nodeId() != offer.leaderId())
            .filter(voter -> !hasAnswer(voter, probe -> probe.hasReached(offer)))
            .toList();
      }
    }
    return List.of();
  }

  /** Returns whether nothing later than {@code offer} was revealed before the request began. */
  private boolean isCurrent(TermProbe.Offer offer) {
    return countVoters(offer, probe -> probe.confirms(offer)) >= offer.getMajoritySize();
  }

  /** Returns whether a majority, with the leader, has {@code offer}, so no later one is lower. */
  private boolean isStable(TermProbe.Offer offer) {
    return !offer.isDelegated()
        || countVoters(offer, probe -> probe.hasReached(offer)) + 1 >= offer.getMajoritySize();
  }

  private int countVoters(TermProbe.Offer offer, Predicate<TermProbe> condition) {
    int voterCount = 0;
    for (Peer voter : offer.voters()) {
      voterCount += hasAnswer(voter, condition) ? 1 : 0;
    }
    return voterCount;
  }

  private boolean hasAnswer(Peer voter, Predicate<TermProbe> condition) {
    for (Answer answer : answers) {
      if (answer.nodeId() == voter.nodeId()
          && condition.test(answer.probe())
          && !isSuperseded(answer)) {
        return true;
      }
    }
    return false;
  }

  /** A process whose node ID a copy has taken over does not know what the copy has voted for. */
  private boolean isSuperseded(Answer answer) {
    long generation = answer.probe().getGeneration(answer.nodeId());
    for (Answer other : answers) {
      if (other.probe().getGeneration(answer.nodeId()) > generation) {
        return true;
      }
    }
    return false;
  }
}

package org.nunatak.gateway.snapshot;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;

/**
 * Decides when the answers to the probes of one {@link SnapshotRequest} prove a snapshot current.
 */
final class ProbeAnswers {
  /** A current offer, and the voters that the next request should probe first. */
  record Confirmation(TermProbe.Offer offer, List<Peer> nextTargets) {}

  private record Answer(long nodeId, TermProbe probe) {}

  private final List<Answer> answers = new ArrayList<>();

  /**
   * Adds the answer to a probe that was sent after the request began. Returns null while no offer
   * is confirmed.
   */
  @Nullable Confirmation addAnswer(long nodeId, TermProbe probe, LongPredicate isUnresponsive) {
    answers.add(new Answer(nodeId, probe));
    for (Answer answer : answers) {
      TermProbe.Offer offer = answer.probe().offer();
      if (offer != null) {
        Set<Peer> confirmers = listConfirmers(offer);
        if (confirmers.size() >= getMajority(offer)) {
          return new Confirmation(offer, chooseTargets(offer, confirmers, isUnresponsive));
        }
      }
    }
    return null;
  }

  /** Returns the confirming voters in the order of their answers. */
  private Set<Peer> listConfirmers(TermProbe.Offer offer) {
    Set<Peer> confirmers = new LinkedHashSet<>();
    for (Answer answer : answers) {
      for (Peer voter : offer.voters()) {
        if (voter.nodeId() == answer.nodeId()
            && answer.probe().confirms(offer)
            && !isSuperseded(answer)) {
          confirmers.add(voter);
        }
      }
    }
    return confirmers;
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

  /**
   * Chooses the issuer and the fastest others. A leader that has delegated goes after the followers
   * that may answer.
   */
  private static List<Peer> chooseTargets(
      TermProbe.Offer offer, Set<Peer> confirmers, LongPredicate isUnresponsive) {
    Peer delegate = offer.delegate();
    long issuerId = delegate == null ? offer.leaderId() : delegate.nodeId();
    List<Peer> targets = new ArrayList<>(confirmers);
    offer.voters().stream()
        .filter(voter -> !confirmers.contains(voter) && !isUnresponsive.test(voter.nodeId()))
        .forEach(targets::add);
    targets.sort(
        Comparator.comparing((Peer peer) -> peer.nodeId() != issuerId)
            .thenComparing(peer -> peer.nodeId() == offer.leaderId()));
    return targets.subList(0, getMajority(offer));
  }

  private static int getMajority(TermProbe.Offer offer) {
    return offer.voters().size() / 2 + 1;
  }
}

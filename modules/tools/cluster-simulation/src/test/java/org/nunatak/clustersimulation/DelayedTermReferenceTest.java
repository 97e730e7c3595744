package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.clustersimulation.TappedTransport.HeldCall;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/** A reference to staged terms arrives after the leader has refused its repetition. */
final class DelayedTermReferenceTest {
  private static final Duration SUSPICION_DELAY = Duration.ofSeconds(2);
  private static final int TERM_COUNT = 2000;

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Simulation simulation = settled.context().simulation();
  private final Member leader = cluster.findMember(settled.status().leaderId());
  private final List<Member> followers =
      cluster.listMembers().stream().filter(member -> !member.equals(leader)).toList();
  private final Member sender = followers.getFirst();

  @Test
  void aDelayedCopyOfARefusedReferenceOpensNoGap() {
    TappedTransport transport = sender.getSession().getTransport();
    cutOff(followers.getLast());
    CompletableFuture<HeldCall> heldCall = transport.holdNextCall(LeaderMethods.SUBMIT_BULK);
    CompletableFuture<long[]> ids = internTerms(sender, "first");
    HeldCall reference = simulation.await(heldCall);
    simulation.getNetwork().heal();
    simulation.runFor(SUSPICION_DELAY);

    // The sender misses a batch, so it does not count as a holder of its own until it has a copy.
    CompletableFuture<Void> copyStart = new CompletableFuture<>();
    transport.setCallDelay(TappedTransport.COPY_PREFIX, () -> copyStart);
    cutOff(sender);
    simulation.await(internTerms(leader, "second"));
    simulation.getNetwork().heal();
    simulation.runFor(SUSPICION_DELAY);
    reference.breakConnection();
    simulation.runFor(SUSPICION_DELAY);
    copyStart.complete(null);
    simulation.await(ids);
    settled.recovery().awaitSettled();

    Object answer = simulation.await(reference.deliverRequest());

    simulation.runFor(SUSPICION_DELAY);
    settled.recovery().awaitSettled();
    assertThat(answer).isInstanceOf(Submission.Aborted.class);
    for (Member member : cluster.listMembers()) {
      assertThat(simulation.await(internTerms(member, "first"))).isEqualTo(ids.join());
      assertThat(simulation.await(internTerms(member, "new on " + member))).hasSize(TERM_COUNT);
    }
  }

  private void cutOff(Member member) {
    simulation.getNetwork().partition(List.of(member.getMachine()));
    simulation.runFor(SUSPICION_DELAY);
  }

  private static CompletableFuture<long[]> internTerms(Member member, String prefix) {
    TermBatch terms = CommitTraffic.createTerms(prefix, 0, TERM_COUNT);
    return member
        .getSession()
        .call("intern", gateway -> gateway.getTermResolver().internTerms(terms));
  }
}

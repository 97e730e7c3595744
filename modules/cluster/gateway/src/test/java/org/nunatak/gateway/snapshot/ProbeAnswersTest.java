package org.nunatak.gateway.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;

final class ProbeAnswersTest {
  private static final long TERM = 7;
  private static final List<Peer> VOTERS =
      LongStream.rangeClosed(1, 5)
          .mapToObj(nodeId -> new Peer(nodeId, "voter", (int) nodeId))
          .toList();

  private final ProbeAnswers answers = new ProbeAnswers();

  @Test
  void repeatedAnswersNonVotersAndLaterTermsConfirmNothing() {
    assertThat(addAnswer(1, TERM, 0, createOffer(100, null, false))).isNull();
    assertThat(addAnswer(5, TERM, 0, null)).isNull();
    assertThat(addAnswer(5, TERM, 0, null)).isNull();
    assertThat(addAnswer(9, TERM, 0, null)).isNull();
    assertThat(addAnswer(2, TERM + 1, 0, null)).isNull();
    assertThat(addAnswer(4, TERM - 1, 0, null).nextTargets())
        .extracting(Peer::nodeId)
        .containsExactly(1L, 5L, 4L);
  }

  @Test
  void aRevokedDelegateLosesToTheLeader() {
    assertThat(addAnswer(2, TERM, 0, createOffer(100, VOTERS.get(1), true))).isNull();
    assertThat(addAnswer(3, TERM, 0, null)).isNull();
    assertThat(addAnswer(4, TERM, 101, null)).isNull();
    assertThat(addAnswer(1, TERM, 101, createOffer(150, null, false)).offer().snapshot())
        .isEqualTo(150);
  }

  @Test
  void theNextRequestSparesALeaderThatHasDelegated() {
    addAnswer(1, TERM, 0, createOffer(100, VOTERS.get(3), false));
    addAnswer(4, TERM, 0, null);
    assertThat(addAnswer(5, TERM, 0, null).nextTargets())
        .extracting(Peer::nodeId)
        .containsExactly(4L, 5L, 3L);
  }

  @Test
  void aProcessThatACopyHasReplacedConfirmsNothing() {
    addAnswer(1, TERM, 0, createOffer(100, null, false));
    answers.addAnswer(3, new TermProbe(TERM, 0, Map.of(3L, 7L), null), _ -> false);

    assertThat(answers.addAnswer(4, new TermProbe(TERM, 0, Map.of(3L, 8L), null), _ -> false))
        .isNull();
    assertThat(answers.addAnswer(3, new TermProbe(TERM, 0, Map.of(3L, 8L), null), _ -> false))
        .isNotNull();
  }

  private ProbeAnswers.Confirmation addAnswer(
      long nodeId, long term, long voterChangeBound, TermProbe.Offer offer) {
    return answers.addAnswer(
        nodeId,
        new TermProbe(term, voterChangeBound, Map.of(), offer),
        suspectedId -> suspectedId == 2);
  }

  private static TermProbe.Offer createOffer(long snapshot, Peer delegate, boolean isDelegated) {
    return new TermProbe.Offer(TERM, snapshot, VOTERS, 1, delegate, isDelegated);
  }
}

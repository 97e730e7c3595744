package org.nunatak.gateway.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.TermProbe;
import org.nunatak.protocol.TermProbe.Offer;
import org.nunatak.protocol.TermProbe.Role;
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
    assertThat(addAnswer(1, TERM, 0, createOffer(100, Role.LEADER))).isNull();
    assertThat(addAnswer(5, TERM, 0, null)).isNull();
    assertThat(addAnswer(5, TERM, 0, null)).isNull();
    assertThat(addAnswer(9, TERM, 0, null)).isNull();
    assertThat(addAnswer(2, TERM + 1, 0, null)).isNull();

    assertThat(addAnswer(4, TERM - 1, 0, null).snapshot()).isEqualTo(100);
  }

  @Test
  void revokedDelegatesLoseToTheLeader() {
    assertThat(addDelegateAnswer(2, 100)).isNull();
    assertThat(addDelegateAnswer(3, 100)).isNull();
    assertThat(addAnswer(4, TERM, 101, createOffer(100, Role.DELEGATE))).isNull();

    assertThat(addAnswer(1, TERM, 101, createOffer(150, Role.LEADER)).snapshot()).isEqualTo(150);
  }

  @Test
  void theHighestOfThreeOffersCountsOnceTwoDelegatesHaveReachedIt() {
    addDelegateAnswer(2, 100);
    addDelegateAnswer(3, 110);
    assertThat(answers.listLaggingFollowers()).isEmpty();

    assertThat(addDelegateAnswer(4, 100)).isNull();
    assertThat(answers.listLaggingFollowers()).extracting(Peer::nodeId).containsExactly(2L, 4L, 5L);
    assertThat(addDelegateAnswer(4, 120).snapshot()).isEqualTo(110);
  }

  @Test
  void anOfferThatAllOtherDelegatesLackIsDisregarded() {
    addDelegateAnswer(2, 100);
    addDelegateAnswer(3, 110);
    addDelegateAnswer(4, 90);

    assertThat(addDelegateAnswer(5, 90).snapshot()).isEqualTo(100);
  }

  @Test
  void aFollowerWithoutAnOfferOfTheSameTermConfirmsNoDelegate() {
    addDelegateAnswer(2, 100);
    addDelegateAnswer(3, 100);

    assertThat(addAnswer(4, TERM, 0, null)).isNull();
    assertThat(addAnswer(5, TERM - 1, 0, new Offer(TERM - 1, 50, VOTERS, 1, Role.DELEGATE)))
        .isNull();
  }

  @Test
  void aProcessThatACopyHasReplacedConfirmsNothing() {
    addAnswer(1, TERM, 0, createOffer(100, Role.LEADER));
    answers.addAnswer(3, new TermProbe(TERM, 0, Map.of(3L, 7L), null));

    assertThat(answers.addAnswer(4, new TermProbe(TERM, 0, Map.of(3L, 8L), null))).isNull();
    assertThat(answers.addAnswer(3, new TermProbe(TERM, 0, Map.of(3L, 8L), null))).isNotNull();
  }

  private Offer addDelegateAnswer(long nodeId, long snapshot) {
    return addAnswer(nodeId, TERM, 0, createOffer(snapshot, Role.DELEGATE));
  }

  private Offer addAnswer(long nodeId, long term, long voterChangeBound, Offer offer) {
    return answers.addAnswer(nodeId, new TermProbe(term, voterChangeBound, Map.of(), offer));
  }

  private static Offer createOffer(long snapshot, Role role) {
    return new Offer(TERM, snapshot, VOTERS, 1, role);
  }
}

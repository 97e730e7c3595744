package org.nunatak.sequencer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;

final class SnapshotIssuerTest implements SnapshotIssuer.Host {
  private static final Peer FOLLOWER = new Peer(2, "follower", 1);

  private record Call(SnapshotDelegate.Update update, CompletableFuture<Long> answer) {}

  private final Deque<Call> calls = new ArrayDeque<>();
  private final Random random = new Random(1);
  private SnapshotDelegate delegate = new SnapshotDelegate(random);
  private long committedPosition = 10;
  private long voterChangeBound = 1;
  private final SnapshotIssuer issuer = new SnapshotIssuer(this);

  @BeforeEach
  void startDelegation() {
    issuer.startDelegation(FOLLOWER);
    answerCalls();
  }

  @Test
  void acknowledgesAndIssuesOnlyWhatTheDelegateHasConfirmed() {
    commitThrough(20);
    CompletableFuture<Long> issued = issuer.issueSnapshot();
    assertThat(issuer.tryAdvance(15)).isFalse();
    assertThat(issued).isNotDone();

    answerCalls();
    assertThat(delegate.getOffer().snapshot()).isEqualTo(20);
    assertThat(issuer.tryAdvance(15)).isTrue();
    assertThat(issued).isCompletedWithValue(20L);
  }

  @Test
  void aFailedDelegateBlocksUntilTheRevocationIsCommitted() {
    commitThrough(20);
    calls.remove().answer().completeExceptionally(new TimeoutException());
    CompletableFuture<Long> issued = issuer.issueSnapshot();
    commitThrough(voterChangeBound - 1);
    assertThat(issuer.tryAdvance(15)).isFalse();
    assertThat(issued).isNotDone();

    commitThrough(voterChangeBound);
    assertThat(issued).isCompletedWithValue(20L);
    assertThat(issuer.tryAdvance(22)).isTrue();
  }

  @Test
  void aRestartedDelegateOffersNothingAndIsRevoked() {
    commitThrough(20);
    delegate = new SnapshotDelegate(random);
    answerCalls();
    assertThat(delegate.getOffer()).isNull();
    assertThat(issuer.getDelegate()).isNull();
    assertThat(issuer.tryAdvance(15)).isFalse();
  }

  @Test
  void noPositionAfterAChangeOfVotersIsDelegated() {
    voterChangeBound = 12;
    commitThrough(20);
    assertThat(calls).isEmpty();
    assertThat(voterChangeBound).isEqualTo(12);
    assertThat(issuer.tryAdvance(20)).isTrue();
  }

  private void commitThrough(long position) {
    committedPosition = position;
    issuer.onCommitted();
  }

  private void answerCalls() {
    while (!calls.isEmpty()) {
      Call call = calls.remove();
      call.answer().complete(delegate.handleUpdate(call.update()));
    }
  }

  @Override
  public long getCommittedPosition() {
    return committedPosition;
  }

  @Override
  public long getVoterChangeBound() {
    return voterChangeBound;
  }

  @Override
  public void repeatVoters() {
    voterChangeBound = committedPosition + 5;
  }

  @Override
  public CompletableFuture<Long> sendUpdate(Peer peer, long bootId, long snapshot) {
    TermProbe.Offer offer = new TermProbe.Offer(1, snapshot, List.of(), 1, peer, true);
    calls.add(new Call(new SnapshotDelegate.Update(bootId, offer), new CompletableFuture<>()));
    return calls.getLast().answer();
  }

  @Override
  public void onProgress() {}
}

package org.nunatak.sequencer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;

final class SnapshotIssuerTest implements SnapshotIssuer.Host {
  private static final List<Peer> FOLLOWERS =
      IntStream.range(0, 4).mapToObj(index -> new Peer(2 + index, "follower", index)).toList();
  private static final long TERM = 1;

  private record Call(SnapshotDelegate.Update update, CompletableFuture<Long> answer) {}

  private final List<Deque<Call>> callsByIndex = new ArrayList<>();
  private final List<SnapshotDelegate> delegates = new ArrayList<>();
  private final Random random = new Random(1);
  private long committedPosition = 10;
  private long voterChangeBound = 1;
  private final SnapshotIssuer issuer = new SnapshotIssuer(this);

  @BeforeEach
  void startDelegation() {
    for (int index = 0; index < FOLLOWERS.size(); index++) {
      callsByIndex.add(new ArrayDeque<>());
      delegates.add(new SnapshotDelegate(random));
    }
    issuer.startDelegation(FOLLOWERS);
    IntStream.range(0, FOLLOWERS.size()).forEach(index -> answerCalls(index, TERM));
  }

  @Test
  void acknowledgesAndIssuesOnlyWhatAMajorityHas() {
    commitThrough(20);
    CompletableFuture<Long> issued = issuer.issueSnapshot();
    answerCalls(0, TERM);
    assertThat(issuer.tryAdvance(15)).isFalse();
    assertThat(issued).isNotDone();

    answerCalls(3, TERM);

    assertThat(delegates.get(3).getOffer().snapshot()).isEqualTo(20);
    assertThat(issuer.tryAdvance(15)).isTrue();
    assertThat(issued).isCompletedWithValue(20L);
  }

  @Test
  void failedUpdatesAndFollowersInOtherTermsConfirmNothing() {
    commitThrough(20);
    answerCalls(0, TERM);
    callsByIndex.get(1).remove().answer().completeExceptionally(new TimeoutException());
    answerCalls(2, Long.MAX_VALUE);
    assertThat(issuer.tryAdvance(15)).isFalse();

    issuer.sendUpdates();
    answerCalls(1, TERM);

    assertThat(issuer.tryAdvance(20)).isTrue();
  }

  @Test
  void aRestartedDelegateIgnoresTheUpdatesForItsPreviousProcess() {
    commitThrough(20);
    Call delayedCall = callsByIndex.get(0).remove();
    commitThrough(30);
    callsByIndex.get(0).clear();
    answerCalls(1, TERM);
    SnapshotDelegate restarted = new SnapshotDelegate(random);
    delegates.set(0, restarted);

    delayedCall.answer().complete(restarted.handleUpdate(delayedCall.update(), TERM));
    assertThat(restarted.getOffer()).isNull();
    assertThat(issuer.tryAdvance(15)).isFalse();

    answerCalls(0, TERM);
    assertThat(restarted.getOffer().snapshot()).isEqualTo(30);
    assertThat(issuer.tryAdvance(30)).isTrue();
  }

  @Test
  void aChangeOfVotersBlocksUntilItIsCommitted() {
    commitThrough(20);
    CompletableFuture<Long> issued = issuer.issueSnapshot();
    voterChangeBound = 25;
    commitThrough(24);
    assertThat(issuer.tryAdvance(15)).isFalse();
    assertThat(issued).isNotDone();

    commitThrough(25);

    assertThat(issued).isCompletedWithValue(20L);
    assertThat(issuer.tryAdvance(22)).isTrue();
  }

  @Test
  void noPositionAfterAChangeOfVotersIsDelegated() {
    voterChangeBound = 12;
    commitThrough(20);

    assertThat(callsByIndex).allMatch(Deque::isEmpty);
    assertThat(issuer.isDelegating()).isFalse();
    assertThat(issuer.tryAdvance(20)).isTrue();
  }

  private void commitThrough(long position) {
    committedPosition = position;
    issuer.onCommitted();
  }

  private void answerCalls(int index, long term) {
    Deque<Call> calls = callsByIndex.get(index);
    while (!calls.isEmpty()) {
      Call call = calls.remove();
      call.answer().complete(delegates.get(index).handleUpdate(call.update(), term));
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
  public CompletableFuture<Long> sendUpdate(Peer peer, long bootId, long snapshot) {
    TermProbe.Offer offer =
        new TermProbe.Offer(TERM, snapshot, List.of(), 1, TermProbe.Role.DELEGATE);
    Deque<Call> calls = callsByIndex.get(FOLLOWERS.indexOf(peer));
    calls.add(new Call(new SnapshotDelegate.Update(bootId, offer), new CompletableFuture<>()));
    return calls.getLast().answer();
  }

  @Override
  public void onProgress() {}
}

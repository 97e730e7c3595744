package org.nunatak.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Callers that wait until a majority has acknowledged a heartbeat sent after their call. */
final class Confirmations {
  private record Round(long sequence, List<CompletableFuture<Void>> futures) {}

  /** A second round lets a caller avoid waiting for a round that started before its call. */
  private static final int MAX_IN_FLIGHT_ROUNDS = 2;

  private final Deque<Round> rounds = new ArrayDeque<>();
  private List<CompletableFuture<Void>> waitingFutures = new ArrayList<>();
  private long sequence;

  CompletableFuture<Void> addCaller() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    waitingFutures.add(future);
    return future;
  }

  boolean isRoundDue() {
    return !waitingFutures.isEmpty() && rounds.size() < MAX_IN_FLIGHT_ROUNDS;
  }

  /** Returns the sequence of a new heartbeat, which covers all callers so far. */
  long startRound() {
    sequence++;
    if (!waitingFutures.isEmpty()) {
      rounds.add(new Round(sequence, waitingFutures));
      waitingFutures = new ArrayList<>();
    }
    return sequence;
  }

  void completeRounds(long confirmedSequence) {
    while (!rounds.isEmpty() && rounds.getFirst().sequence() <= confirmedSequence) {
      rounds.removeFirst().futures().forEach(future -> future.complete(null));
    }
  }

  void failAll(Throwable failure) {
    startRound();
    while (!rounds.isEmpty()) {
      rounds.removeFirst().futures().forEach(future -> future.completeExceptionally(failure));
    }
  }
}

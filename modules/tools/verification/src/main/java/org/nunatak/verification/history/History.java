package org.nunatak.verification.history;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * What the clients sent and received.
 *
 * @param failedReads the attempts of queries that did not succeed
 */
public record History(
    Collection<Write> writes,
    Collection<Read> reads,
    Collection<Attempt> failedReads,
    Collection<Isolation> isolations) {
  /** Returns an empty history that several threads may append to. */
  public static History createEmpty() {
    return new History(
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>());
  }

  Map<Integer, List<Write>> groupWrites() {
    return writes.stream().collect(Collectors.groupingBy(Write::group));
  }

  /** Counts the operations by outcome. */
  public String summarize() {
    long committedCount =
        writes.stream().filter(write -> write.findAcknowledgement().isPresent()).count();
    long rejectedCount = writes.stream().filter(Write::isRejected).count();
    return "%d reads, %d failed read attempts; %d commits (%d bulk loads), %d aborted or refused, %d with unknown outcome, %d sent more than once"
        .formatted(
            reads.size(),
            failedReads.size(),
            committedCount,
            writes.stream()
                .filter(write -> write.fillerCount() > 0 && write.findAcknowledgement().isPresent())
                .count(),
            rejectedCount,
            writes.size() - committedCount - rejectedCount,
            writes.stream().filter(write -> write.attempts().size() > 1).count());
  }
}

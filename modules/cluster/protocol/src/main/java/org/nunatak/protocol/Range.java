package org.nunatak.protocol;

import com.google.common.collect.Comparators;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * A span and the nodes that store it. Node lists are sorted by node ID.
 *
 * @param epoch the log position of the last change to this range
 * @param voters the replicas of which a majority must fsync a commit
 * @param nonVoters filled replicas that only serve reads: incoming, outgoing or added for load
 * @param learners replicas that follow the log while they copy older versions
 * @param targetVoters the voters toward which the sequencer is moving the range
 * @param targetNonVoters the non-voters that remain when that move ends
 */
public record Range(
    Span span,
    long epoch,
    List<Long> voters,
    List<Long> nonVoters,
    List<Long> learners,
    List<Long> targetVoters,
    List<Long> targetNonVoters) {

  public Range {
    voters = sortNodeIds(voters);
    nonVoters = sortNodeIds(nonVoters);
    learners = sortNodeIds(learners);
    targetVoters = sortNodeIds(targetVoters);
    targetNonVoters = sortNodeIds(targetNonVoters);
  }

  /** Returns a range whose only replicas are {@code voters}. */
  public static Range of(Span span, long epoch, List<Long> voters) {
    return new Range(span, epoch, voters, List.of(), List.of(), voters, List.of());
  }

  /** Returns whether no replica is being added or removed. */
  public boolean isSettled() {
    return learners.isEmpty() && voters.equals(targetVoters) && nonVoters.equals(targetNonVoters);
  }

  /** Returns whether the node receives this range's part of the log. */
  public boolean isStoredOn(long nodeId) {
    return voters.contains(nodeId) || nonVoters.contains(nodeId) || learners.contains(nodeId);
  }

  /** Returns the voters and non-voters. */
  public List<Long> getFilledReplicas() {
    return nonVoters.isEmpty()
        ? voters
        : Stream.concat(voters.stream(), nonVoters.stream()).toList();
  }

  /** Returns the voters, non-voters and learners. */
  public List<Long> getReplicas() {
    return Stream.of(voters, nonVoters, learners).flatMap(List::stream).toList();
  }

  /** Returns whether more than half of the voters satisfy {@code condition}. */
  public boolean hasMajority(LongPredicate condition) {
    int matchCount = 0;
    for (long voter : voters) {
      matchCount += condition.test(voter) ? 1 : 0;
    }
    return 2 * matchCount > voters.size();
  }

  public Range withSpan(Span newSpan) {
    return new Range(newSpan, epoch, voters, nonVoters, learners, targetVoters, targetNonVoters);
  }

  public Range withEpoch(long newEpoch) {
    return new Range(span, newEpoch, voters, nonVoters, learners, targetVoters, targetNonVoters);
  }

  private static List<Long> sortNodeIds(List<Long> nodeIds) {
    return Comparators.isInStrictOrder(nodeIds, Long::compare)
        ? List.copyOf(nodeIds)
        : nodeIds.stream().distinct().sorted().toList();
  }
}

package org.nunatak.sequencer.coordination;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.placement.PlacementAction;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.leader.NodeTracker;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/**
 * Carries out splits, merges and moves. A replica joins as a learner, becomes a non-voter when it
 * is filled, and then a voter. An outgoing voter stays as a non-voter until a majority of the new
 * voters has fsynced the switch. A switch that would fail a staging load waits for its end, unless
 * the range lacks a majority.
 */
public final class RangeReconfigurer {
  private final LeaderContext context;
  private final StagedLayouts stagedLayouts;
  private final WarmUpTracker warmUp = new WarmUpTracker();

  public RangeReconfigurer(LeaderContext context) {
    this.context = context;
    stagedLayouts = new StagedLayouts(context.getState());
  }

  /** Starts the range actions that still apply, all in one record. */
  public void startActions(List<PlacementAction> actions) {
    observeLoads();
    List<Range> changed = new ArrayList<>();
    for (PlacementAction action : actions) {
      List<Range> result =
          switch (action) {
            case PlacementAction.Split split -> splitRange(split);
            case PlacementAction.Merge merge -> mergeRanges(merge.span());
            case PlacementAction.Relocate relocate -> relocateRange(relocate);
            case PlacementAction.RemoveNode _ -> List.of();
          };
      if (result.stream()
          .noneMatch(range -> changed.stream().map(Range::span).anyMatch(range.span()::overlaps))) {
        changed.addAll(result);
      }
    }
    appendChanges(changed);
  }

  /** Takes the next step for each range whose replicas have made the required progress. */
  public void advanceMoves() {
    warmUp.observeMembers(context.nodes(), context.committedLog().getHead().position());
    observeLoads();
    List<Range> changed = new ArrayList<>();
    for (Range range : context.getState().getRangeMap().getRanges()) {
      if (!range.isSettled()) {
        Range next = advanceMove(range);
        if (!next.equals(range)) {
          changed.add(next);
        }
      }
    }
    appendChanges(changed);
  }

  private void observeLoads() {
    stagedLayouts.observeLoads(context.getState(), context.appender().getLastPosition());
  }

  private Range advanceMove(Range range) {
    NodeTracker nodes = context.nodes();
    // A replica that has missed a load copies it first, or commits would wait for that copy.
    long filledPosition = Math.max(range.epoch(), stagedLayouts.getMissedLoadPosition());
    Predicate<Long> isFilled = nodeId -> nodes.isDurable(nodeId, range.span(), filledPosition);
    List<Long> voters = range.voters();
    List<Long> nonVoters = concatenate(range.nonVoters(), filter(range.learners(), isFilled));
    List<Long> learners = filter(range.learners(), isFilled.negate());
    if (voters.equals(range.targetVoters())) {
      if (nodes.isDurable(range, range.epoch())) {
        nonVoters = filter(nonVoters, range.targetNonVoters()::contains);
      }
    } else if (Collections.disjoint(learners, range.targetVoters())
        && 2 * filter(range.targetVoters(), isFilled).size() > range.targetVoters().size()
        && (stagedLayouts.isStagedOnTargetVoters(range) || !nodes.isAvailable(range))
        && !warmUp.isSwitchEarly(range, nodes)) {
      nonVoters =
          filter(concatenate(voters, nonVoters), nodeId -> !range.targetVoters().contains(nodeId));
      voters = range.targetVoters();
    }
    return new Range(
        range.span(),
        range.epoch(),
        voters,
        nonVoters,
        learners,
        range.targetVoters(),
        range.targetNonVoters());
  }

  private List<Range> splitRange(PlacementAction.Split split) {
    Range range = findExactRange(split.span());
    if (range == null) {
      return List.of();
    }
    List<Range> parts = new ArrayList<>();
    Span span = range.span();
    Key start = span.getStart();
    for (Key key : split.keys()) {
      boolean isValidBoundary =
          !span.isLexicon()
              || (key.first() < TermIds.SHARD_COUNT
                  && key.equals(Span.getShardKey((int) key.first())));
      if (isValidBoundary && start.compareTo(key) < 0 && span.interval().contains(key)) {
        parts.add(range.withSpan(Span.of(span.keyspace(), start, key)));
        start = key;
      }
    }
    parts.add(range.withSpan(Span.of(span.keyspace(), start, span.getEnd())));
    return parts.size() > 1 ? parts : List.of();
  }

  private List<Range> mergeRanges(Span span) {
    List<Range> parts = context.getState().getRangeMap().findRanges(span);
    Range first = parts.getFirst();
    boolean isMergeable =
        parts.size() > 1
            && first.span().getStart().equals(span.getStart())
            && parts.getLast().span().getEnd().equals(span.getEnd())
            && parts.stream()
                .allMatch(part ->
                    part.isSettled()
                        && part.voters().equals(first.voters())
                        && part.nonVoters().equals(first.nonVoters()));
    return isMergeable ? List.of(first.withSpan(span)) : List.of();
  }

  private List<Range> relocateRange(PlacementAction.Relocate relocate) {
    Range range = findExactRange(relocate.span());
    List<Long> targetNonVoters =
        filter(relocate.nonVoters(), nodeId -> !relocate.voters().contains(nodeId));
    List<Long> targets = concatenate(relocate.voters(), targetNonVoters);
    if (range == null
        || relocate.voters().isEmpty()
        || targets.stream().anyMatch(nodeId -> context.getState().findNode(nodeId) == null)) {
      return List.of();
    }
    List<Long> learners =
        filter(
            targets,
            nodeId -> !range.voters().contains(nodeId) && !range.nonVoters().contains(nodeId));
    Range next =
        new Range(
            range.span(),
            range.epoch(),
            range.voters(),
            range.nonVoters(),
            learners,
            relocate.voters(),
            targetNonVoters);
    return next.equals(range) ? List.of() : List.of(next);
  }

  private @Nullable Range findExactRange(Span span) {
    Range range = context.getState().getRangeMap().findRange(span.keyspace(), span.getStart());
    return range.span().equals(span) ? range : null;
  }

  private void appendChanges(List<Range> changed) {
    if (!changed.isEmpty()) {
      context.appender().append(new LogRecord.ReplaceRanges(changed));
    }
  }

  private static List<Long> filter(List<Long> nodeIds, Predicate<Long> condition) {
    return nodeIds.stream().filter(condition).toList();
  }

  private static List<Long> concatenate(List<Long> first, List<Long> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}

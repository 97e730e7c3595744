package org.nunatak.sequencer.admission;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.TermShards;
import org.nunatak.sequencer.leader.AcknowledgementTracker.RangeCursor;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Finds the ranges on which a record must be durable before it is acknowledged. */
final class TouchedRanges {
  private TouchedRanges() {}

  static List<Range> find(LogRecord record, RangeMap rangeMap) {
    BitSet indexes = new BitSet(rangeMap.getRanges().size());
    BitSet shards = new BitSet(TermIds.SHARD_COUNT);
    switch (record) {
      case LogRecord.Commit commit -> {
        addQuads(commit.adds(), rangeMap, indexes, shards);
        addQuads(commit.retractions(), rangeMap, indexes, shards);
      }
      case LogRecord.Intern(TermBatch terms, long[] _) -> {
        for (int index = 0; index < terms.getCount(); index++) {
          shards.set(TermShards.getShard(terms, index));
        }
      }
      case LogRecord.InternStaged intern ->
          intern.spans().forEach(span -> span.getShards().forEach(shards::set));
      case LogRecord.Publish publish -> {
        for (LogRecord.StagedSpan staged : publish.spans()) {
          int first = rangeMap.findIndex(staged.span().keyspace(), staged.span().getStart());
          indexes.set(first, first + rangeMap.findRanges(staged.span()).size());
        }
        if (publish.correction() != null) {
          addQuads(publish.correction().adds(), rangeMap, indexes, shards);
          addQuads(publish.correction().retractions(), rangeMap, indexes, shards);
        }
        shards.set(0, TermIds.SHARD_COUNT);
      }
      default -> {}
    }
    List<Range> ranges = new ArrayList<>(rangeMap.findLexiconRanges(shards.stream()));
    indexes.stream().mapToObj(rangeMap.getRanges()::get).forEach(ranges::add);
    return ranges;
  }

  /** Any term may be new, so the shards of all terms count as touched. */
  static RangeCursor createCursor(LogRecord record) {
    return record instanceof LogRecord.Commit commit
        ? new CommitCursor(commit)
        : (rangeMap, isDurable) ->
            find(record, rangeMap).stream().filter(isDurable.negate()).findFirst().orElse(null);
  }

  /** Visits the same ranges as {@link #find}, one quad at a time. */
  private static final class CommitCursor implements RangeCursor {
    private static final IndexOrder[] ORDERS = IndexOrder.values();

    private final long[] adds;
    private final long[] retractions;

    /** The offset of the current quad in the adds, followed by the retractions. */
    private int offset;

    CommitCursor(LogRecord.Commit commit) {
      adds = commit.adds();
      retractions = commit.retractions();
    }

    @Override
    public @Nullable Range findPendingRange(RangeMap rangeMap, Predicate<Range> isDurable) {
      for (; offset < adds.length + retractions.length; offset += IndexOrder.COLUMN_COUNT) {
        Range range =
            offset < adds.length
                ? findQuadRange(adds, offset, rangeMap, isDurable)
                : findQuadRange(retractions, offset - adds.length, rangeMap, isDurable);
        if (range != null) {
          return range;
        }
      }
      return null;
    }

    private static @Nullable Range findQuadRange(
        long[] quads, int quadOffset, RangeMap rangeMap, Predicate<Range> isDurable) {
      for (int column = 0; column < IndexOrder.COLUMN_COUNT; column++) {
        int shard = TermShards.findShard(quads[quadOffset + column]);
        if (shard != TermShards.NONE && !isDurable.test(rangeMap.getShardRange(shard))) {
          return rangeMap.getShardRange(shard);
        }
      }
      for (IndexOrder order : ORDERS) {
        if (order.includesGraph(quads[quadOffset + IndexOrder.COLUMN_COUNT - 1])) {
          Range range = rangeMap.findRange(Keyspace.of(order), order.getKey(quads, quadOffset));
          if (!isDurable.test(range)) {
            return range;
          }
        }
      }
      return null;
    }
  }

  private static void addQuads(long[] quads, RangeMap rangeMap, BitSet indexes, BitSet shards) {
    rangeMap.findQuadIndexes(quads, indexes);
    for (long id : quads) {
      int shard = TermShards.findShard(id);
      if (shard != TermShards.NONE) {
        shards.set(shard);
      }
    }
  }
}

package org.nunatak.sequencer.admission;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.TermShards;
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

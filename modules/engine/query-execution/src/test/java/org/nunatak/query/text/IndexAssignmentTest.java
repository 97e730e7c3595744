package org.nunatak.query.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

class IndexAssignmentTest {
  private static final int NODE_COUNT = 48;

  @Test
  void givesEachShardOnePrimaryAndOneStandbyEvenly() {
    IndexAssignment assignment = IndexAssignment.assignRanges(createRangeMap(0));
    for (boolean includesStandby : new boolean[] {false, true}) {
      int[] indexerCounts = new int[TermIds.SHARD_COUNT];
      for (long node = 0; node < NODE_COUNT; node++) {
        assignment.findShards(node, includesStandby).stream()
            .forEach(shard -> indexerCounts[shard]++);
        assertThat(assignment.findShards(node, false).cardinality()).isLessThanOrEqualTo(7);
      }
      assertThat(indexerCounts).containsOnly(includesStandby ? 2 : 1);
    }
  }

  @Test
  void keepsMostPrimariesWhenNodeIsReplaced() {
    IndexAssignment before = IndexAssignment.assignRanges(createRangeMap(0));
    IndexAssignment after = IndexAssignment.assignRanges(createRangeMap(NODE_COUNT));

    assertThat(before.rangeMap().getRanges(Keyspace.LEXICON))
        .filteredOn(range ->
            !before.listIndexers(range).getFirst().equals(after.listIndexers(range).getFirst()))
        .hasSizeLessThanOrEqualTo(16);
  }

  private static RangeMap createRangeMap(long firstNodeId) {
    List<Range> ranges = new ArrayList<>();
    for (Keyspace keyspace : Keyspace.values()) {
      int rangeCount = keyspace == Keyspace.LEXICON ? TermIds.SHARD_COUNT : 1;
      for (int shard = 0; shard < rangeCount; shard++) {
        Key end = shard + 1 == rangeCount ? Key.MAX : Span.getShardKey(shard + 1);
        List<Long> voters =
            LongStream.of(shard, shard + 7L, shard + 19L)
                .mapToObj(node -> node % NODE_COUNT == 0 ? firstNodeId : node % NODE_COUNT)
                .toList();
        ranges.add(Range.of(Span.of(keyspace, Span.getShardKey(shard), end), 0, voters));
      }
    }
    return new RangeMap(ranges);
  }
}

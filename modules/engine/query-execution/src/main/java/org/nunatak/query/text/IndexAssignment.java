package org.nunatak.query.text;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;

/**
 * The replicas that index each lexicon range: a primary, which searches ask, and a standby if its
 * disk has space. Every node derives the same assignment from the range map. Rendezvous hashing
 * with bounded loads keeps most of it when a replica moves.
 *
 * @param voterOrders by the first shard of each range, its voters with the primary and standby
 *     first
 */
record IndexAssignment(RangeMap rangeMap, Map<Integer, List<Long>> voterOrders) {
  /** A node avoids being the primary of more than this multiple of an even share. */
  private static final double MAX_LOAD_FACTOR = 1.2;

  static IndexAssignment assignRanges(RangeMap rangeMap) {
    List<Range> ranges = rangeMap.getRanges(Keyspace.LEXICON);
    Map<Long, Double> freeShardCounts = new HashMap<>();
    for (Range range : ranges) {
      double share = MAX_LOAD_FACTOR * range.span().getShards().count() / range.voters().size();
      range.voters().forEach(voter -> freeShardCounts.merge(voter, share, Double::sum));
    }
    Map<Integer, List<Long>> voterOrders = new HashMap<>();
    for (Range range : ranges) {
      int firstShard = range.span().getFirstShard();
      double shardCount = range.span().getEndShard() - firstShard;
      List<Long> voters = new ArrayList<>(range.voters());
      voters.sort(
          Comparator.comparingDouble((Long voter) ->
                  Math.max(0, shardCount - freeShardCounts.getOrDefault(voter, 0.0)))
              .thenComparingLong(
                  voter -> HashCommon.murmurHash3(HashCommon.mix(voter) + firstShard)));
      freeShardCounts.merge(voters.getFirst(), -shardCount, Double::sum);
      voterOrders.put(firstShard, voters);
    }
    return new IndexAssignment(rangeMap, voterOrders);
  }

  /** Returns the primary and any standby of {@code range}. */
  List<Long> listIndexers(Range range) {
    List<Long> voters = voterOrders.getOrDefault(range.span().getFirstShard(), List.of());
    return voters.subList(0, Math.min(2, voters.size()));
  }

  boolean hasStandbys() {
    return voterOrders.values().stream().anyMatch(voters -> voters.size() > 1);
  }

  /**
   * Returns the shards that {@code nodeId} indexes as the primary, or else as the standby, by the
   * other indexer.
   */
  Map<Long, BitSet> groupShardsByPartner(long nodeId, boolean isPrimary) {
    Map<Long, BitSet> shardsByPartner = new TreeMap<>();
    for (Range range : rangeMap.getRanges(Keyspace.LEXICON)) {
      List<Long> indexers = listIndexers(range);
      if (indexers.size() == 2 && indexers.get(isPrimary ? 0 : 1) == nodeId) {
        shardsByPartner
            .computeIfAbsent(indexers.get(isPrimary ? 1 : 0), _ -> new BitSet())
            .set(range.span().getFirstShard(), range.span().getEndShard());
      }
    }
    return shardsByPartner;
  }

  BitSet findShards(long nodeId, boolean includesStandby) {
    BitSet shards = new BitSet();
    for (Range range : rangeMap.getRanges(Keyspace.LEXICON)) {
      int rank = listIndexers(range).indexOf(nodeId);
      if (rank == 0 || (rank > 0 && includesStandby)) {
        shards.set(range.span().getFirstShard(), range.span().getEndShard());
      }
    }
    return shards;
  }
}

package org.nunatak.sequencer;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** The metadata of a new cluster, whose keyspaces are already cut so that they can be spread. */
final class InitialMetadata {
  private static final int LEXICON_RANGE_COUNT = 16;

  /** The tags that separate minted IRIs, other minted terms, templated IRIs and inline literals. */
  private static final ImmutableList<Integer> BOUNDARY_TAGS =
      ImmutableList.of(
          TermIds.getMintedTag(TermKind.BLANK), TermIds.TAG_TEMPLATED_IRI, TermIds.TAG_BOOLEAN);

  private InitialMetadata() {}

  static ClusterMetadata create(NodeInfo founder, int replicationFactor, int clusterVersion) {
    List<Long> nodeIds = List.of(founder.getNodeId());
    List<Range> ranges = new ArrayList<>();
    for (Keyspace keyspace : Keyspace.values()) {
      Key start = Key.MIN;
      for (Key boundary : getBoundaries(keyspace)) {
        ranges.add(Range.of(Span.of(keyspace, start, boundary), 0, nodeIds));
        start = boundary;
      }
      ranges.add(Range.of(Span.of(keyspace, start, Key.MAX), 0, nodeIds));
    }
    return new ClusterMetadata(
        replicationFactor,
        List.of(founder),
        nodeIds,
        ranges,
        List.of(),
        0,
        clusterVersion,
        List.of(),
        List.of(),
        0,
        List.of(),
        List.of(),
        0,
        List.of(),
        List.of(),
        null);
  }

  private static List<Key> getBoundaries(Keyspace keyspace) {
    if (keyspace == Keyspace.LEXICON) {
      return IntStream.range(1, LEXICON_RANGE_COUNT)
          .mapToObj(index -> Span.getShardKey(index * TermIds.SHARD_COUNT / LEXICON_RANGE_COUNT))
          .toList();
    }
    return BOUNDARY_TAGS.stream().map(tag -> new Key(TermIds.createId(tag, 0), 0, 0, 0)).toList();
  }
}

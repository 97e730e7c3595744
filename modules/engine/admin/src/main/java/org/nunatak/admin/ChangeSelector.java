package org.nunatak.admin;

import java.util.Arrays;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * The part of a {@link ChangeFilter} that replicas evaluate. {@code subjectId} and {@code
 * predicateId} may be {@link PatternSet#WILDCARD}. {@code graphIds} ascend; null selects all
 * graphs.
 */
record ChangeSelector(long subjectId, long predicateId, long @Nullable [] graphIds, boolean isNet) {
  static final ChangeSelector ALL_NET_CHANGES =
      new ChangeSelector(PatternSet.WILDCARD, PatternSet.WILDCARD, null, true);

  static ChangeSelector resolveFilter(
      ChangeFilter filter, TermDictionary dictionary, long snapshot) {
    GraphSelection graphs = filter.graphs();
    return new ChangeSelector(
        findId(filter.subject(), dictionary, snapshot),
        findId(filter.predicateIri(), dictionary, snapshot),
        graphs == null ? null : graphs.findKnownGraphIds(dictionary, snapshot),
        filter.isNet());
  }

  private static long findId(@Nullable String name, TermDictionary dictionary, long snapshot) {
    if (name == null) {
      return PatternSet.WILDCARD;
    }
    Node node =
        name.startsWith(ChangeFilter.BLANK_NODE_PREFIX)
            ? NodeFactory.createBlankNode(name.substring(ChangeFilter.BLANK_NODE_PREFIX.length()))
            : NodeFactory.createURI(name);
    return dictionary.findIds(TermBatch.fromNodes(List.of(node)), snapshot)[0];
  }

  /** Returns disjoint spans of one index order that contain all selected statements. */
  List<Span> listSpans() {
    if (subjectId == TermIds.UNBOUND || predicateId == TermIds.UNBOUND) {
      return List.of();
    }
    if (subjectId != PatternSet.WILDCARD) {
      return List.of(
          predicateId == PatternSet.WILDCARD
              ? createPrefixSpan(Keyspace.SPO, subjectId)
              : Span.of(
                  Keyspace.SPO,
                  new Key(subjectId, predicateId, 0, 0),
                  new Key(subjectId, predicateId + 1, 0, 0)));
    }
    if (graphIds != null && !includesGraph(IndexOrder.DEFAULT_GRAPH)) {
      return Arrays.stream(graphIds).mapToObj(id -> createPrefixSpan(Keyspace.GSPO, id)).toList();
    }
    return List.of(
        predicateId == PatternSet.WILDCARD
            ? Span.ofAll(Keyspace.SPO)
            : createPrefixSpan(Keyspace.POS, predicateId));
  }

  boolean includesQuad(Key quad) {
    return (subjectId == PatternSet.WILDCARD || subjectId == quad.first())
        && (predicateId == PatternSet.WILDCARD || predicateId == quad.second())
        && includesGraph(quad.fourth());
  }

  /** Returns SPO keys that include all selected statements. */
  KeyInterval getSubjectInterval() {
    return subjectId == PatternSet.WILDCARD
        ? KeyInterval.ALL
        : createPrefixSpan(Keyspace.SPO, subjectId).interval();
  }

  boolean includesGraph(long graphId) {
    return graphIds == null || Arrays.binarySearch(graphIds, graphId) >= 0;
  }

  private static Span createPrefixSpan(Keyspace keyspace, long id) {
    return Span.of(keyspace, new Key(id, 0, 0, 0), new Key(id + 1, 0, 0, 0));
  }
}

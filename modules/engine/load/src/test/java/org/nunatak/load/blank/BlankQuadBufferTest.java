package org.nunatak.load.blank;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

@Timeout(60)
class BlankQuadBufferTest {
  private static final long HEAP_BYTES = 1 << 30;
  private static final int NEW_NODE_OFFSET = 1 << 20;

  private final Random random = new Random(1);

  @Test
  void keepsEveryNodeOfAnUnchangedGraph() {
    for (int round = 0; round < 2000; round++) {
      List<List<Long>> stored = createRandomQuads();

      assertThat(replaceQuads(stored, relabelNodes(stored), HEAP_BYTES))
          .isEqualTo(Set.copyOf(stored));
    }
  }

  @Test
  void storesAGraphIsomorphicToTheInputAndReusesOnlyUnchangedNodes() {
    int reusedNodeCount = 0;
    for (int round = 0; round < 500; round++) {
      List<List<Long>> stored = createRandomQuads();
      List<List<Long>> edited = new ArrayList<>(stored.subList(1, stored.size()));
      edited.add(createRandomQuads().getFirst());
      List<List<Long>> input = relabelNodes(edited);

      Set<List<Long>> result = replaceQuads(stored, input, HEAP_BYTES);

      assertThat(toGraph(result).isIsomorphicWith(toGraph(input))).isTrue();
      Set<Long> reusedNodes = Sets.intersection(listBlankNodes(result), listBlankNodes(stored));
      assertThat(listBlankNodes(Sets.symmetricDifference(result, Set.copyOf(stored))))
          .noneMatch(reusedNodes::contains);
      reusedNodeCount += reusedNodes.size();
    }
    assertThat(reusedNodeCount).isGreaterThan(500);
  }

  @Test
  void keepsIdenticalNodesDistinct() {
    List<List<Long>> twins =
        IntStream.range(0, 3).mapToObj(node -> createQuad(getBlank(node), 0, getIri(0))).toList();

    assertThat(replaceQuads(twins.subList(0, 2), relabelNodes(twins), HEAP_BYTES))
        .hasSize(3)
        .containsAll(twins.subList(0, 2));
  }

  @Test
  void reusesNoNodeOfAGraphThatDiffersOnlyInItsCycles() {
    // In both, every node has one edge of each predicate in each direction.
    List<List<Long>> input = relabelNodes(createRing(3));

    assertThat(replaceQuads(createRing(2), input, HEAP_BYTES)).isEqualTo(Set.copyOf(input));
    assertThat(replaceQuads(createRing(3), input, HEAP_BYTES)).isEqualTo(Set.copyOf(createRing(3)));
  }

  @Test
  void keepsOneIdForANodeThatAlsoNamesAGraph() {
    List<Long> description = createQuad(getBlank(0), 0, getIri(0));
    List<List<Long>> input =
        relabelNodes(List.of(description, List.of(getIri(0), getIri(0), getIri(0), getBlank(0))));

    assertThat(replaceQuads(List.of(description), input, HEAP_BYTES)).isEqualTo(Set.copyOf(input));
  }

  @Test
  void matchesALongListOfEqualItemsIfItHasTheMemory() {
    List<List<Long>> stored = new ArrayList<>();
    for (int node = 0; node < 50_000; node++) {
      stored.add(createQuad(getBlank(node), 0, getIri(0)));
      stored.add(createQuad(getBlank(node), 1, getBlank(node + 1)));
    }
    List<List<Long>> input = relabelNodes(stored);

    assertThat(replaceQuads(stored, input, HEAP_BYTES)).isEqualTo(new HashSet<>(stored));
    assertThat(replaceQuads(stored, input, HEAP_BYTES / 6)).isEqualTo(new HashSet<>(input));
  }

  private static Set<List<Long>> replaceQuads(
      List<List<Long>> stored, List<List<Long>> input, long heapBytes) {
    List<Long> cells = new ArrayList<>();
    try (RequestAccount memory = new NodeMemory(heapBytes).openRequest("user");
        BlankQuadBuffer buffer = new BlankQuadBuffer(memory)) {
      buffer.addStoredQuads(toCells(stored), stored.size());
      for (List<List<Long>> batch : Lists.partition(input, 1000)) {
        cells.addAll(Longs.asList(buffer.addNewQuads(toCells(batch))));
      }
      cells.addAll(Longs.asList(buffer.removeNewQuads()));
    }
    return new HashSet<>(Lists.partition(cells, 4));
  }

  private List<List<Long>> createRandomQuads() {
    int nodeCount = 1 + random.nextInt(30);
    List<List<Long>> quads = new ArrayList<>();
    for (int remaining = 2 + random.nextInt(20); remaining > 0; remaining--) {
      quads.add(createQuad(selectTerm(nodeCount), random.nextInt(2), selectTerm(nodeCount)));
    }
    return quads;
  }

  private long selectTerm(int nodeCount) {
    return random.nextInt(4) == 0 ? getIri(random.nextInt(2)) : getBlank(random.nextInt(nodeCount));
  }

  private static List<List<Long>> createRing(int chordLength) {
    List<List<Long>> quads = new ArrayList<>();
    for (int node = 0; node < 7; node++) {
      quads.add(createQuad(getBlank(node), 0, getBlank((node + 1) % 7)));
      quads.add(createQuad(getBlank(node), 1, getBlank((node + chordLength) % 7)));
    }
    return quads;
  }

  /** Returns the quads in another order, with new blank nodes in another order. */
  private List<List<Long>> relabelNodes(List<List<Long>> quads) {
    int mask = NEW_NODE_OFFSET + random.nextInt(NEW_NODE_OFFSET);
    List<List<Long>> result = new ArrayList<>();
    for (List<Long> quad : quads) {
      result.add(
          quad.stream()
              .map(id -> TermIds.isBlank(id) ? getBlank(TermIds.getCounter(id) ^ mask) : id)
              .toList());
    }
    Collections.shuffle(result, random);
    return result;
  }

  private static Set<Long> listBlankNodes(Collection<List<Long>> quads) {
    return quads.stream()
        .flatMap(List::stream)
        .filter(TermIds::isBlank)
        .collect(Collectors.toSet());
  }

  private static Graph toGraph(Collection<List<Long>> quads) {
    Graph graph = GraphMemFactory.createDefaultGraph();
    quads.forEach(quad -> graph.add(toNode(quad.get(0)), toNode(quad.get(1)), toNode(quad.get(2))));
    return graph;
  }

  private static Node toNode(long id) {
    return TermIds.isBlank(id)
        ? NodeFactory.createBlankNode("b" + id)
        : NodeFactory.createURI("urn:" + id);
  }

  private static long[] toCells(List<List<Long>> quads) {
    return quads.stream().flatMap(List::stream).mapToLong(Long::longValue).toArray();
  }

  private static List<Long> createQuad(long subject, int predicateIndex, long object) {
    return List.of(subject, getIri(predicateIndex), object, 0L);
  }

  private static long getIri(int index) {
    return TermIds.createMintedId(TermKind.IRI, index, 0);
  }

  private static long getBlank(long index) {
    return TermIds.createMintedId(TermKind.BLANK, index, 0);
  }
}

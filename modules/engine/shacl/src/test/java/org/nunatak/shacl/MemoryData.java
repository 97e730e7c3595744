package org.nunatak.shacl;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.vocabulary.OWL;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.apache.jena.vocabulary.XSD;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/** Graphs on the heap, which counts the rounds of its reads. */
final class MemoryData implements DataSource {
  final Set<Key> quads = new LinkedHashSet<>();
  int roundCount;
  int readQuadCount;
  private final List<Node> nodes = new ArrayList<>(List.of(Node.ANY));

  private final Map<Node, Long> idsByNode = new HashMap<>();

  static List<Triple> parseTriples(String text) {
    return ShapeTurtle.parseTriples(
        "PREFIX : <urn:x:> PREFIX sh: <%s> PREFIX rdf: <%s> PREFIX rdfs: <%s> PREFIX owl: <%s> PREFIX xsd: <%s> "
                .formatted(SHACL.getURI(), RDF.getURI(), RDFS.getURI(), OWL.getURI(), XSD.getURI())
            + text);
  }

  ShapeModel createModel(String shapesText) {
    return createModel(shapesText, GraphScope.ALL, GraphScope.NONE);
  }

  ShapeModel createModel(String shapesText, GraphScope dataGraphs, GraphScope referenceGraphs) {
    return new ShapeModel(
        parseTriples(shapesText),
        dataGraphs,
        referenceGraphs,
        terms ->
            IntStream.range(0, terms.getCount())
                .mapToLong(index -> internNode(terms.getNode(index)))
                .toArray());
  }

  long internNode(Node node) {
    return idsByNode.computeIfAbsent(
        node,
        _ -> {
          nodes.add(node);
          return nodes.size() - 1L;
        });
  }

  List<Key> parseQuads(String text) {
    return parseTriples(text).stream()
        .map(triple ->
            new Key(
                internNode(triple.getSubject()),
                internNode(triple.getPredicate()),
                internNode(triple.getObject()),
                0))
        .toList();
  }

  /** Returns the report of a write that adds all {@link #quads}, with at most 100 results. */
  ShapeReport validateQuads(ShapeModel model) {
    ShapeReport report = ShapeReport.createForWrite(GraphScope.ALL);
    Deadline deadline = Deadline.createUnlimited();
    try (MemoryAccount _ = deadline.getMemory();
        FocusValidator validator = new FocusValidator(model, null, deadline)) {
      quads.forEach(quad -> validator.addChange(quad, false));
      validator.addTargetNodes(0);
      validator.validateNodes(
          this,
          Map.of(),
          PatternSet.createScope(),
          (focus, results) ->
              report.addResults(
                  new ShapeRules.Binding("urn:shapes", GraphScope.ALL, ""), null, focus, results));
    }
    return report;
  }

  static ShapeReport validateText(String shapesText, String dataText) {
    MemoryData data = new MemoryData();
    ShapeModel model = data.createModel(shapesText);
    model.checkWellFormed();
    data.quads.addAll(data.parseQuads(dataText));
    return data.validateQuads(model);
  }

  void replaceQuads(Set<Key> newQuads) {
    quads.clear();
    quads.addAll(newQuads);
  }

  /** Returns samples of {@code rowLimit} of {@code baseQuads}, which have become {@link #quads}. */
  SampleSource createSamples(Set<Key> baseQuads, List<Key> adds, int rowLimit) {
    return (patterns, _) ->
        Maps.toMap(
            patterns,
            pattern -> {
              Predicate<Key> isMatch = quad -> DataSource.listPatterns(quad).contains(pattern);
              List<Key> stored = baseQuads.stream().filter(isMatch).toList();
              readQuadCount += Math.min(rowLimit, stored.size());
              return new SampleSource.Sample(
                  stored.stream()
                      .limit(rowLimit)
                      .filter(quads::contains)
                      .collect(Collectors.toSet()),
                  adds.stream().filter(isMatch).toList(),
                  stored.size() <= rowLimit);
            });
  }

  Graph copyGraph() {
    return copyGraph(_ -> true);
  }

  Graph copyGraph(Predicate<Key> filter) {
    Graph graph = GraphMemFactory.createDefaultGraph();
    quads.stream()
        .filter(filter)
        .forEach(quad ->
            graph.add(
                nodes.get((int) quad.first()),
                nodes.get((int) quad.second()),
                nodes.get((int) quad.third())));
    return graph;
  }

  @Override
  public void readMatches(Map<Key, Set<Key>> quadsByPattern, MemoryAccount memory) {
    roundCount += quadsByPattern.isEmpty() ? 0 : 1;
    for (Key quad : quads) {
      DataSource.listPatternsOfAllGraphs(quad)
          .forEach(pattern -> quadsByPattern.getOrDefault(pattern, new HashSet<>()).add(quad));
    }
    quadsByPattern.values().forEach(matches -> readQuadCount += matches.size());
  }

  @Override
  public void readTerms(long[] ids, MemoryAccount memory, BiConsumer<Long, Node> consumer) {
    Arrays.stream(ids).forEach(id -> consumer.accept(id, nodes.get((int) id)));
  }
}

package org.nunatak.shacl;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.Node;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.vocabulary.OWL;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.apache.jena.vocabulary.XSD;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/** A default graph on the heap, which counts the rounds of its reads. */
final class MemoryData implements DataSource {
  final Set<Key> quads = new LinkedHashSet<>();
  int roundCount;
  private final List<Node> nodes = new ArrayList<>(List.of(Node.ANY));

  static Graph parseTurtle(String text) {
    return RDFParser.fromString(
            "PREFIX : <urn:x:> PREFIX sh: <%s> PREFIX rdf: <%s> PREFIX rdfs: <%s> PREFIX owl: <%s> PREFIX xsd: <%s> "
                    .formatted(
                        SHACL.getURI(), RDF.getURI(), RDFS.getURI(), OWL.getURI(), XSD.getURI())
                + text,
            Lang.TURTLE)
        .toGraph();
  }

  ShapeModel createModel(String shapesText) {
    return new ShapeModel(
        ShapeSyntax.parseShapes(parseTurtle(shapesText)),
        terms ->
            IntStream.range(0, terms.getCount())
                .mapToLong(index -> internNode(terms.getNode(index)))
                .toArray());
  }

  long internNode(Node node) {
    if (!nodes.contains(node)) {
      nodes.add(node);
    }
    return nodes.indexOf(node);
  }

  List<Key> parseQuads(String text) {
    return parseTurtle(text)
        .find()
        .mapWith(triple ->
            new Key(
                internNode(triple.getSubject()),
                internNode(triple.getPredicate()),
                internNode(triple.getObject()),
                0))
        .toList();
  }

  Graph copyGraph() {
    Graph graph = GraphMemFactory.createDefaultGraph();
    quads.forEach(quad ->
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
      DataSource.listPatterns(quad)
          .forEach(pattern -> quadsByPattern.getOrDefault(pattern, new HashSet<>()).add(quad));
    }
  }

  @Override
  public void readTerms(long[] ids, MemoryAccount memory, BiConsumer<Long, Node> consumer) {
    Arrays.stream(ids).forEach(id -> consumer.accept(id, nodes.get((int) id)));
  }
}

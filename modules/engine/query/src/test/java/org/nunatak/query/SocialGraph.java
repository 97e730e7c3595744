package org.nunatak.query;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.core.Quad;

/** A seeded, skewed graph that is large enough for many batches, threads and spill files. */
final class SocialGraph {
  static final int PERSON_COUNT = 10_000;
  private static final int CITY_COUNT = 300;

  private final Random random = new Random(1);
  private final Set<Quad> quads = new LinkedHashSet<>();

  private SocialGraph() {}

  static Node createIri(String name) {
    return NodeFactory.createURI(EngineCluster.NAMESPACE + name);
  }

  static List<Quad> generateQuads() {
    SocialGraph graph = new SocialGraph();
    IntStream.range(0, PERSON_COUNT).forEach(graph::addPerson);
    for (int city = 1; city < CITY_COUNT; city++) {
      graph.addTriple(createIri("city" + city), "partOf", createIri("city" + city / 3));
    }
    return List.copyOf(graph.quads);
  }

  private void addPerson(int index) {
    Node person = createIri("person" + index);
    addTriple(person, "type", createIri(index % 1000 == 0 ? "Mayor" : "Person"));
    addTriple(person, "livesIn", createIri("city" + drawSkewed(CITY_COUNT)));
    addTriple(person, "name", NodeFactory.createLiteralString("name" + random.nextInt(1 << 20)));
    if (index % 4 != 0) {
      String age = (index % 50 == 1 ? "0" : "") + random.nextInt(90);
      addTriple(person, "age", NodeFactory.createLiteralDT(age, XSDDatatype.XSDinteger));
    }
    for (int i = index % 100 == 0 ? 60 : random.nextInt(4); i > 0; i--) {
      addTriple(person, "knows", createIri("person" + drawSkewed(PERSON_COUNT) / 100 * 100));
    }
    for (int i = index % 3; i > 0; i--) {
      Node city = createIri("city" + random.nextInt(2));
      quads.add(
          Quad.create(createIri("graph" + random.nextInt(20)), person, createIri("visited"), city));
    }
  }

  private int drawSkewed(int bound) {
    return (int) (bound * Math.pow(random.nextDouble(), 3));
  }

  private void addTriple(Node subject, String predicate, Node object) {
    quads.add(Quad.create(Quad.defaultGraphIRI, subject, createIri(predicate), object));
  }
}

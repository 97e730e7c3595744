package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.sparql.InferenceTest.PREFIXES;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphUtil;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.reasoner.ReasonerRegistry;
import org.apache.jena.reasoner.rulesys.GenericRuleReasoner;
import org.apache.jena.reasoner.rulesys.Rule;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RDFWriter;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.exec.RowSetRewindable;
import org.apache.jena.sparql.graph.GraphFactory;
import org.apache.jena.update.UpdateAction;
import org.apache.jena.vocabulary.OWL2;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.runtime.StoreException;

/** Compares inference with Jena's reasoners. {@code -DseedCount} sets the number of schemas. */
class InferenceDifferentialTest {
  /** The rules of docs/inference.md. A predicate {@code schema:x} stands for x in any graph. */
  private static final String RULES =
      """
      [(?p <schema:subPropertyOf> ?q) (?x ?p ?y) -> (?x ?q ?y)]
      [(?p <schema:equivalentProperty> ?q) -> (?p <schema:subPropertyOf> ?q) (?q <schema:subPropertyOf> ?p)]
      [(?p <schema:inverseOf> ?q) -> (?q <schema:inverseOf> ?p)]
      [(?p <schema:inverseOf> ?q) (?x ?p ?y) -> (?y ?q ?x)]
      [(?p <schema:type> owl:SymmetricProperty) -> (?p <schema:inverseOf> ?p)]
      [(?p <schema:type> owl:TransitiveProperty) (?x ?p ?y) (?y ?p ?z) notLiteral(?y) -> (?x ?p ?z)]
      [(?p <schema:domain> ?c) (?x ?p ?y) notLiteral(?x) -> (?x rdf:type ?c)]
      [(?p <schema:range> ?c) (?x ?p ?y) notLiteral(?y) -> (?y rdf:type ?c)]
      [(?c <schema:subClassOf> ?d) (?x rdf:type ?c) notLiteral(?x) -> (?x rdf:type ?d)]
      [(?c rdfs:subClassOf ?d) (?x rdf:type ?c) notLiteral(?x) notLiteral(?c) -> (?x rdf:type ?d)]
      [(?c <schema:equivalentClass> ?d) -> (?c <schema:subClassOf> ?d) (?d <schema:subClassOf> ?c)]
      [-> (rdfs:subClassOf <schema:edge> 'up')]
      [(?p <schema:subPropertyOf> ?q) (?q <schema:edge> ?direction) -> (?p <schema:edge> ?direction)]
      [(?p <schema:inverseOf> ?q) (?q <schema:edge> 'up') -> (?p <schema:edge> 'down')]
      [(?p <schema:inverseOf> ?q) (?q <schema:edge> 'down') -> (?p <schema:edge> 'up')]
      [(?p <schema:edge> 'up') (?p <schema:copy> ?copy) (?c ?copy ?d) -> (?c <schema:subClassOf> ?d)]
      [(?p <schema:edge> 'down') (?p <schema:copy> ?copy) (?d ?copy ?c) notLiteral(?c) -> (?c <schema:subClassOf> ?d)]
      [(?c owl:equivalentClass ?d) -> (?d owl:equivalentClass ?c) (?c rdfs:subClassOf ?d)]
      [(?p owl:equivalentProperty ?q) -> (?q owl:equivalentProperty ?p) (?p rdfs:subPropertyOf ?q)]
      [(?c rdfs:subClassOf ?d) -> (?c rdfs:subClassOf ?c) (?d rdfs:subClassOf ?d)]
      [(?p rdfs:subPropertyOf ?q) -> (?p rdfs:subPropertyOf ?p) (?q rdfs:subPropertyOf ?q)]
      [(?c <stated:type> owl:Class) -> (?c rdfs:subClassOf ?c)]
      [(?p <stated:type> rdf:Property) -> (?p rdfs:subPropertyOf ?p)]
      [-> (rdfs:subClassOf <schema:type> owl:TransitiveProperty)]
      [-> (rdfs:subPropertyOf <schema:type> owl:TransitiveProperty)]
      [-> (owl:equivalentClass <schema:type> owl:TransitiveProperty)]
      [-> (owl:equivalentProperty <schema:type> owl:TransitiveProperty)]
      """;

  private static final int QUERIES_PER_SEED = 30;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "1, NEVER, 0, false, false",
    "3, ALWAYS, 100000, false, false",
    "1, NEVER, 200000, true, false",
    "3, ALWAYS, 200003, true, false",
    "3, ALWAYS, 200006, true, false",
    "1, NEVER, 300000, true, true"
  })
  void agreesWithTheRulesOnRandomSchemas(
      int nodeCount,
      DistributionMode mode,
      int seedOffset,
      boolean describesVocabulary,
      boolean linksHierarchy) {
    List<String> differences = new ArrayList<>();
    List<String> refusals = new ArrayList<>();
    try (TestCluster cluster =
        new TestCluster(directory, nodeCount, DifferentialTest.createSettings(1024), _ -> false)) {
      DifferentialTest.setMode(cluster, mode);
      for (int seed : DifferentialTest.getSeeds(3)) {
        RandomInference generator = new RandomInference(seedOffset + seed, describesVocabulary);
        String quads = linksHierarchy ? generator.createHierarchyQuads() : generator.createQuads();
        String update = PREFIXES + "DROP ALL; INSERT DATA { %s }".formatted(quads);
        cluster.runUpdate(update);
        DatasetGraph expected = DatasetGraphFactory.create();
        UpdateAction.parseExecute(TestCluster.PREFIXES + update, expected);
        List<Triple> schema = copyAsSchema(expected);
        DatasetGraph merged = DatasetGraphFactory.create();
        UpdateAction.parseExecute(
            TestCluster.PREFIXES
                + update
                + "; MOVE SILENT :g0 TO DEFAULT; ADD SILENT :g1 TO DEFAULT",
            merged);
        applyRules(schema, expected);
        applyRules(schema, merged);
        for (int index = 0; index < QUERIES_PER_SEED; index++) {
          String query = PREFIXES + generator.createQuery();
          RowSetRewindable rows;
          try {
            rows = cluster.selectRows(query, TestCluster.createOptions().withInference());
          } catch (StoreException failure) {
            // A refusal must not hide later differences.
            refusals.add(
                "\nseed " + seed + ": " + failure.getMessage() + query.replace(PREFIXES, ""));
            continue;
          }
          String difference =
              new JenaOracle(
                      query.replace(RandomInference.DATASET, ""),
                      query.contains(RandomInference.DATASET) ? merged : expected)
                  .findDifference(rows);
          if (!difference.isEmpty()) {
            differences.add("\nseed " + seed + ": " + difference.replace(PREFIXES, ""));
          }
        }
      }
      assertThat(differences).isEmpty();
      assertThat(refusals).as("failed queries, beside no wrong answer").isEmpty();
      DifferentialTest.checkStages(cluster, mode);
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "NUNATAK_TEST_DATA", matches = ".+")
  void agreesWithTheOwlReasonerOnTheRelationOntology() {
    Graph ontology =
        RDFParser.source(
                Path.of(System.getenv("NUNATAK_TEST_DATA"), "real-data", "relation-ontology.owl"))
            .toGraph();
    Graph data = GraphFactory.createDefaultGraph();
    Random random = new Random(1);
    int individualCount = 400;
    ontology.stream(null, RDF.Nodes.type, OWL2.ObjectProperty.asNode())
        .map(Triple::getSubject)
        .filter(Node::isURI)
        .sorted(Comparator.comparing(Node::getURI))
        .forEach(property ->
            data.add(
                createIndividual(random.nextInt(individualCount)),
                property,
                createIndividual(random.nextInt(individualCount))));
    Graph premises = GraphFactory.createDefaultGraph();
    GraphUtil.addInto(premises, data);
    ontology.stream().filter(InferenceDifferentialTest::isSupportedAxiom).forEach(premises::add);
    Graph inferred = ReasonerRegistry.getOWLMicroReasoner().bind(premises);
    DatasetGraph expected = DatasetGraphFactory.create();
    for (int index = 0; index < individualCount; index++) {
      inferred.stream(createIndividual(index), Node.ANY, Node.ANY)
          .filter(triple ->
              !Set.of(RDFS.Nodes.Resource, OWL2.Thing.asNode()).contains(triple.getObject()))
          .filter(triple -> triple.getPredicate().isURI())
          .forEach(expected.getDefaultGraph()::add);
    }
    assertThat(expected.getDefaultGraph().size()).isGreaterThan(5 * data.size());

    try (TestCluster cluster = new TestCluster(directory, 1)) {
      DatasetGraph stored = DatasetGraphFactory.create(data);
      stored.addGraph(NodeFactory.createURI("urn:ontology"), ontology);
      byte[] quads =
          RDFWriter.source(stored).lang(Lang.NQUADS).asString().getBytes(StandardCharsets.UTF_8);
      RdfDocument document =
          new RdfDocument(new ByteArrayInputStream(quads), "application/n-quads");
      cluster
          .getService()
          .getGraphStore()
          .appendGraph(null, List.of(document), TestCluster.createOptions());
      for (String pattern :
          List.of(
              "?s ?p ?o",
              "?s a ?o",
              ":i7 ?p ?o",
              "?s a obo:BFO_0000002",
              "?s obo:RO_0002131 ?o",
              "?s a obo:BFO_0000003; obo:RO_0002410 ?o")) {
        String query =
            "PREFIX obo: <http://purl.obolibrary.org/obo/> SELECT * { %s }".formatted(pattern);
        var actual = cluster.selectRows(query, TestCluster.createOptions().withInference());
        assertThat(actual.size()).as(query).isPositive();
        assertThat(new JenaOracle(query, expected).findDifference(actual)).isEmpty();
      }
    }
  }

  private static Node createIndividual(int index) {
    return NodeFactory.createURI("http://example.org/i" + index);
  }

  private static boolean isSupportedAxiom(Triple triple) {
    Node term =
        triple.getPredicate().equals(RDF.Nodes.type) ? triple.getObject() : triple.getPredicate();
    return term.isURI()
        && term.getURI()
            .matches(
                ".*#(sub(Class|Property)Of|domain|range|inverseOf|equivalent(Class|Property)|(Symmetric|Transitive)Property)");
  }

  private static List<Triple> copyAsSchema(DatasetGraph dataset) {
    List<Triple> schema = new ArrayList<>();
    dataset.stream()
        .forEach(quad -> {
          String name = quad.getPredicate().getLocalName();
          // No rule adds to the statements of this predicate.
          Node copy = NodeFactory.createURI("schema:stored-" + name);
          schema.add(
              Triple.create(
                  quad.getSubject(), NodeFactory.createURI("schema:" + name), quad.getObject()));
          schema.add(Triple.create(quad.getSubject(), copy, quad.getObject()));
          schema.add(
              Triple.create(quad.getPredicate(), NodeFactory.createURI("schema:copy"), copy));
        });
    return schema;
  }

  /** Adds to each graph what follows from its statements and {@code schema}. */
  private static void applyRules(List<Triple> schema, DatasetGraph dataset) {
    GenericRuleReasoner reasoner = new GenericRuleReasoner(Rule.parseRules(RULES));
    reasoner.setMode(GenericRuleReasoner.FORWARD_RETE);
    List<Graph> graphs = new ArrayList<>(List.of(dataset.getDefaultGraph()));
    dataset.listGraphNodes().forEachRemaining(name -> graphs.add(dataset.getGraph(name)));
    for (Graph graph : graphs) {
      Graph premises = GraphFactory.createDefaultGraph();
      GraphUtil.add(premises, schema);
      GraphUtil.addInto(premises, graph);
      graph.stream(Node.ANY, RDF.Nodes.type, Node.ANY)
          .forEach(triple ->
              premises.add(
                  triple.getSubject(), NodeFactory.createURI("stated:type"), triple.getObject()));
      reasoner.bind(premises).stream()
          .filter(triple -> !triple.getSubject().isLiteral())
          .filter(triple -> !triple.getPredicate().getURI().matches("(schema|stated):.*"))
          .forEach(graph::add);
    }
  }
}

package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.exec.QueryExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Placeholders;
import org.nunatak.term.TermBatch;

/** Short queries on a cluster of three replica groups, whose paths cross many ranges. */
class RemoteReadTest {
  private static final int ITEM_COUNT = 12_000;
  private static final int CHAIN_LENGTH = 400;
  private static final int COMMENT_STRIDE = 240;
  private static final int SCORE_STRIDE = 2_900;
  private static final DatasetGraph EXPECTED = DatasetGraphFactory.createGeneral();

  @SuppressWarnings("NullAway.Init")
  private static EngineCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    List<Quad> quads = new ArrayList<>();
    Random random = new Random(1);
    for (int index = 0; index < ITEM_COUNT; index++) {
      quads.add(createQuad(index, "label", createLabel(index)));
      quads.add(createQuad(index, "comment", createComment(index)));
      if (index % 5 == 2) {
        quads.add(createQuad(index, "tag", createItem(0)));
      }
      // A tree with a cycle at its root, in which some nodes have a second parent.
      quads.add(createQuad(index, "parent", createItem(index == 0 ? 5 : index / 3)));
      if (index % 4 == 1) {
        quads.add(createQuad(index, "parent", createItem(random.nextInt(index))));
      }
      if ((index + 1) % CHAIN_LENGTH != 0) {
        quads.add(createQuad(index, "next", createItem(index + 1)));
      }
    }
    // The default graph has every 700th of these, and the others come first in their runs.
    for (int index = 0; index < ITEM_COUNT; index++) {
      Quad quad = createQuad(index, "class", createItem(index % 17));
      quads.add(index % 700 == 699 ? quad : Quad.create(createItem(index % 3), quad.asTriple()));
      quads.add(createQuad(index, "type", createItem(index % 17)));
    }
    // The last subject has more scores than one page.
    for (int index = 0; index <= 4 * SCORE_STRIDE; index += SCORE_STRIDE) {
      for (int score = 0; score < (index == 4 * SCORE_STRIDE ? 3_000 : 10); score++) {
        Node value = NodeFactory.createLiteralDT(Integer.toString(score), XSDDatatype.XSDinteger);
        quads.add(createQuad(index, "score", value));
      }
    }
    quads.forEach(EXPECTED::add);
    cluster = new EngineCluster(directory, 9, 64 << 20, 1L << 30);
    cluster.insertQuads(quads);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { %s :parent+ ?a . ?a :label ?label }",
        "SELECT * { %s :parent* ?a OPTIONAL { ?a :next ?b . ?b :label ?label } }",
        "SELECT * { %s :next ?b . ?b :parent+ ?a . ?a :parent ?c }",
        "SELECT * { ?a :parent* %s . ?a :label ?label }",
        "SELECT * { %s (:parent|:type)+ ?a . ?a :label ?label }",
        "SELECT * { %s (:parent|:label|:absent)* ?a }",
        "SELECT * { %s (:parent/:next)+ ?a . ?a :parent ?b }",
        "SELECT * { %s (:parent/^:next)* ?a }",
        "SELECT * { %s :parent* ?a . :item9000 :parent* ?a }",
        "SELECT * { %s ^:next* ?a . ?a :label ?label }",
        "SELECT * { ?a ^:parent+ %s . ?a :label ?label }",
        "SELECT * { %1$s :next* ?a . ?a :parent+ :item2 . %1$s :label ?label }",
      })
  void pathsAgreeWithJena(String template) {
    for (int index = 11; index < ITEM_COUNT; index += 1_111) {
      assertAgreesWithJena(template.formatted(":item" + index));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT * { :item%d :next* ?a }", "SELECT * { ?a :next* :item%d }"})
  void oneMessageFollowsManyEdges(String template) {
    for (int index = CHAIN_LENGTH / 2; index < ITEM_COUNT; index += 5 * CHAIN_LENGTH) {
      String analysis = cluster.analyzeQuery(template.formatted(index));
      Matcher matcher = Pattern.compile("Path.*messages (\\d+)").matcher(analysis);
      assertThat(matcher.find() ? Integer.parseInt(matcher.group(1)) : 0)
          .as(analysis)
          .isLessThan(20);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT ?c { ?s :type ?c }",
        "SELECT DISTINCT ?c { ?s :class ?c }",
        "SELECT DISTINCT ?c { GRAPH ?g { ?s :class ?c } }",
        "SELECT DISTINCT ?c { GRAPH :item1 { ?s :class ?c } }",
        "SELECT DISTINCT ?p { ?s ?p ?o }",
        "SELECT * { GRAPH ?g {} }",
        "SELECT * { VALUES ?g { :item1 :item7 } GRAPH ?g {} }",
        "SELECT (COUNT(DISTINCT ?p) AS ?n) { ?s ?p ?o }",
        "SELECT (COUNT(DISTINCT ?o) AS ?n) { ?s ?p ?o }",
        "SELECT DISTINCT ?o { ?s :parent ?o }",
        "SELECT DISTINCT ?s { ?s ?p ?o }",
        "SELECT DISTINCT ?p ?o { ?s ?p ?o }"
      })
  void distinctValuesAgreeWithJena(String query) {
    assertAgreesWithJena(query);
  }

  @Test
  void replicasSkipRunsOfEqualValues() {
    for (String predicate : List.of(":type", ":class")) {
      String query = "SELECT DISTINCT ?c { ?s " + predicate + " ?c }";
      assertAgreesWithJena(query);
      assertThat(cluster.analyzeQuery(query)).containsPattern("Result rows 17.*messages [0-4],");
    }
  }

  /** Some of the labels are too long to be attached. */
  @Test
  void termsThatRepliesLackComeFromTheLexicon() {
    traceQueries("SELECT * { :item%d :comment ?comment }", 0, COMMENT_STRIDE);
    traceQueries("SELECT * { :item%d :label ?a ; :next/:label ?b }", 7, 500);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { :item%d :parent ?a . ?a :next ?b . ?b :parent ?c . ?c :label ?label }",
        "SELECT * { ?a :parent :item%d . ?b :parent ?a . ?b :label ?label ; :type/:comment ?c }",
        "SELECT * { :item%d :parent ?a ; :type ?b ; :label ?c . ?a :label ?d . ?b :label ?e . ?f :label ?c }",
        "SELECT * { :item%d :type ?t . ?a :type ?t . ?a :next ?b FILTER NOT EXISTS { ?c :parent ?b } }",
        "SELECT * { { ?a :parent :item%1$d } UNION { :item%1$d :parent ?a } OPTIONAL { ?a :next/:label ?b } }",
        "SELECT * { :item%d :parent ?a . GRAPH ?g { ?a :class ?c } ?c :label ?label }",
        "SELECT * { :item%d :parent ?a . GRAPH :item1 { ?a :class+ ?c } }",
        "SELECT * { :item%d :type ?c . GRAPH :item1 { ?a :class ?c } }",
        "SELECT * { { :item%1$d ?p ?a } UNION { GRAPH ?g { :item%1$d ?p ?a } } UNION { :item5 ?p ?a } }",
        "SELECT * { :item%d ?p ?a OPTIONAL { ?a :label ?b } }",
        "SELECT * { :item%d ?p ?a . ?a ?q ?b }"
      })
  void chainsOfLookupsAgreeWithJena(String template) {
    traceQueries(template, 11, 777);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { { ?a :next :item%1$d } UNION { ?a :parent :item%1$d } UNION { :item%1$d :label ?a } }",
        "SELECT * { { :item%d :next ?a } UNION { :item7 :next ?a } UNION { :item6000 :parent ?a } UNION { :absent :next ?a } UNION { ?a :absent :item7 } }"
      })
  void theBranchesOfAUnionShareOneRound(String template) {
    for (int index = ITEM_COUNT - 1; index > 0; index -= 1_500) {
      assertAgreesWithJena(template.formatted(index));
      assertThat(countStatementRounds(template.formatted(index))).isLessThanOrEqualTo(1);
    }
  }

  /** {@code depth} dependent lookups take one hop each, and one more back to the coordinator. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "4 | SELECT * { :item%d :next ?a . ?b :next ?a . ?b :parent ?c . ?d :parent ?c }",
        "3 | SELECT * { ?a :next :item%d . ?a :parent ?b OPTIONAL { ?c :next ?b } OPTIONAL { ?d :parent ?b } }",
        "2 | SELECT * { :item%d ?p ?a . ?a :next ?b }",
        "2 | SELECT * { ?a ?p :item%d . ?a :next ?b }",
        "3 | SELECT * { VALUES ?a { :item%d } { ?a :parent ?b } UNION { ?b :next ?a } ?b :parent/:next ?c }"
      })
  void replicasForwardTheNextLookups(int depth, String template) {
    cluster.setCoordinator(cluster.findNodeWithFewestQueriedRanges());
    for (int index = ITEM_COUNT - 2; index > 100; index -= 1_500) {
      assertAgreesWithJena(template.formatted(index));
      assertThat(countStatementRounds(template.formatted(index)))
          .isLessThanOrEqualTo((depth + 1) / 2.0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void lostAndRepeatedMessagesChangeNoResult(int copyCount) throws InterruptedException {
    String template =
        "SELECT * { :item%d :next ?a . ?b :next ?a . ?b :parent ?c . ?d :next ?c . ?d :label ?e }";
    AtomicInteger messageCount = new AtomicInteger();
    cluster.setForwardedCopyCount(() -> messageCount.incrementAndGet() % 3 == 0 ? 1 : copyCount);
    try {
      // Nothing is forwarded until the balancer has spread the ranges.
      for (int attempt = 0; attempt < 300 && messageCount.get() < 30; attempt++) {
        Thread.sleep(attempt == 0 ? 0 : 200);
        cluster.setCoordinator(cluster.findNodeWithFewestQueriedRanges());
        // A plain read would show that the query has given up a task instead of repeating it.
        assertThat(traceQueries(template, 1 + attempt, 1_500).getRoundsByCause())
            .doesNotContainKey("query.read");
        traceQueries("SELECT * { :item%d :parent+ ?a . ?b :next ?a }", 1 + attempt, 3_000);
      }
      assertThat(messageCount).hasValueGreaterThanOrEqualTo(30);
    } finally {
      cluster.setForwardedCopyCount(() -> 1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { ?a :tag :item0 . ?a :next ?b }",
        "SELECT * { ?a ?p :item0 . ?a :next ?b }"
      })
  void continuesAfterTheFirstPageOfAHub(String query) {
    assertAgreesWithJena(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT * { :item%d :parent+ ?a }", "SELECT * { :item%d (:parent|:class)+ ?a }"})
  void aRepeatedWalkUpAHierarchyTakesOneRound(String template) {
    for (int index = ITEM_COUNT - 1; index > 0; index -= 1_500) {
      assertThat(countStatementRounds(template.formatted(index))).isLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { { :item%1$d ?p ?a } UNION { GRAPH ?g { :item%1$d ?p ?a } } }",
        "SELECT * { :item%d :label ?a OPTIONAL { ?a ?p ?b } }",
        "SELECT * { { ?a ?p :item%1$d } UNION { GRAPH ?g { ?a ?p :item%1$d } } }",
        "SELECT * { GRAPH ?g {} }"
      })
  void takesNoSecondRound(String template) {
    for (int index = ITEM_COUNT - 1; index > 0; index -= 3_000) {
      assertThat(countStatementRounds(template.formatted(index))).isLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"?s >= 7", "?s > 2 && ?s < 6", "?s IN (1, 4, 2999)", "?s < 0"})
  void aRangeOfOneSubjectIsReadFromItsStar(String condition) {
    String template =
        "SELECT * { :item%1$d :score ?s ; :next ?a . ?a :next ?b FILTER(" + condition + ") }";
    for (int index = 0; index <= 4 * SCORE_STRIDE; index += SCORE_STRIDE) {
      RoundTrace trace = traceQueries(template, index, ITEM_COUNT);
      if (index < 4 * SCORE_STRIDE) {
        assertThat(trace.getRoundsByCause()).doesNotContainKey("query.read");
      }
    }
  }

  @Test
  void allIncomingStatementsServeLaterLookupsOfOnePredicate() {
    traceQueries(
        "SELECT * { { ?a ?p :item%1$d } UNION { ?a (:parent|^:next)+ :item%1$d } UNION { GRAPH ?g { ?a :class :item%1$d } } }",
        3, 1_333);
  }

  @Test
  void repliesCarryTheTermsOfTheirRows() {
    List<Quad> quads =
        IntStream.range(0, ITEM_COUNT / COMMENT_STRIDE)
            .mapToObj(index ->
                createQuad(
                    index * COMMENT_STRIDE,
                    "note",
                    NodeFactory.createLiteralString("note " + index)))
            .toList();
    List<Node> nodes =
        quads.stream()
            .flatMap(quad -> Stream.of(quad.getSubject(), quad.getPredicate(), quad.getObject()))
            .toList();
    long[] adds = new long[4 * quads.size()];
    Arrays.setAll(adds, i -> i % 4 == 3 ? 0 : Placeholders.create(i - i / 4));
    Transaction transaction =
        new Transaction(null, "writer", 0, adds, new long[0], TermBatch.fromNodes(nodes));
    Futures.await(cluster.getNodes().getGateway(0).commit(transaction, EngineCluster.TIMEOUT));
    quads.forEach(EXPECTED::add);

    RoundTrace trace = traceQueries("SELECT * { :item%d :note ?n }", 0, COMMENT_STRIDE);

    assertThat(sumRounds(trace, "lexicon.getTerms")).as(trace.formatSummary()).isZero();
  }

  @Test
  void aNewShortQueryPlansInOneRound() {
    PreparedQuery query =
        cluster.prepareQuery(
            "SELECT * { ?a :next ?key ; :comment ?b ; :parent ?c . ?c :type ?d . ?d :label ?e . ?f :next ?c }",
            "key");
    RoundTrace trace = new RoundTrace();
    cluster.runRequest(
        List.of(createItem(77)),
        request -> trace.traceRequest(() -> cluster.getEngine().explainQuery(query, request)));
    assertThat(sumRounds(trace, "query.")).as(trace.formatSummary()).isLessThanOrEqualTo(1);
  }

  @Test
  void aGuessedPlanThatProvesLargeReturnsEachRowOnce() {
    String factors =
        IntStream.range(0, 30).mapToObj(Integer::toString).collect(Collectors.joining(" "));
    // Each class has 706 items, and the planner expects two.
    cluster.setRowCountDistortion(rowCount -> Math.min(rowCount, 34));
    try {
      assertAgreesWithJena(
          "SELECT * { :item5 :type ?c . ?x :type ?c VALUES ?n { %s } }".formatted(factors));
      String pairs =
          "SELECT (COUNT(DISTINCT ?z) AS ?n) (COUNT(?x) AS ?m) { :item5 :type ?c . ?x :type ?c . ?y :type ?c . ?y :parent ?z FILTER(?x != ?z) }";
      assertThat(cluster.analyzeQuery(pairs)).contains("Gather");
    } finally {
      cluster.setRowCountDistortion(LongUnaryOperator.identity());
    }
  }

  @Test
  void theOldVersionsOfASubjectDoNotSendAShortQueryToStages() {
    cluster.setRowCountDistortion(rowCount -> rowCount < 10 ? 5_000 : rowCount);
    try {
      assertThat(
              cluster.analyzeQuery(
                  "SELECT * { :item5 :label ?l ; :next ?n . ?n :parent ?p . ?p :label ?m }"))
          .doesNotContain("Gather", "HashJoin");
    } finally {
      cluster.setRowCountDistortion(LongUnaryOperator.identity());
    }
  }

  @Test
  void manyEmptyPatternsAreCountedInOneRound() {
    // The items exist as terms, but are the predicate of no statement.
    String branches =
        IntStream.range(0, 40)
            .mapToObj("{ ?key :item%d ?o . ?o :item7 ?x }"::formatted)
            .collect(Collectors.joining(" UNION "));
    PreparedQuery query = cluster.prepareQuery("SELECT * { %s }".formatted(branches), "key");
    for (int run = 0; run < 3; run++) {
      RoundTrace trace = new RoundTrace();
      cluster.runRequest(
          List.of(createItem(77)),
          request -> trace.traceRequest(() -> cluster.getEngine().explainQuery(query, request)));
      assertThat(sumRounds(trace, "query.estimate")).as(trace.formatSummary()).isZero();
    }
  }

  @Test
  void theFirstQueryOfANodePlansWithoutMessagesAfterTheCatalog() {
    int lastIndex = cluster.getEngines().size() - 1;
    cluster.setCoordinator(lastIndex - 1);
    Gateway gateway = cluster.getNodes().getGateway(lastIndex - 1);
    try (CatalogRefresher refresher = new CatalogRefresher(gateway, cluster.getEngine())) {
      Futures.await(gateway.openSnapshot(EngineCluster.TIMEOUT)).close();
      refresher.refreshIfOutdated();
      PreparedQuery query =
          cluster.prepareQuery(
              "SELECT * { ?a :next ?key ; :comment ?b ; :parent ?c . ?c :label ?d }", "key");
      RoundTrace trace = new RoundTrace();
      trace.traceRequest(() ->
          cluster.runRequest(
              List.of(createItem(77)),
              request -> cluster.getEngine().explainQuery(query, request)));
      assertThat(sumRounds(trace, "query.") + sumRounds(trace, "lexicon."))
          .as(trace.formatSummary())
          .isZero();
    } finally {
      cluster.setCoordinator(lastIndex);
    }
  }

  /** Returns the minimum of some runs, since a busy machine makes a query repeat late reads. */
  private static double countStatementRounds(String text) {
    double minimum = Double.MAX_VALUE;
    for (int run = 0; run < 4; run++) {
      RoundTrace trace = new RoundTrace();
      trace.traceRequest(() -> cluster.analyzeQuery(text));
      minimum = Math.min(minimum, sumRounds(trace, "query."));
    }
    return minimum;
  }

  private static double sumRounds(RoundTrace trace, String causePrefix) {
    return trace.getRoundsByCause().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(causePrefix))
        .mapToDouble(entry -> entry.getValue().roundCount())
        .sum();
  }

  /** Checks {@code template} for every {@code stride}-th item, and returns the rounds. */
  private static RoundTrace traceQueries(String template, int firstIndex, int stride) {
    RoundTrace trace = new RoundTrace();
    return trace.traceRequest(() -> {
      for (int index = firstIndex; index < ITEM_COUNT; index += stride) {
        assertAgreesWithJena(template.formatted(index));
      }
      return trace;
    });
  }

  private static void assertAgreesWithJena(String text) {
    Query query = EngineCluster.parseQuery(text);
    List<List<Node>> expected =
        QueryExec.dataset(EXPECTED).query(query).select().stream()
            .map(row -> query.getProjectVars().stream().map(row::get).toList())
            .toList();
    assertThat(
            HashMultiset.create(cluster.selectRows(text, QueryDataset.STORED))
                .equals(HashMultiset.create(expected)))
        .as(text)
        .isTrue();
  }

  private static Quad createQuad(int index, String predicate, Node object) {
    return Quad.create(
        Quad.defaultGraphIRI, createItem(index), SocialGraph.createIri(predicate), object);
  }

  private static Node createItem(int index) {
    return SocialGraph.createIri("item" + index);
  }

  private static Node createComment(int index) {
    return NodeFactory.createLiteralString("comment " + index);
  }

  /** Some labels are too long for the caches. */
  private static Node createLabel(int index) {
    return NodeFactory.createLiteralString(
        "label " + index + "x".repeat(index % 1000 == 7 ? 10_000 : 0));
  }
}

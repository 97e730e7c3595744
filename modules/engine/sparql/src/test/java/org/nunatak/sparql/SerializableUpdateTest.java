package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sparql.exec.RowSetRewindable;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.Futures;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.runtime.StoreException;

/**
 * Updates against concurrent changes of what they read, on a cluster in which no node holds all
 * data.
 */
class SerializableUpdateTest {
  private static final int CLIENT_COUNT = 12;
  private static final String GRAPH_IRI = "http://example.org/g";

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static int newTermCount;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory, 5, DifferentialTest.createSettings(256 << 10), _ -> false);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void clearStore() {
    setMode(DistributionMode.AUTO);
    cluster.runUpdate("DROP ALL");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void racingClaimsGiveEachIdentifierOneOwner(boolean usesKeys) {
    for (int identifier = 0; identifier < 20; identifier++) {
      String literal = "'identifier %d %s'".formatted(identifier, usesKeys);
      runClients(client ->
          cluster.runUpdate(
              "INSERT { :owner%d :id %s } WHERE { FILTER NOT EXISTS { ?owner :id %s } }"
                  .formatted(client, literal, literal),
              TestCluster.createOptions(OptionalLong.empty(), usesKeys ? literal + client : null)));
    }

    assertThat(cluster.selectLines("SELECT ?id { ?owner :id ?id }"))
        .hasSize(20)
        .doesNotHaveDuplicates();
  }

  @Test
  void racingIncrementsAllCommit() {
    cluster.runUpdate("INSERT DATA { :counter :value 0 }");

    runClients(_ -> {
      for (int count = 0; count < 5; count++) {
        cluster.runUpdate(
            "DELETE { :counter :value ?old } INSERT { :counter :value ?new }"
                + " WHERE { :counter :value ?old BIND(?old + 1 AS ?new) }");
      }
    });

    assertThat(cluster.selectLines("SELECT (STR(?value) AS ?text) { :counter :value ?value }"))
        .containsExactly("\"" + 5 * CLIENT_COUNT + "\"");
  }

  /** Each update must find the token of its predecessor, a term that is newer than its snapshot. */
  @Test
  void chainedUpdatesSeeTheTermsOfTheirPredecessors() {
    cluster.runUpdate("INSERT DATA { :relay :count 0 ; :token 'token 0' }");
    runClients(_ -> {
      for (int count = 0; count < 20; count++) {
        cluster.runUpdate(
            """
            DELETE { :relay :count ?old ; :token ?token }
            INSERT { :relay :count ?new ; :token ?next }
            WHERE {
              :relay :count ?old
              BIND(?old + 1 AS ?new)
              BIND(CONCAT('token ', STR(?old)) AS ?token)
              BIND(CONCAT('token ', STR(?new)) AS ?next)
              FILTER EXISTS { :relay :token ?token }
            }
            """);
      }
    });
    assertThat(cluster.selectLines("SELECT ?token { :relay :token ?token }"))
        .containsExactly("\"token " + 20 * CLIENT_COUNT + "\"");
  }

  @Test
  void racingConditionalUpdatesGiveEachRevisionOneWinner() {
    int revisionCount = 10;
    cluster.runUpdate("INSERT DATA { :record :revision 0 }");

    runClients(client -> {
      for (int revision = 0; revision < revisionCount; revision++) {
        cluster.runUpdate(
            """
            DELETE { :record :revision %1$d } INSERT { :record :revision %2$d . :client%3$d :won %1$d }
            WHERE { :record :revision %1$d }
            """
                .formatted(revision, revision + 1, client));
      }
    });

    assertThat(cluster.selectLines("SELECT ?revision { ?client :won ?revision }"))
        .hasSize(revisionCount)
        .doesNotHaveDuplicates();
  }

  @Test
  void racingReplacementsOfANewGraphLeaveOneDocument() {
    AtomicInteger creationCount = new AtomicInteger();

    runClients(client -> {
      GraphChange change =
          cluster
              .getService()
              .getGraphStore()
              .replaceGraph(
                  GRAPH_IRI,
                  createDocument(client),
                  TestCluster.createOptions(OptionalLong.empty(), "put " + client));
      creationCount.addAndGet(change.existed() ? 0 : 1);
    });

    assertThat(cluster.selectLines("SELECT * { GRAPH :g { ?s ?p ?o } }")).hasSize(1);
    assertThat(creationCount).hasValue(1);
  }

  @Test
  void appendsToAGraphNeverConflict() {
    long snapshot = cluster.runUpdate("INSERT DATA { :a :p :b }");

    runClients(_ ->
        cluster
            .getService()
            .getGraphStore()
            .appendGraph(
                GRAPH_IRI,
                createDocument(0),
                TestCluster.createOptions(OptionalLong.of(snapshot), null)));

    assertThat(cluster.selectLines("SELECT * { GRAPH :g { ?s ?p ?o } }")).hasSize(1);
  }

  /**
   * Each {@code NEW} becomes a name that has no ID at the update's snapshot, and {@code :nextNEW}
   * the predicate of a chain.
   */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      textBlock =
          """
          true  | INSERT { :x :y :z } WHERE { :a :p :b } | DELETE DATA { :a :p :b }
          true  | INSERT { :x :y :z } WHERE { :c :p ?o } | INSERT DATA { :c :p :a }
          true  | INSERT { :x :y :z } WHERE { :NEW :p ?o } | INSERT DATA { :NEW :p :a }
          true  | INSERT { :x :y :z } WHERE { :NEW7 :p ?o } | INSERT DATA { :NEW7 :p :a }
          true  | INSERT { :x :y :z } WHERE { ?s :NEW ?o } | INSERT DATA { :a :NEW :a }
          true  | INSERT { :x :y ?s } WHERE { ?s :p ?o FILTER(?o = "NEW") } | INSERT DATA { :a :p "NEW" }
          true  | INSERT { :x :y ?o } WHERE { ?s :p ?o FILTER(?s IN (:a, :NEW)) } | INSERT DATA { :NEW :p 1 }
          true  | INSERT { :x :y ?s } WHERE { BIND(CONCAT("NEW", "!") AS ?o) ?s :p ?o } | INSERT DATA { :a :p "NEW!" }
          true  | INSERT { :x :y ?s } WHERE { BIND(3 / 2 AS ?o) ?s :p ?o } | INSERT DATA { :a :p 1.5 }
          true  | INSERT { :x :y ?o } WHERE { :a :p+ ?o } | INSERT DATA { :c :p :d }
          true  | INSERT { :x :y ?o } WHERE { :a :p ?o MINUS { ?o :q 1 } } | INSERT DATA { :b :q 1 }
          true  | INSERT { :x :y ?g } WHERE { GRAPH ?g {} } | INSERT DATA { GRAPH :h { :a :p :b } }
          true  | INSERT { ?g :y ?n } WHERE { GRAPH ?g { SELECT (COUNT(*) AS ?n) { :a :p ?o } } } | INSERT DATA { GRAPH :h { :c :q 1 } }
          true  | INSERT { :x :y :z } WHERE { GRAPH :NEW {} } | INSERT DATA { GRAPH :NEW { :a :p :b } }
          true  | INSERT { :x :y ?o } USING :NEW WHERE { :a :p ?o } | INSERT DATA { GRAPH :NEW { :a :p :b } }
          true  | INSERT DATA { :x :p :c }; INSERT { :x :y ?o } WHERE { :x :p/:p ?o } | INSERT DATA { :c :p :d }
          true  | DELETE WHERE { :a ?p ?o } | INSERT DATA { :a :q 2 }
          true  | CREATE GRAPH :NEW | INSERT DATA { GRAPH :NEW { :a :p :b } }
          true  | DROP GRAPH :g | INSERT DATA { GRAPH :g { :c :p :d } }
          true  | COPY :g TO :h | INSERT DATA { GRAPH :h { :c :p :d } }
          false | INSERT { :x :y :z } WHERE { :a :p ?o } | INSERT DATA { :c :p :a . :a :q 2 }
          false | INSERT { :x :y :z } WHERE { :a :p ?o } | INSERT DATA { GRAPH :g { :a :p :d } }
          false | INSERT { :a :p :b } WHERE { :a :p ?o } | INSERT DATA { :a :p :b }
          false | INSERT { :x :y :z } WHERE { ?s :p "NEW" } | INSERT DATA { :a :p "NEW too" ; :q "NEW" }
          false | INSERT { :x :y ?o } WHERE { :n497 :nextNEW+ ?o } | INSERT DATA { :d :nextNEW :a }
          false | INSERT { :x :y ?v } WHERE { :n1 :nextNEW ?o . ?o :nextNEW ?v } | INSERT DATA { :d :nextNEW :a }
          false | INSERT DATA { :c :p :d } | INSERT DATA { :c :p :d }
          true  | INSERT { ?g :y ?n } WHERE { GRAPH ?g { SELECT (COUNT(*) AS ?n) { :NEW :p ?o } } } | DELETE DATA { GRAPH :g { :a :p :b } }
          true  | INSERT { :x :y ?n } WHERE { GRAPH :NEW { SELECT (COUNT(*) AS ?n) { :a :p ?o } } } | INSERT DATA { GRAPH :NEW { :c :q 1 } }
          true  | INSERT { ?g :y ?n } WHERE { VALUES ?g { :NEW } GRAPH ?g { SELECT (COUNT(*) AS ?n) { :a :p ?o } } } | INSERT DATA { GRAPH :NEW { :c :q 1 } }
          true  | INSERT { :x :y :z } WHERE { FILTER NOT EXISTS { GRAPH ?g { SELECT (COUNT(*) AS ?n) { :a :p ?o } } FILTER(?n = 0) } } | INSERT DATA { GRAPH :h { :c :q 1 } }
          true  | INSERT { ?g :y ?o } WHERE { GRAPH ?g { :a :p* ?o } } | INSERT DATA { GRAPH :h { :c :q 1 } }
          true  | INSERT { ?g :y 1 } WHERE { GRAPH ?g { OPTIONAL { :a :p ?o } } } | INSERT DATA { GRAPH :h { :c :q 1 } }
          """)
  void conflictsExactlyIfAReadHasChanged(boolean expectsConflict, String update, String change) {
    String newName = "new" + newTermCount++ + "x";
    // The plans would scan a short chain, or one with many versions that only some replicas have
    // compacted (journal/serializable-updates.md).
    cluster.runUpdate(
        IntStream.range(0, 500)
            .mapToObj(index -> ":n%d :next%s :n%d .".formatted(index, newName, index + 1))
            .collect(Collectors.joining(" ", "INSERT DATA { ", " }")));
    long snapshot =
        cluster.runUpdate("INSERT DATA { :a :p :b ; :q 1 . :b :p :c GRAPH :g { :a :p :b } }");
    cluster.runUpdate(change.replace("NEW", newName));

    // Each node has other terms in its caches.
    for (int node = 0; node < 5; node++) {
      assertThat(hasConflict(update.replace("NEW", newName), snapshot)).isEqualTo(expectsConflict);
    }
  }

  /** Fails if any way of reading statements or terms bypasses the read set. */
  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ALWAYS"})
  void conflictsWheneverTheSolutionsOfARandomPatternHaveChanged(DistributionMode mode) {
    int changedCount = 0;
    int committedCount = 0;
    for (int seed : DifferentialTest.getSeeds(6)) {
      RandomSparql generator = new RandomSparql(seed, false);
      long snapshot =
          cluster.runUpdate("DROP ALL ; INSERT DATA { " + generator.generateQuads(40) + " }");
      cluster.runUpdate("INSERT DATA { " + generator.generateQuads(4) + " }");
      setMode(mode);
      for (int index = 0; index < 50; index++) {
        String query = generator.generateQuery();
        if (!query.startsWith("SELECT") || query.contains("FROM")) {
          continue;
        }
        RowSetRewindable oldRows =
            cluster.selectRows(query, TestCluster.createOptions(OptionalLong.of(snapshot), null));
        // The template needs every variable, and yields no statement.
        String template =
            oldRows.getResultVars().stream()
                .map(variable -> "?unbound :p " + variable + " .")
                .collect(Collectors.joining(" "));
        boolean hasChanged =
            !HashMultiset.create(oldRows.stream().toList())
                .equals(
                    HashMultiset.create(
                        cluster.selectRows(query, TestCluster.createOptions()).stream().toList()));

        boolean hasConflict =
            hasConflict("INSERT { %s } WHERE { %s }".formatted(template, query), snapshot);

        assertThat(hasConflict || !hasChanged).as("seed %d: %s", seed, query).isTrue();
        changedCount += hasChanged ? 1 : 0;
        committedCount += hasConflict ? 0 : 1;
      }
    }
    assertThat(changedCount).isGreaterThan(10);
    assertThat(committedCount).isGreaterThan(10);
  }

  @Test
  void aConflictIsTheOutcomeOfItsKeyAndNamesTheStatement() {
    long snapshot = cluster.runUpdate("INSERT DATA { :a :p :b }");
    cluster.runUpdate("INSERT DATA { :a :p :c }");
    ThrowingCallable update =
        () ->
            cluster.runUpdate(
                "INSERT { :x :y ?o } WHERE { :a :p ?o }",
                TestCluster.createOptions(OptionalLong.of(snapshot), "conflict"));

    assertThatThrownBy(update).hasMessageContaining("<http://example.org/c>, which matches");
    cluster.runUpdate("DELETE DATA { :a :p :c }");
    assertThatThrownBy(update).hasMessageContaining("<http://example.org/c>, which matches");
  }

  @Test
  void checksLargeUpdatesAndReadsAgainstThem() {
    String values =
        IntStream.range(0, 230).mapToObj(Integer::toString).collect(Collectors.joining(" "));
    String largeUpdate =
        ("INSERT { ?s :label ?label } WHERE { VALUES ?x { %s } VALUES ?y { %s }"
                + " BIND(IRI(CONCAT('urn:s', STR(?x))) AS ?s) BIND(CONCAT('label ', STR(?x), ' ', STR(?y)) AS ?label)"
                + " FILTER NOT EXISTS { :lock :holder ?holder } }")
            .formatted(values, values);
    long emptySnapshot = cluster.runUpdate("INSERT DATA { :a :p :b }");
    long loadedSnapshot = cluster.runUpdate(largeUpdate);
    cluster.runUpdate("INSERT DATA { :lock :holder :a ; :label 'a kinase' }");

    assertThat(hasConflict(largeUpdate, loadedSnapshot)).isTrue();
    assertThat(hasConflict("INSERT { :x :y :z } WHERE { <urn:s7> :label ?label }", emptySnapshot))
        .isTrue();
    assertThat(hasConflict("INSERT { :x :y :z } WHERE { :a :label ?label }", emptySnapshot))
        .isFalse();
    assertThat(
            hasConflict(
                "INSERT { :x :y ?s } WHERE { ?s :label ?label FILTER(CONTAINS(?label, 'kinase')) }",
                loadedSnapshot))
        .isTrue();
    assertThat(
            hasConflict(
                "INSERT { :x :y ?s } WHERE { ?s <http://jena.apache.org/text#query> (:label 'kinase' 1) }",
                loadedSnapshot))
        .isTrue();
  }

  @Test
  void racingLargeUpdatesAreEvaluatedAgainUnderTheirKeys() {
    String values =
        IntStream.range(0, 225).mapToObj(Integer::toString).collect(Collectors.joining(" "));

    runClients(
        3,
        client ->
            cluster.runUpdate(
                ("INSERT { :writer%d :number ?n } WHERE { VALUES ?x { %s } VALUES ?y { %s }"
                        + " BIND(1000 * ?x + ?y AS ?n) FILTER NOT EXISTS { ?writer :number 0 } }")
                    .formatted(client, values, values),
                TestCluster.createOptions(OptionalLong.empty(), "large " + client)));

    assertThat(
            cluster.selectLines(
                "SELECT (COUNT(*) AS ?count) { ?writer :number ?n } GROUP BY ?writer"))
        .containsExactly(String.valueOf(225 * 225));
  }

  private static boolean hasConflict(String update, long snapshot) {
    return hasConflict(cluster, update, snapshot);
  }

  static boolean hasConflict(TestCluster target, String update, long snapshot) {
    try {
      target.runUpdate(update, TestCluster.createOptions(OptionalLong.of(snapshot), null));
      return false;
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.CONFLICT) {
        throw failure;
      }
      return true;
    }
  }

  private static void setMode(DistributionMode mode) {
    cluster.getCoordinators().forEach(coordinator -> coordinator.setMode(mode));
  }

  private static List<RdfDocument> createDocument(int value) {
    byte[] content = "<urn:s> <urn:p> %d .".formatted(value).getBytes(StandardCharsets.UTF_8);
    return List.of(new RdfDocument(new ByteArrayInputStream(content), "text/turtle"));
  }

  private static void runClients(IntConsumer client) {
    runClients(CLIENT_COUNT, client);
  }

  private static void runClients(int clientCount, IntConsumer client) {
    Futures.await(
        Futures.collect(
            IntStream.range(0, clientCount)
                .mapToObj(index ->
                    CompletableFuture.runAsync(
                        () -> client.accept(index), Thread::startVirtualThread))
                .toList()));
  }
}

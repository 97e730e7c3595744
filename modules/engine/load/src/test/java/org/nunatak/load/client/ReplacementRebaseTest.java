package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.load.TestCluster;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/**
 * A replacement beside edits of its graph. The input is a pipe without a copy, so the loader cannot
 * start again. A statement is written as "SUBJECT OBJECT".
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplacementRebaseTest {
  private static final String GRAPH = "urn:graph";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private TestCluster cluster;
  private Gateway gateway;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 3);
    gateway = cluster.getWriters(0).getGateway();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = GRAPH)
  void leavesExactlyTheInputAfterEveryKindOfEdit(String graph) throws Exception {
    replaceGraph(graph, List.of("kept 1", "kept 2", "old 1", "old 2"));
    // These take several pages.
    List<String> inserted = IntStream.range(0, 5000).mapToObj("inserted %d"::formatted).toList();
    runAfterRead(() -> {
      commitEdit(
          graph, List.of("kept 2", "old 2", "new 1", "temporary 1"), List.of("kept 1", "old 1"));
      commitEdit(graph, inserted, List.of("temporary 1", "new 2"));
      commitEdit("urn:other", List.of("other 1"), List.of());
    });
    List<String> input = List.of("kept 1", "kept 2", "new 1", "new 2");

    long position = replaceGraph(graph, input);

    assertGraphEquals(graph, position, input);
    assertGraphEquals("urn:other", position, List.of("other 1"));
    // The load has written this statement, although it has no new version.
    Transaction retraction =
        new Transaction(null, position - 1, new long[0], internQuads(graph, List.of("kept 2")));
    assertThatThrownBy(() -> Futures.await(gateway.commit(retraction, new Deadline(TIMEOUT))))
        .hasMessageContaining("was changed after snapshot");
  }

  @ParameterizedTest
  @CsvSource({"urn:new,false", ",false", "urn:new,true", ",true"})
  void revertsTheEditsOfAGraphThatWasEmpty(String emptyGraph, boolean isJoined) throws Exception {
    replaceGraph(GRAPH, List.of("moved 1"));
    AtomicBoolean isEdited = new AtomicBoolean();
    runAfterRead(() -> {
      if (!isEdited.getAndSet(true)) {
        commitEdit(GRAPH, List.of(), List.of("moved 1"));
        commitEdit(emptyGraph, List.of("moved 1"), List.of());
      }
    });
    String oldQuads = formatDocument(GRAPH, List.of("moved 1"));
    String newQuads = formatDocument(emptyGraph, List.of("new 1"));

    long position;
    if (isJoined) {
      FutureTask<Long> otherShard =
          new FutureTask<>(
              () -> runLoad(oldQuads, null, false, true, new Membership("load", 0, 2)));
      Thread.startVirtualThread(otherShard);
      position = runLoad(newQuads, null, emptyGraph == null, true, new Membership("load", 1, 2));
      assertThat(otherShard.get()).isEqualTo(position);
    } else {
      position = runLoad(oldQuads + newQuads, null, emptyGraph == null, true, null);
    }

    assertGraphEquals(GRAPH, position, List.of("moved 1"));
    assertGraphEquals(emptyGraph, position, List.of("new 1"));
  }

  @Test
  void acceptsAnAddToAnotherGraphThatAnEditHasMadeValid() throws Exception {
    replaceGraph(null, List.of("other 0"));

    long position = addToDefaultGraphAfterEdit(List.of(), List.of("other 0"));

    assertGraphEquals(null, position, List.of("other 1"));
    assertGraphEquals(GRAPH, position, List.of("edited 0"));
  }

  @Test
  void refusesAnAddToAnotherGraphThatAnEditHasMadeInvalid() {
    assertThatThrownBy(() -> addToDefaultGraphAfterEdit(List.of("other 0"), List.of()))
        .hasMessageContaining("violate the bound shapes");
  }

  /** Runs a rebased load that adds "other 1" to the default graph, which it does not replace. */
  private long addToDefaultGraphAfterEdit(List<String> adds, List<String> retractions)
      throws Exception {
    replaceGraph(GRAPH, List.of("edited 0"));
    bindMaxCount();
    runAfterRead(() -> {
      commitEdit(GRAPH, List.of(), List.of("edited 0"));
      commitEdit(null, adds, retractions);
    });
    String document =
        formatDocument(GRAPH, List.of("edited 0")) + formatDocument(null, List.of("other 1"));
    return runLoad(document, null, false, true, null);
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,-1", "true,0", "true,-1"})
  void commitsBesideSteadyEdits(boolean hasShapes, int inputRevision) throws Exception {
    replaceGraph(GRAPH, List.of("edited 0"));
    if (hasShapes) {
      bindMaxCount();
    }
    AtomicBoolean isEditing = new AtomicBoolean(true);
    CompletableFuture<Void> editor = new CompletableFuture<>();
    runAfterRead(() -> {
      commitEdit(GRAPH, List.of("edited 1"), List.of("edited 0"));
      editor.completeAsync(() -> editUntilStopped(isEditing), Thread::startVirtualThread);
    });
    List<String> input = List.of("edited " + inputRevision, "new 1");

    long position;
    try {
      position = replaceGraph(GRAPH, input);
    } finally {
      isEditing.set(false);
    }

    editor.join();
    assertGraphEquals(GRAPH, position, input);
  }

  /** Each edit retracts all values that the subject may have, so it conforms in any order. */
  private Void editUntilStopped(AtomicBoolean isEditing) {
    for (int revision = 1; isEditing.get(); revision++) {
      try {
        commitEdit(
            GRAPH,
            List.of("edited " + (revision + 1)),
            List.of("edited -1", "edited 0", "edited " + revision));
      } catch (StoreException failure) {
        // Only the load can overtake an edit.
        assertThat(failure.getCode()).isEqualTo(StoreException.Code.CONFLICT);
      }
    }
    return null;
  }

  @Test
  void validatesTheStatementsThatTheCorrectionAdds() throws Exception {
    replaceGraph(GRAPH, List.of("edited 0"));
    bindMaxCount();
    runAfterRead(() -> commitEdit(GRAPH, List.of(), List.of("edited 0")));

    assertThatThrownBy(() -> replaceGraph(GRAPH, List.of("edited 0", "edited 1")))
        .hasMessageContaining("violate the bound shapes");
  }

  @Test
  void doesNotRestoreAStateThatPrecedesTheShapes() throws Exception {
    List<String> input = List.of("edited 0", "edited 1");
    replaceGraph(GRAPH, input);
    runAfterRead(() -> {
      commitEdit(GRAPH, List.of(), List.of("edited 0"));
      bindMaxCount();
    });

    assertThatThrownBy(() -> replaceGraph(GRAPH, input)).hasMessageContaining("bound shapes");
  }

  /** The edits are valid, but the rebase restores a link whose target they have retracted. */
  @Test
  void validatesARestoredLinkAgainstTheCurrentReferenceGraph() throws Exception {
    replaceGraph(null, List.of("gene 1"));
    replaceGraph(GRAPH, List.of("paper gene"));
    bindLinkTargets();
    runAfterRead(() -> {
      commitEdit(GRAPH, List.of(), List.of("paper gene"));
      commitEdit(null, List.of(), List.of("gene 1"));
    });

    assertThatThrownBy(() -> replaceGraph(GRAPH, List.of("paper gene")))
        .hasMessageContaining("violate the bound shapes");
  }

  @Test
  void validatesARebasedReferenceGraphAgainstTheCurrentLinks() throws Exception {
    replaceGraph(null, List.of("gene 1"));
    bindLinkTargets();
    runAfterRead(() -> {
      commitEdit(null, List.of("edit 1", "gene 2"), List.of("gene 1"));
      commitEdit(GRAPH, List.of("paper edit"), List.of());
    });

    assertThatThrownBy(() -> replaceGraph(null, List.of("gene 1")))
        .hasMessageContaining("violate the bound shapes");
  }

  @Test
  void acceptsARebasedLinkWhoseTargetAnEditHasAdded() throws Exception {
    replaceGraph(null, List.of("gene 1"));
    replaceGraph(GRAPH, List.of("paper gene"));
    bindLinkTargets();
    runAfterRead(() -> {
      commitEdit(GRAPH, List.of(), List.of("paper gene"));
      commitEdit(null, List.of("later 1"), List.of());
    });

    List<String> input = List.of("paper gene", "paper later");
    assertGraphEquals(GRAPH, replaceGraph(GRAPH, input), input);
  }

  /** Each object of {@link #GRAPH} must be a subject of the default graph. */
  private void bindLinkTargets() {
    bindShapes(
        new ShapeRules.Binding(
            "urn:shapes",
            new GraphScope(false, false, List.of(GRAPH), List.of()),
            "PREFIX sh: <http://www.w3.org/ns/shacl#> [] sh:targetObjectsOf <urn:p>; sh:property [ sh:path <urn:p>; sh:minCount 1 ] .",
            new GraphScope(false, true, List.of(), List.of())));
  }

  private void bindMaxCount() {
    bindShapes(
        new ShapeRules.Binding(
            "urn:shapes",
            GraphScope.ALL,
            "PREFIX sh: <http://www.w3.org/ns/shacl#> [] sh:targetSubjectsOf <urn:p>; sh:property [ sh:path <urn:p>; sh:maxCount 1 ] ."));
  }

  private void bindShapes(ShapeRules.Binding binding) {
    gateway
        .getShapeRules()
        .changeBindings(
            bindings -> bindings.put(binding.shapesIri(), binding), new Deadline(TIMEOUT));
  }

  private void runAfterRead(Runnable action) {
    cluster.setResponseListener((_, methodName, _) -> {
      if (methodName.equals(LoadMethods.RETRACT_GRAPHS.name())) {
        action.run();
      }
    });
  }

  private long replaceGraph(String graph, List<String> statements) throws Exception {
    return runLoad(formatDocument(null, statements), graph, true, false, null);
  }

  private static String formatDocument(String graph, List<String> statements) {
    String graphTerm = graph == null ? "" : "<%s>".formatted(graph);
    return statements.stream()
        .map(statement ->
            "<urn:%s> %s .\n".formatted(statement.replace(" ", "> <urn:p> <urn:"), graphTerm))
        .collect(Collectors.joining());
  }

  /** Returns the position of the commit. */
  private long runLoad(
      String document,
      String graph,
      boolean replacesGraph,
      boolean replacesNamedGraphs,
      Membership membership)
      throws Exception {
    try (BulkLoad load =
        new BulkLoad(
            cluster.connect(1),
            List.of("-"),
            new ByteArrayInputStream(document.getBytes(StandardCharsets.UTF_8)),
            new LoadOptions(
                RdfFormat.NQUADS,
                graph,
                null,
                List.of(),
                replacesGraph,
                replacesNamedGraphs,
                null,
                membership,
                null,
                1 << 15),
            _ -> {})) {
      return gateway.getTimelines().getTimeline().toPosition(load.run().timestamp());
    }
  }

  private void commitEdit(String graph, List<String> adds, List<String> retractions) {
    Transaction edit =
        new Transaction(
            null,
            Transaction.CURRENT_SNAPSHOT,
            internQuads(graph, adds),
            internQuads(graph, retractions));
    Futures.await(
        cluster
            .getWriters(0)
            .getShapes()
            .commitTransaction(edit, null, GraphScope.ALL, new Deadline(TIMEOUT)));
  }

  private long[] internQuads(String graph, List<String> statements) {
    long[] ids =
        internIris(
            statements.stream()
                .flatMap(statement -> Stream.of(statement.replace(" ", " p ").split(" ")))
                .map(name -> "urn:" + name));
    long graphId = internGraph(graph);
    return IntStream.range(0, statements.size())
        .mapToObj(index -> new Key(ids[3 * index], ids[3 * index + 1], ids[3 * index + 2], graphId))
        .flatMapToLong(quad -> Arrays.stream(quad.toArray()))
        .toArray();
  }

  private long internGraph(String graph) {
    return graph == null ? IndexOrder.DEFAULT_GRAPH : internIris(Stream.of(graph))[0];
  }

  private long[] internIris(Stream<String> iris) {
    return gateway
        .getDictionary()
        .internTerms(TermBatch.fromNodes(iris.map(NodeFactory::createURI).toList()));
  }

  /** Compares each index order, through each node. */
  private void assertGraphEquals(String graph, long position, List<String> expected) {
    QuadPages.Query query =
        new QuadPages.Query(new QuadPages.Stored(), new long[] {internGraph(graph)}, true);
    for (IndexOrder order : IndexOrder.values()) {
      for (int index = 0; index < 3 && (graph != null || order != IndexOrder.GSPO); index++) {
        List<Key> quads = new ArrayList<>();
        cluster
            .getWriters(index)
            .getGateway()
            .getQuadPages()
            .readPages(query, List.of(Span.ofAll(Keyspace.of(order))), position, TIMEOUT)
            .join()
            .forEach(page -> quads.addAll(listQuads(page.adds())));
        assertThat(quads)
            .as("%s through node %d", order, index)
            .containsExactlyInAnyOrderElementsOf(listQuads(internQuads(graph, expected)));
      }
    }
  }

  private static List<Key> listQuads(long[] quads) {
    return IntStream.range(0, quads.length / IndexOrder.COLUMN_COUNT)
        .mapToObj(index -> Key.of(quads, index * IndexOrder.COLUMN_COUNT))
        .toList();
  }
}

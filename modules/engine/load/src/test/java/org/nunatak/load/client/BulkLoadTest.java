package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.DURATION;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.load.TestCluster;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkLoadTest {
  private static final String GRAPH = "http://example.org/graph";
  private static final int PART_BYTE_COUNT = 32 << 10;

  @TempDir Path directory;
  private TestCluster cluster;
  private final List<String> warnings = new CopyOnWriteArrayList<>();

  @BeforeEach
  void startCluster() {
    cluster = new TestCluster(directory, 3);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private static List<String> createStatements(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(number ->
            "<http://example.org/s%d> <http://example.org/p> \"text %d\""
                .formatted(number / 3, number))
        .toList();
  }

  private static String toDocument(List<String> statements) {
    return statements.stream().map(statement -> statement + " .\n").collect(Collectors.joining());
  }

  private LoadOptions createOptions(
      boolean replacesGraph, OutputStream invalidLines, Membership membership) {
    return new LoadOptions(
        null,
        GRAPH,
        null,
        List.of(),
        replacesGraph,
        false,
        invalidLines,
        membership,
        directory,
        PART_BYTE_COUNT);
  }

  private BulkLoad.Result load(
      int nodeIndex, LoadOptions options, String standardInput, String argument) {
    try (BulkLoad load =
        new BulkLoad(
            cluster.connect(nodeIndex),
            List.of(argument),
            new ByteArrayInputStream(standardInput.getBytes(StandardCharsets.UTF_8)),
            options,
            warnings::add)) {
      return load.run();
    } catch (IOException | InterruptedException failure) {
      throw new AssertionError(failure);
    }
  }

  private BulkLoad.Result loadText(LoadOptions options, String text) {
    return load(0, options, text, "-");
  }

  private void assertGraphEquals(int nodeIndex, List<String> expected) {
    assertThat(cluster.readGraph(nodeIndex, GRAPH).stream().sorted().toList())
        .isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void aReplacementKeepsUnchangedBlankNodesAlsoIfANodeFails() {
    // The two statements of a blank node lie in different parts.
    String document =
        Stream.of("<urn:class%1$d> <urn:parent> _:r%1$d .\n", "_:r%1$d <urn:value> \"v%1$d\" .\n")
            .flatMap(format -> IntStream.range(0, 3000).mapToObj(format::formatted))
            .collect(Collectors.joining());
    loadText(createOptions(false, null, null), document);
    List<String> original = cluster.readGraph(0, GRAPH);

    assertThat(loadText(createOptions(true, null, null), document).changes().retracted())
        .isEqualTo(0);
    assertGraphEquals(0, original);
    assertThat(warnings).isEmpty();

    AtomicInteger stoppedIndex = new AtomicInteger(-1);
    cluster.setRequestListener((nodeIndex, methodName) -> {
      if (methodName.equals(LoadMethods.ADD_QUADS.name())
          && stoppedIndex.compareAndSet(-1, nodeIndex)) {
        cluster.stopNode(nodeIndex);
      }
    });
    loadText(createOptions(true, null, null), document.replace("\"v7\"", "\"new\""));

    Set<String> replaced = Set.copyOf(cluster.readGraph((stoppedIndex.get() + 1) % 3, GRAPH));
    assertThat(stoppedIndex).doesNotHaveValue(-1);
    assertThat(replaced).hasSameSizeAs(original);
    assertThat(Sets.difference(replaced, Set.copyOf(original))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<urn:s> <urn:p> _:g _:g .\n"})
  void anUnchangedReplacementInternsNoBlankNodeLabels(String otherGraph) {
    String document = otherGraph + "<urn:s> <urn:p> _:r .\n_:r <urn:p> _:q .\n";
    loadText(createOptions(true, null, null), document);
    List<String> original = cluster.readGraph(0, GRAPH);
    List<Node> labels = new CopyOnWriteArrayList<>();
    cluster.setRequestFilter((methodName, body) -> {
      if (methodName.equals(LoadMethods.SEND_PART.name())) {
        labels.add(NodeFactory.createBlankNode(readBlankNodeScope(body) + "r"));
      }
      return body;
    });

    loadText(createOptions(true, null, null), document);
    assertGraphEquals(0, original);
    loadText(createOptions(true, null, null), document + "_:q <urn:p> <urn:new> .\n");

    long[] ids =
        cluster
            .getWriters(0)
            .getGateway()
            .getDictionary()
            .findIds(TermBatch.fromNodes(labels), cluster.getSnapshot(0));
    assertThat(Arrays.stream(ids).mapToObj(TermIds::isBlank)).containsExactly(false, true);
  }

  private static String readBlankNodeScope(byte[] partRequest) {
    try {
      return RequestFrames.readRequest(new ByteArrayInputStream(partRequest), LoadMethods.SEND_PART)
          .source()
          .blankNodeScope();
    } catch (IOException failure) {
      throw new AssertionError(failure);
    }
  }

  @Test
  void aReplacementKeepsABlankNodeThatAlsoNamesAGraphWhole() {
    loadText(createOptions(false, null, null), "_:a <urn:p> <urn:o> .\n");
    String storedStatement = cluster.readGraph(0, GRAPH).getFirst();

    loadText(
        createOptions(true, null, null), "_:a <urn:p> <urn:o> .\n<urn:s> <urn:p> <urn:o> _:a .\n");

    assertThat(cluster.readGraph(0, GRAPH)).hasSize(1).doesNotContain(storedStatement);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void joinedReplacementsKeepTheirBlankNodesDistinct(int firstReplacingShard) {
    loadText(createOptions(false, null, null), "_:a <urn:p> <urn:o> .\n");
    List<String> original = cluster.readGraph(0, GRAPH);

    Futures.await(
        Futures.collect(
            startLoaders(
                3,
                index ->
                    createOptions(
                        index >= firstReplacingShard, null, new Membership("night", index, 3)),
                _ -> "_:a <urn:p> <urn:o> .\n")));

    assertThat(cluster.readGraph(0, GRAPH)).hasSize(3).containsAll(original);
    assertThat(warnings).isEmpty();
  }

  @Test
  void aReplacementStartsAgainIfTheEditsExceedItsCorrection() {
    List<String> statements = createStatements(0, 100);
    loadText(createOptions(false, null, null), toDocument(statements));
    Gateway gateway = cluster.getWriters(0).getGateway();
    LongArrayList quads = new LongArrayList();
    long[] graphIds =
        gateway
            .getDictionary()
            .internTerms(TermBatch.fromNodes(List.of(NodeFactory.createURI(GRAPH))));
    cluster
        .getGraphScanner(0)
        .scanGraphs(graphIds, cluster.getSnapshot(0), page -> quads.addElements(0, page));
    Transaction rewrite =
        new Transaction(
            null, "editor", 0, quads.subList(0, 4).toLongArray(), new long[0], TermBatch.EMPTY);
    List<CompletableFuture<Long>> edits = new CopyOnWriteArrayList<>();
    Stopwatch holdTime = Stopwatch.createUnstarted();
    CompletableFuture<Duration> editDelay = new CompletableFuture<>();
    cluster.setRequestListener((_, methodName) -> {
      if (methodName.equals(LoadMethods.RESERVE_GRAPHS.name())) {
        holdTime.start();
      } else if (methodName.equals(LoadMethods.RETRACT_GRAPHS.name())) {
        if (edits.isEmpty()) {
          loadText(
              createOptions(false, null, null),
              toDocument(createStatements(200, 201 + Transaction.QUAD_LIMIT)));
        }
        edits.add(gateway.commit(rewrite, Deadline.createUnlimited()));
        if (holdTime.isRunning()) {
          Futures.forward(edits.getLast().thenApply(_ -> holdTime.elapsed()), editDelay);
        }
        // The second edit waits for the load, and would otherwise commit within this time.
        edits.getFirst().join();
        edits.getLast().copy().completeOnTimeout(0L, 300, TimeUnit.MILLISECONDS).join();
      }
    });

    long timestamp =
        loadText(createOptions(true, null, null), toDocument(createStatements(0, 200))).timestamp();

    assertThat(edits).hasSize(2);
    assertThat(gateway.getTimelines().toTimestamp(edits.getFirst().join())).isLessThan(timestamp);
    if (gateway.getTimelines().toTimestamp(edits.getLast().join()) < timestamp) {
      // On a starved machine, the second attempt outlasts its reservation.
      assertThat(editDelay)
          .succeedsWithin(Duration.ofSeconds(10), DURATION)
          .isGreaterThanOrEqualTo(LeaderMethods.ReservationRequest.COMMIT_HOLD_LIMIT);
    }
    assertGraphEquals(1, createStatements(0, 200));
    assertThat(warnings).singleElement().asString().contains("loading again");
  }

  @Test
  void loadsADirectoryOfCompressedFiles() throws IOException {
    Path input = Files.createDirectories(directory.resolve("input/nested"));
    Map<String, String> compressions =
        Map.of(
            "e.nt.gzip",
            "gz",
            "f.ttl.bzip2",
            "bzip2",
            "g.nq.zstd",
            "zstd",
            "a.NT.GZ",
            "gz",
            "b.nq.bz2",
            "bzip2",
            "c.ttl.zst",
            "zstd",
            "d.trig.xz",
            "xz");
    int count = 0;
    for (Map.Entry<String, String> entry : compressions.entrySet()) {
      // Parallel compressors write several streams to one file.
      for (int stream = 0; stream < 2; stream++, count += 1000) {
        OutputStream file =
            Files.newOutputStream(
                input.resolve(entry.getKey()),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
        try (OutputStream output =
            new CompressorStreamFactory().createCompressorOutputStream(entry.getValue(), file)) {
          output.write(
              toDocument(createStatements(count, count + 1000)).getBytes(StandardCharsets.UTF_8));
        }
      }
    }
    Files.writeString(input.resolve("README.md"), "not RDF");
    Files.writeString(input.resolve("empty.nt"), "");
    Files.writeString(input.resolve("turtle.owl"), "# comment\n@prefix : <urn:x> .");
    assertThat(
            load(1, createOptions(false, null, null), "", input.getParent().toString())
                .statementCount())
        .isEqualTo(count);
    assertGraphEquals(2, createStatements(0, count));
    assertThat(warnings).singleElement().asString().contains("README.md");

    byte[] bytes = Files.readAllBytes(input.resolve("c.ttl.zst"));
    Path truncated =
        Files.write(directory.resolve("truncated.nt.zst"), Arrays.copyOf(bytes, bytes.length - 20));
    assertThatThrownBy(() -> load(0, createOptions(true, null, null), "", truncated.toString()))
        .hasMessageContaining(truncated + " is not valid zstd");
    assertGraphEquals(0, createStatements(0, count));
  }

  @Test
  void scopesBlankNodesToTheirFile() throws IOException {
    Path input = Files.createDirectories(directory.resolve("input"));
    String document =
        IntStream.range(0, 5000)
            .mapToObj("_:b <u:p> \"%d\" .\n"::formatted)
            .collect(Collectors.joining());
    for (String name : List.of("a.nt", "b.nt", "c.ttl")) {
      Files.writeString(input.resolve(name), document);
    }
    load(0, createOptions(false, null, null), "", input.toString());
    assertThat(
            cluster.readGraph(0, GRAPH).stream()
                .collect(
                    Collectors.groupingBy(
                        line -> line.substring(0, line.indexOf(' ')), Collectors.counting()))
                .values())
        .containsExactly(5000L, 5000L, 5000L);
  }

  @Test
  void reportsTheFirstInvalidLineOrSkipsAll() {
    String text =
        toDocument(createStatements(0, 4000))
            + "<u:s> oops\n"
            + toDocument(createStatements(4000, 5000))
            + "later";
    assertThatThrownBy(() -> loadText(createOptions(false, null, null), text))
        .hasMessageStartingWith("standard input, line 4001, column 7: ");
    assertGraphEquals(1, List.of());
    assertThat(cluster.getService(0).listLoads()).isEmpty();

    ByteArrayOutputStream invalidLines = new ByteArrayOutputStream();
    assertThat(loadText(createOptions(false, invalidLines, null), text).invalidLineCount())
        .isEqualTo(2);
    assertThat(invalidLines.toString(StandardCharsets.UTF_8))
        .contains("line 4001, column 7", "\n<u:s> oops\n", "line 5002, column 1", "\nlater\n");
    assertGraphEquals(1, createStatements(0, 5000));
  }

  @Test
  void replacesOnlyItsGraph() {
    loadText(
        createOptions(false, null, null),
        toDocument(createStatements(0, 40_000)) + "<u:s> <u:p> <u:o> <u:other> .");
    BulkLoad.Result result =
        loadText(createOptions(true, null, null), toDocument(createStatements(39_000, 41_000)));
    assertThat(result.earlierStatementCount()).isEqualTo(40_000);
    assertThat(result.changes().retracted()).isEqualTo(39_000);
    assertThat(
            loadText(createOptions(true, null, null), toDocument(createStatements(39_000, 41_000)))
                .changes()
                .retracted())
        .isEqualTo(0);
    assertGraphEquals(1, createStatements(39_000, 41_000));
    assertThatThrownBy(() -> loadText(createOptions(true, null, null), ""))
        .hasMessageContaining("no statements");
    loadText(createOptions(false, null, null), "");
    assertGraphEquals(1, createStatements(39_000, 41_000));
    assertThat(cluster.readGraph(2, "u:other")).containsExactly("<u:s> <u:p> <u:o>");
  }

  @Test
  void replacesEachNamedGraphOfTheInput() {
    LoadOptions options =
        new LoadOptions(
            null, null, null, List.of(), false, true, null, null, directory, PART_BYTE_COUNT);
    IntFunction<String> createQuads =
        version ->
            IntStream.range(0, 5000)
                .mapToObj(graph -> "<u:s> <u:p> <u:v%d> <u:g%d> .\n".formatted(version, graph))
                .collect(Collectors.joining());
    loadText(options, createQuads.apply(1) + "<u:s> <u:p> <u:o> <u:other> .\n<u:s> <u:p> <u:o> .");
    BulkLoad.Result result = loadText(options, createQuads.apply(2) + "<u:s> <u:p> <u:added> .");
    assertThat(result.replacedGraphCount()).isEqualTo(5000);
    assertThat(result.changes().retracted()).isEqualTo(5000);
    assertThat(cluster.readGraph(1, "u:g4999")).containsExactly("<u:s> <u:p> <u:v2>");
    assertThat(cluster.readGraph(1, "u:other")).hasSize(1);
    assertThatThrownBy(() -> loadText(options, "<u:s> <u:p> <u:o> ."))
        .hasMessageContaining("no statements in a named graph");
  }

  @Test
  void aGroupReplacesAGraphByTheInputOfAllLoaders() {
    loadText(createOptions(false, null, null), toDocument(createStatements(0, 10)));
    Map<String, String> messagesByInput =
        Map.of(
            "<u:s> <u:p> <u:o> <u:other> .",
            "no statements for <" + GRAPH,
            "<u:s> <u:p> <u:o> .\noops",
            "1 invalid line(s)");
    messagesByInput.forEach((text, message) -> {
      for (CompletableFuture<BulkLoad.Result> loader : startReplacement(text)) {
        assertThatThrownBy(loader::join).hasMessageContaining(message);
      }
    });
    assertGraphEquals(0, createStatements(0, 10));
    Futures.await(Futures.collect(startReplacement(toDocument(createStatements(5, 20)))));
    assertGraphEquals(0, createStatements(5, 20));
  }

  /** The loader that replaces the graph has no input itself. */
  private List<CompletableFuture<BulkLoad.Result>> startReplacement(String text) {
    String groupName = UUID.randomUUID().toString();
    return startLoaders(
        2,
        index ->
            createOptions(
                index == 0, OutputStream.nullOutputStream(), new Membership(groupName, index, 2)),
        index -> index == 0 ? "" : text);
  }

  private List<CompletableFuture<BulkLoad.Result>> startLoaders(
      int count, IntFunction<String> getText) {
    return startLoaders(
        count,
        index -> createOptions(false, null, new Membership("nightly", index, count)),
        getText);
  }

  private List<CompletableFuture<BulkLoad.Result>> startLoaders(
      int count, IntFunction<LoadOptions> getOptions, IntFunction<String> getText) {
    return IntStream.range(0, count)
        .mapToObj(index ->
            CompletableFuture.supplyAsync(
                () -> load(1 + index % 2, getOptions.apply(index), getText.apply(index), "-"),
                Thread::startVirtualThread))
        .toList();
  }

  @Test
  void twentyLoadersWithSharedTermsCommitTogether() {
    List<BulkLoad.Result> results =
        Futures.await(
            Futures.collect(
                startLoaders(
                    20, index -> toDocument(createStatements(index * 100, index * 100 + 1000)))));
    assertThat(results.stream().map(BulkLoad.Result::timestamp).distinct()).hasSize(1);
    assertGraphEquals(0, createStatements(0, 2900));
  }

  @Test
  void oneFailedLoaderAbortsAll() {
    for (CompletableFuture<BulkLoad.Result> loader :
        startLoaders(3, index -> index == 1 ? "oops" : toDocument(createStatements(0, 100)))) {
      assertThatThrownBy(loader::join).hasMessageContaining("standard input, line 1, column 1");
    }
    assertGraphEquals(0, List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"part", "sort", "share"})
  void survivesTheDeathOfTheEndpoint(String lastMethodName) {
    cluster.setRequestListener((nodeIndex, methodName) -> {
      if (nodeIndex == 0 && methodName.equals(lastMethodName)) {
        cluster.stopNode(0);
      }
    });
    assertThat(
            loadText(createOptions(false, null, null), toDocument(createStatements(0, 10_000)))
                .statementCount())
        .isEqualTo(10_000);
    assertGraphEquals(1, createStatements(0, 10_000));
    assertThat(warnings).isNotEmpty();
  }

  @Test
  void finishesAlthoughNoSessionOutlastsTheInput() {
    loadText(createOptions(false, null, null), toDocument(createStatements(50_000, 50_010)));
    AtomicIntegerArray partCounts = new AtomicIntegerArray(3);
    cluster.setRequestListener((nodeIndex, methodName) -> {
      if (methodName.equals("part") && partCounts.incrementAndGet(nodeIndex) % 12 == 0) {
        throw new StoreException(StoreException.Code.UNAVAILABLE, "the node has restarted");
      }
    });
    // 60 parts, of which three sessions can hold only 33.
    BulkLoad.Result result =
        loadText(createOptions(true, null, null), toDocument(createStatements(0, 30_000)));
    assertThat(result.statementCount()).isEqualTo(30_000);
    assertGraphEquals(1, createStatements(0, 30_000));
  }

  @Test
  void leavesAnEndpointThatIsCutOff() {
    cluster.setRequestListener((_, methodName) -> {
      if (methodName.equals("part")) {
        cluster.partitionNode(0);
      }
    });
    loadText(createOptions(false, null, null), toDocument(createStatements(0, 10_000)));
    assertGraphEquals(1, createStatements(0, 10_000));
    assertThat(warnings).anyMatch(warning -> warning.contains("no contact"));
  }

  @Test
  void aGroupSurvivesTheDeathOfItsCoordinator() {
    cluster.setRequestListener((_, methodName) -> {
      if (methodName.equals("share")) {
        cluster.stopNode(0);
      }
    });
    Futures.await(
        Futures.collect(
            startLoaders(
                3, index -> toDocument(createStatements(index * 2000, index * 2000 + 2000)))));
    assertGraphEquals(1, createStatements(0, 6000));
  }
}

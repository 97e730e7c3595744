package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.load.TestCluster;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.runtime.StoreException;

/** The replicas retract a graph of more than one page. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeReplacementTest {
  private static final String GRAPH = "urn:graph";
  private static final int STATEMENT_COUNT = 3 * GraphScanner.PAGE_ROW_COUNT;
  private static final int CHANGED_COUNT = 500;

  @TempDir Path directory;
  private TestCluster cluster;
  private List<String> blankStatements;
  private final List<String> warnings = new CopyOnWriteArrayList<>();

  @BeforeEach
  void loadGraph() throws Exception {
    cluster = new TestCluster(directory, 3);
    runLoad(0, /* replacesGraph= */ false);
    blankStatements =
        cluster.readGraph(0, GRAPH).stream().filter(line -> line.startsWith("_:")).toList();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void changesOnlyTheDifferenceAndKeepsBlankNodes() throws Exception {
    LongAccumulator runSetCount = new LongAccumulator(Math::max, 0);
    cluster.setResponseListener((_, methodName, response) -> {
      if (methodName.equals(LoadMethods.SHARE_SESSION.name())) {
        runSetCount.accumulate(
            LoadMethods.SHARE_SESSION.responseCodec().decode(response).runSets().size());
      }
    });
    replaceGraph(0);
    assertThat(runSetCount.get()).isGreaterThan(1);
    assertThat(warnings).isEmpty();
  }

  @Test
  void aSessionThatStagesSeparatelyIncludesTheRetractionsOfOtherNodes() throws Exception {
    cluster.setRequestListener((_, methodName) -> {
      if (methodName.equals(LoadMethods.SHARE_SESSION.name())) {
        throw new StoreException(StoreException.Code.INVALID_INPUT, "no such route");
      }
    });
    replaceGraph(0);
  }

  @Test
  void retractsAgainAfterTheLossOfAWorker() throws Exception {
    cluster.setRequestListener((_, methodName) -> {
      if (methodName.equals(LoadMethods.RETRACT_GRAPHS.name())) {
        // The first replica always gets a request. If that is the session's node, the session is
        // lost with it.
        cluster.stopNode(0);
      }
    });
    replaceGraph(1);
    assertThat(warnings).isNotEmpty();
  }

  private void replaceGraph(int readerIndex) throws Exception {
    BulkLoad.Result result = runLoad(CHANGED_COUNT, /* replacesGraph= */ true);
    assertThat(result.earlierStatementCount()).isEqualTo(STATEMENT_COUNT + blankStatements.size());
    assertThat(result.changes().retracted()).isEqualTo(CHANGED_COUNT);
    Set<String> expected = new HashSet<>(blankStatements);
    expected.addAll(createStatements(CHANGED_COUNT));
    assertThat(
            Sets.symmetricDifference(Set.copyOf(cluster.readGraph(readerIndex, GRAPH)), expected))
        .isEmpty();
  }

  private static List<String> createStatements(int firstNumber) {
    return IntStream.range(firstNumber, firstNumber + STATEMENT_COUNT)
        .mapToObj(number -> "<urn:s%d> <urn:p> <urn:o%d>".formatted(number / 3, number))
        .toList();
  }

  private BulkLoad.Result runLoad(int firstNumber, boolean replacesGraph) throws Exception {
    String document =
        Stream.concat(
                createStatements(firstNumber).stream(),
                IntStream.range(0, 100).mapToObj("_:b%1$d <urn:p> <urn:v%1$d>"::formatted))
            .map(statement -> statement + " .\n")
            .collect(Collectors.joining());
    LoadOptions options =
        new LoadOptions(
            null, GRAPH, null, List.of(), replacesGraph, false, null, null, directory, 64 << 10);
    try (BulkLoad load =
        new BulkLoad(
            cluster.connect(1),
            List.of("-"),
            new ByteArrayInputStream(document.getBytes(StandardCharsets.UTF_8)),
            options,
            warnings::add)) {
      return load.run();
    }
  }
}

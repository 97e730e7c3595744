package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.TestCluster;
import org.nunatak.load.parse.RdfFormat;

/**
 * A loader uses no term ID of an abandoned history. A second cluster stands for the new history: it
 * has another timeline offset, other term IDs and none of the sessions.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimelineForkTest {
  private static final String GRAPH = "urn:graph";

  /** Enough to advance the next ID of every lexicon shard. */
  private static final int OTHER_TERM_COUNT = 5_000;

  @TempDir Path directory;

  private record SwitchingConnection(AtomicReference<TestCluster> cluster)
      implements LoadConnection {
    @Override
    public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
      return cluster.get().connect(0).sendRequest(methodName, body, timeout);
    }

    @Override
    public LoadConnection connectTo(String url) {
      return this;
    }

    @Override
    public String getUrl() {
      return "node 0";
    }
  }

  private List<String> replaceGraph(LoadConnection endpoint, String graphIri, String text)
      throws IOException, InterruptedException {
    LoadOptions options =
        new LoadOptions(
            RdfFormat.TURTLE,
            graphIri,
            null,
            List.of(),
            true,
            false,
            null,
            null,
            directory,
            32 << 10);
    List<String> warnings = new CopyOnWriteArrayList<>();
    try (BulkLoad load =
        new BulkLoad(
            endpoint,
            List.of("-"),
            new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
            options,
            warnings::add)) {
      load.run();
    }
    return warnings;
  }

  private static String formatLiterals(int count) {
    return IntStream.range(0, count)
        .mapToObj("\"literal %d\""::formatted)
        .collect(Collectors.joining(","));
  }

  @ParameterizedTest
  @ValueSource(strings = {"intern", "part", "retract", "quads"})
  void aReplacementStoresItsInputIfTheTimelineForksAfterARequest(String lastMethodName)
      throws Exception {
    try (TestCluster abandoned = new TestCluster(directory.resolve("abandoned"), 1);
        TestCluster current = new TestCluster(directory.resolve("current"), 1)) {
      replaceGraph(
          current.connect(0),
          "urn:other",
          "<urn:a> <urn:b> " + formatLiterals(OTHER_TERM_COUNT) + " .");
      replaceGraph(current.connect(0), GRAPH, "<urn:s> <urn:p> <urn:earlier> .");
      AtomicReference<TestCluster> cluster = new AtomicReference<>(abandoned);
      abandoned.setRequestListener((_, methodName) -> {
        if (methodName.equals(lastMethodName)) {
          cluster.set(current);
        }
      });

      replaceGraph(
          new SwitchingConnection(cluster), GRAPH, "<urn:s> <urn:p> 1 . [] <urn:q> <urn:o> .");

      assertThat(current.readGraph(0, GRAPH))
          .hasSize(2)
          .anyMatch(line -> line.startsWith("<urn:s> <urn:p> \"1\""))
          .anyMatch(line -> line.matches("_:\\S+ <urn:q> <urn:o>"));
      assertThat(current.readGraph(0, "urn:other")).hasSize(OTHER_TERM_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeline", "intern", "part"})
  void aReplacementSendsItsInputOnceIfItsSessionOutlastsTheFork(String lastMethodName)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1)) {
      Gateway gateway = cluster.getWriters(0).getGateway();
      long initialOffset = gateway.getTimelines().getTimeline().getLatestOffset();
      AtomicBoolean isForked = new AtomicBoolean();
      cluster.setRequestListener((_, methodName) -> {
        if (methodName.equals(lastMethodName) && !isForked.getAndSet(true)) {
          gateway.getTimelines().beginTimeline(initialOffset, cluster.getSnapshot(0)).join();
        }
      });

      List<String> warnings =
          replaceGraph(cluster.connect(0), GRAPH, "<urn:s> <urn:p> 1 . [] <urn:q> <urn:o> .");

      assertThat(gateway.getTimelines().getTimeline().getLatestOffset())
          .isNotEqualTo(initialOffset);
      assertThat(warnings).isEmpty();
      assertThat(cluster.readGraph(0, GRAPH)).hasSize(2);
    }
  }
}

package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.load.TestCluster;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.protocol.GraphScope;

/**
 * A loader uses no term ID of an abandoned history. A second cluster stands for the new history: it
 * has another timeline offset, other term IDs and none of the sessions.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimelineForkTest {
  private static final String GRAPH = "urn:graph";
  private static final String EARLIER_STATEMENT = "<urn:s> <urn:p> <urn:earlier>";

  /** More log positions than a joined load uses before it reads its graphs. */
  private static final int ABANDONED_POSITION_COUNT = 50;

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
    return replaceGraph(endpoint, graphIri, text, null, directory);
  }

  private static List<String> replaceGraph(
      LoadConnection endpoint,
      String graphIri,
      String text,
      @Nullable Membership membership,
      @Nullable Path spoolDirectory)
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
            membership,
            spoolDirectory,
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
      replaceGraph(current.connect(0), GRAPH, EARLIER_STATEMENT + " .");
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestrictedReplacementWithBlankNodesNeedsASpoolOrARerunAfterAFork(boolean hasSpool)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1)) {
      GraphScope grants = new GraphScope(false, false, List.of(GRAPH), List.of());
      cluster.setLoaderAccess(new GraphAccess(grants, grants));
      replaceGraph(cluster.connect(0), GRAPH, EARLIER_STATEMENT + " .");
      TimelineService timelines = cluster.getWriters(0).getGateway().getTimelines();
      long initialOffset = timelines.getTimeline().getLatestOffset();
      AtomicBoolean isForked = new AtomicBoolean();
      cluster.setRequestListener((_, methodName) -> {
        if (methodName.equals("part") && !isForked.getAndSet(true)) {
          timelines.beginTimeline(initialOffset, cluster.getSnapshot(0)).join();
        }
      });
      Callable<List<String>> replacement =
          () ->
              replaceGraph(
                  cluster.connect(0),
                  GRAPH,
                  "<urn:s> <urn:p> 1 . [] <urn:q> <urn:o> .",
                  null,
                  hasSpool ? directory : null);

      if (!hasSpool) {
        assertThatThrownBy(replacement::call)
            .hasMessageContainingAll("the cluster restarted", "the input cannot be sent again");
        assertThat(cluster.readGraph(0, GRAPH)).containsExactly(EARLIER_STATEMENT);
      }
      replacement.call();

      assertThat(isForked).isTrue();
      assertThat(cluster.readGraph(0, GRAPH)).hasSize(2).doesNotContain(EARLIER_STATEMENT);
    }
  }

  @Test
  void aJoinedReplacementNeedsARerunIfALoaderHasReportedAnAbandonedSnapshot() throws Exception {
    try (TestCluster abandoned = new TestCluster(directory.resolve("abandoned"), 1);
        TestCluster current = new TestCluster(directory.resolve("current"), 1)) {
      replaceGraph(current.connect(0), GRAPH, EARLIER_STATEMENT + " .");
      while (abandoned.getSnapshot(0) < current.getSnapshot(0) + ABANDONED_POSITION_COUNT) {
        replaceGraph(
            abandoned.connect(0),
            GRAPH,
            "<urn:s> <urn:p> <urn:%d> .".formatted(abandoned.getSnapshot(0)));
      }
      AtomicReference<TestCluster> cluster = new AtomicReference<>(abandoned);
      abandoned.setRequestListener((_, methodName) -> {
        if (methodName.equals("snapshot")) {
          cluster.set(current);
        }
      });

      for (Future<List<String>> load :
          List.of(
              startShard(new SwitchingConnection(cluster), "first", 0),
              startShard(current.connect(0), "first", 1))) {
        assertThatThrownBy(load::get).hasMessageContaining("has abandoned; run the load again");
      }
      assertThat(current.readGraph(0, GRAPH)).containsExactly(EARLIER_STATEMENT);

      Future<List<String>> firstShard = startShard(current.connect(0), "second", 0);
      startShard(current.connect(0), "second", 1).get();
      firstShard.get();
      assertThat(current.readGraph(0, GRAPH))
          .containsExactlyInAnyOrder("<urn:s> <urn:p> <urn:0>", "<urn:s> <urn:p> <urn:1>");
    }
  }

  private Future<List<String>> startShard(LoadConnection endpoint, String name, int shardIndex) {
    FutureTask<List<String>> load =
        new FutureTask<>(() ->
            replaceGraph(
                endpoint,
                GRAPH,
                "<urn:s> <urn:p> <urn:%d> .".formatted(shardIndex),
                new Membership(name, shardIndex, 2),
                directory));
    Thread.startVirtualThread(load);
    return load;
  }
}

package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Queries that read other nodes ahead of their snapshot, beside commits that change their answers.
 */
final class CurrentSnapshotTest {
  private static final int NODE_COUNT = 5;
  private static final int ITEM_COUNT = 4;
  private static final int COMMIT_COUNT = 300;
  private static final String CHAIN_QUERY =
      "SELECT ?v { :item%d :link ?n . ?n a :Node ; :value ?v }";

  /** Its constant is absent from the lexicon until the commit of that number. */
  private static final String MARK_QUERY = "SELECT ?v { :mark%dx :value ?v }";

  /** Its result is too large to be withheld. */
  private static final String LARGE_QUERY = "SELECT * { :wide :value ?a, ?b }";

  private static final int WIDE_VALUE_COUNT = 300;

  /** {@code minTimestamp} was acknowledged or read before the query began. */
  private record Answer(String query, long minTimestamp, long timestamp, List<String> rows) {}

  private final AtomicLong highestTimestamp = new AtomicLong();
  private final AtomicInteger commitCount = new AtomicInteger();
  private final Map<String, NavigableMap<Long, String>> valuesByQuery = new HashMap<>();

  @Test
  void answersAreThoseOfACurrentSnapshot(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.startWithoutCopies(directory, NODE_COUNT)) {
      cluster.runUpdate(
          IntStream.range(0, WIDE_VALUE_COUNT)
              .mapToObj(value -> Integer.toString(100_000 + value))
              .collect(Collectors.joining(", ", "INSERT DATA { :wide :value ", " }")));
      for (int item = 0; item < ITEM_COUNT; item++) {
        cluster.runUpdate(
            "INSERT DATA { :item%1$d :link :node%1$d, :decoy . :node%1$d a :Node . :decoy a :Decoy ; :value -9 }"
                .formatted(item));
        commitNextValue(cluster);
      }
      for (int node = 0; node < NODE_COUNT; node++) {
        assertThat(runQuery(cluster, LARGE_QUERY).rows())
            .hasSize(WIDE_VALUE_COUNT * WIDE_VALUE_COUNT);
      }

      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> {
            while (commitCount.get() < COMMIT_COUNT) {
              commitNextValue(cluster);
            }
          });
      List<Answer> answers = new ArrayList<>();
      for (int count = 0; !writer.isDone(); count++) {
        answers.add(
            runQuery(
                cluster,
                count % 3 == 0
                    ? MARK_QUERY.formatted(commitCount.get())
                    : CHAIN_QUERY.formatted(count % ITEM_COUNT)));
      }
      writer.join();
      answers.forEach(this::checkAnswer);
    }
  }

  @Test
  void inferenceUsesTheCurrentSchema(@TempDir Path directory) {
    String query = "SELECT ?n { :item :link ?n . ?n a :Top }";
    String axiom = " DATA { :Other <http://www.w3.org/2000/01/rdf-schema#subClassOf> :Top }";
    try (TestCluster cluster = TestCluster.startWithoutCopies(directory, NODE_COUNT)) {
      Supplier<List<String>> selectLines =
          () -> cluster.selectLines(query, TestCluster.createOptions().withInference());
      cluster.runUpdate(
          "INSERT DATA { :item :link :a, :b . :a a :Node . :b a :Other }; INSERT"
              + axiom.replace("Other", "Node"));
      for (int node = 0; node < NODE_COUNT; node++) {
        assertThat(selectLines.get()).containsExactly(":a");
      }

      for (int node = 0; node < NODE_COUNT; node++) {
        cluster.runUpdate("INSERT" + axiom);
        assertThat(selectLines.get()).containsExactlyInAnyOrder(":a", ":b");
        cluster.runUpdate("DELETE" + axiom);
        assertThat(selectLines.get()).containsExactly(":a");
      }
    }
  }

  private void commitNextValue(TestCluster cluster) {
    int value = commitCount.get();
    int item = value % ITEM_COUNT;
    long timestamp =
        cluster.runUpdate(
            "DELETE DATA { :node%1$d :value %2$d } ; INSERT DATA { :node%1$d :value %3$d . :mark%3$dx :value %3$d }"
                .formatted(item, value - ITEM_COUNT, value));
    highestTimestamp.accumulateAndGet(timestamp, Math::max);
    for (String query : List.of(CHAIN_QUERY.formatted(item), MARK_QUERY.formatted(value))) {
      valuesByQuery
          .computeIfAbsent(query, _ -> new TreeMap<>())
          .put(timestamp, Integer.toString(value));
    }
    commitCount.incrementAndGet();
  }

  private Answer runQuery(TestCluster cluster, String query) {
    long minTimestamp = highestTimestamp.get();
    SparqlService service = cluster.getService();
    RequestOptions options = TestCluster.createOptions();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    long timestamp =
        service.executeQuery(
            service.parseQuery(TestCluster.PREFIXES + query, options),
            options,
            ResultFormat.TSV,
            (data, length, _) -> body.write(data, 0, length));
    highestTimestamp.accumulateAndGet(timestamp, Math::max);
    return new Answer(
        query,
        minTimestamp,
        timestamp,
        body.toString(StandardCharsets.UTF_8).lines().skip(1).toList());
  }

  private void checkAnswer(Answer answer) {
    Map.Entry<Long, String> expected =
        valuesByQuery.getOrDefault(answer.query(), new TreeMap<>()).floorEntry(answer.timestamp());
    assertThat(answer.timestamp()).as("%s", answer).isGreaterThanOrEqualTo(answer.minTimestamp());
    assertThat(answer.rows())
        .as("%s", answer)
        .isEqualTo(expected == null ? List.of() : List.of(expected.getValue()));
  }
}

package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.expression.WordQuery;
import org.nunatak.query.text.WordSearch;
import org.nunatak.runtime.Deadline;

/** A cancelled search stops on the nodes that have the index. */
@Timeout(120)
class SearchCancellationTest {
  /** Every text has each pair of adjacent words, so the searches must verify it. */
  private static final WordSearch PHRASE_SEARCH =
      new WordSearch(
          new WordQuery.Source("\"a b a b\"", WordQuery.Dialect.JENA.name()),
          WordSearch.ALL_PHRASES,
          "",
          new int[0],
          Long.MAX_VALUE,
          1,
          1);

  @Test
  void stopsOnEveryNodeBeforeItsTimeout(@TempDir Path directory) throws InterruptedException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      long snapshot =
          cluster.runUpdate(
              IntStream.range(0, 500)
                  .mapToObj(index -> "'%d %s'".formatted(index, "a b a c ".repeat(2000)))
                  .collect(Collectors.joining(", ", "INSERT DATA { :s :text ", " }")));
      cluster.waitUntilIndexed();
      // Together they take several minutes.
      List<WordSearch> searches = Collections.nCopies(20_000, PHRASE_SEARCH);
      Deadline deadline = new Deadline(Duration.ofMinutes(3));
      CompletableFuture<?> result =
          CompletableFuture.runAsync(
              () -> cluster.getTextSearches().getFirst().findHits(searches, snapshot, deadline),
              Thread::startVirtualThread);
      while (!isSearchRunning()) {
        assertThat(result).isNotDone();
        Thread.sleep(10);
      }

      deadline.cancel();

      Deadline timeout = new Deadline(Duration.ofSeconds(20));
      while (isSearchRunning()) {
        assertThat(timeout.hasPassed()).as("the search runs 20 s after its cancellation").isFalse();
        Thread.sleep(10);
      }
    }
  }

  private static boolean isSearchRunning() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().endsWith(".WordRanker"));
  }
}

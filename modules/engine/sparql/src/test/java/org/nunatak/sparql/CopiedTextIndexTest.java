package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.text.TextSearch;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatch;

/** Standbys copy the large segments of the text index from their primaries. */
@Timeout(120)
class CopiedTextIndexTest {
  private static final int TERM_COUNT = 400_000;
  private static final int BATCH_TERM_COUNT = 50_000;

  @Test
  void aBacklogIsIndexedOnce(@TempDir Path directory) throws InterruptedException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      List<TextSearch> nodes = cluster.getTextSearches();
      nodes.forEach(node -> node.setEnabled(false));
      for (int start = 0; start < TERM_COUNT; start += BATCH_TERM_COUNT) {
        cluster
            .getCluster()
            .getGateway(0)
            .getDictionary()
            .internTerms(
                TermBatch.fromNodes(
                    IntStream.range(start, start + BATCH_TERM_COUNT)
                        .mapToObj(
                            number -> NodeFactory.createLiteralString("protein number " + number))
                        .toList()));
      }
      nodes.forEach(node -> node.setEnabled(true));
      Deadline deadline = new Deadline(Duration.ofMinutes(1));
      while (nodes.stream().mapToLong(TextSearch::getCopiedTermCount).sum() < TERM_COUNT / 4) {
        assertThat(deadline.hasPassed()).as("few terms are copied after a minute").isFalse();
        Thread.sleep(20);
      }
    }
  }
}

package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.distributed.DistributionMode;

/** The buffers of a thread hold only a few rows that have thousands of columns. */
class WideRowBuffersTest {
  private static final int COLUMN_COUNT = 2000;
  private static final long RESULT_BYTES =
      (long) SocialGraph.PERSON_COUNT * COLUMN_COUNT * Long.BYTES;
  private static final String VARIABLES =
      IntStream.range(0, COLUMN_COUNT).mapToObj("?v%d "::formatted).collect(Collectors.joining());

  private static EngineCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, 3, 256 << 20, 8 << 20, 2L << 30);
    cluster.insertQuads(SocialGraph.generateQuads());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void exchangeDecodesFewRowsAtOnce() {
    String query =
        "SELECT * { ?s :livesIn ?city VALUES (%s) { (%s) } } OFFSET 9000 LIMIT 1"
            .formatted(VARIABLES, "1 ".repeat(COLUMN_COUNT));
    assertThat(measureAllocatedBytes(query, DistributionMode.ALWAYS)).isLessThan(RESULT_BYTES / 2);
  }

  @Test
  void hashJoinGathersFewMatchesAtOnce() {
    String query =
        "SELECT * { VALUES ?x { 1 } OPTIONAL { { ?s :livesIn ?city } UNION { VALUES (%s) {} } BIND(RAND() < 2 AS ?y) } } LIMIT 1"
            .formatted(VARIABLES);
    assertThat(measureAllocatedBytes(query, DistributionMode.NEVER)).isLessThan(RESULT_BYTES / 2);
  }

  /** Returns the bytes that this thread allocates to execute {@code text}, which has one result. */
  private static long measureAllocatedBytes(String text, DistributionMode mode) {
    cluster.getEngine().getCoordinator().setMode(mode);
    PreparedQuery query = cluster.prepareQuery(text);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    AtomicInteger resultCount = new AtomicInteger();
    ResultSink sink =
        (_, rowCount) -> {
          resultCount.addAndGet(rowCount);
          return true;
        };
    // The first execution also plans the query.
    cluster.runRequest(
        List.of(),
        request -> {
          cluster.getEngine().executeQuery(query, request, (_, _) -> true);
          return true;
        });
    return cluster.runRequest(
        List.of(),
        request -> {
          long startBytes = threads.getCurrentThreadAllocatedBytes();
          cluster.getEngine().executeQuery(query, request, sink);
          assertThat(resultCount).hasValue(1);
          return threads.getCurrentThreadAllocatedBytes() - startBytes;
        });
  }
}

package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares plans on {@link SocialGraph} with the files in {@code src/test/resources/plans}, one per
 * rewrite. A case is a title, a query on one line and its plan. To accept new plans, run this test
 * with {@code -Dnunatak.updatePlans=true} and review the difference.
 */
class GoldenPlanTest {
  private static final Path PLAN_DIRECTORY = Path.of("src/test/resources/plans");

  private static EngineCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, 1, 512 << 20, 1L << 30);
    cluster.insertQuads(SocialGraph.generateQuads());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(PLAN_DIRECTORY)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void choosesTheRecordedPlans(Path file) throws IOException {
    String actual =
        Splitter.on("\n\n")
            .splitToStream(Files.readString(file))
            .map(GoldenPlanTest::planCase)
            .collect(Collectors.joining("\n"));
    if (Boolean.getBoolean("nunatak.updatePlans")) {
      Files.writeString(file, actual);
    }

    assertThat(actual).contains("# Match:", "# Near match:").isEqualTo(Files.readString(file));
  }

  private static String planCase(String recordedCase) {
    List<String> lines = recordedCase.lines().toList();
    PreparedQuery query = cluster.prepareQuery(lines.get(1));
    String plan =
        cluster
            .runRequest(List.of(), request -> cluster.getEngine().explainQuery(query, request))
            .replaceAll(" +\\(estimated rows \\d+\\)", "")
            .replaceAll("<" + EngineCluster.NAMESPACE + "(\\w+)>", ":$1");
    return lines.get(0) + "\n" + lines.get(1) + "\n" + plan.indent(2);
  }
}

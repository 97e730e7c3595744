package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Lookups of every second key, which one scan serves. An update must depend on each of those keys,
 * also on one without a match, and on none between them.
 */
final class MergedLookupTest {
  private static final int KEY_COUNT = 400;
  private static final int[] CHANGED_INDEXES = {0, 1, 2, 199, 200, 202, 396, 397, 398};

  private static TestCluster cluster;
  private static int changeCount;

  /** Without the further statements, a plan scans the predicates. */
  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    insertStatements(KEY_COUNT, index -> index % 2 == 0 ? ":all :key :k" + index : ":a :b :c");
    // Every third key has no match. The others have two, after which an existence test seeks again.
    insertStatements(
        40_000,
        index ->
            index % 3 == 0
                ? ":k%d :other 1".formatted(index)
                : ":k%1$d :value 1, 2 . :s%1$d :link :k%1$d".formatted(index));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      textBlock =
          """
          ?key :value ?v | KEY :value NEW
          ?key ?p ?v | KEY :new NEW
          ?v :link ?key | NEW :link KEY
          ?v ?p ?key | NEW :new KEY
          OPTIONAL { ?key :value ?v } | KEY :value NEW
          FILTER EXISTS { ?key :value ?v } | KEY :value NEW
          FILTER NOT EXISTS { ?v :link ?key } | NEW :link KEY
          """)
  void anUpdateConflictsExactlyInTheKeysThatItLookedUp(String pattern, String change) {
    // The template yields no statement.
    String update = "INSERT { ?unbound ?key ?v } WHERE { :all :key ?key . %s }".formatted(pattern);
    for (int index : CHANGED_INDEXES) {
      String statement = change.replace("KEY", ":k" + index).replace("NEW", ":n" + changeCount++);
      long snapshot = cluster.runUpdate("INSERT DATA { :a :b :c }");
      cluster.runUpdate("INSERT DATA { %s }".formatted(statement));

      assertThat(SerializableUpdateTest.hasConflict(cluster, update, snapshot))
          .as(statement)
          .isEqualTo(index % 2 == 0);
      cluster.runUpdate("DELETE DATA { %s }".formatted(statement));
    }
  }

  private static void insertStatements(int count, IntFunction<String> formatStatement) {
    cluster.runUpdate(
        IntStream.range(0, count)
            .mapToObj(formatStatement)
            .collect(Collectors.joining(" . ", "INSERT DATA { ", " }")));
  }
}

package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.query.distributed.DistributionMode;

/** Updates with more lookups than a read set has patterns. */
class LargeReadSetTest {
  /** The first exceeds the limit of patterns, and the second that of lookups. */
  private static final int[] ENTITY_COUNTS = {3000, 9000};

  @TempDir static Path directory;
  private static TestCluster cluster;

  /** Without the other statements, or with statistics from before them, a plan scans the store. */
  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory, 4, DifferentialTest.createSettings(256 << 10), _ -> false);
    StringBuilder data = new StringBuilder("INSERT DATA { ");
    for (int entityCount : ENTITY_COUNTS) {
      for (int index = 0; index < entityCount; index++) {
        data.append(
            ":e%1$dn%2$d :batch :b%1$d ; :name %2$d . :r%2$d :link :e%1$dn%2$d ."
                .formatted(entityCount, index));
      }
    }
    for (int index = 0; index < 300_000; index++) {
      data.append(":o").append(index % 700).append(" :other ").append(index).append(" .");
    }
    cluster.runUpdate(data + "}");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    ":unrelated :name 1 . :eCOUNTnCOUNT :link :eCOUNTnCOUNT, false, false",
    ":eCOUNTn0 :new 1, true, false",
    ":eCOUNTn2999 :new 1, true, false",
    ":unrelated :new :eCOUNTn2999, false, true",
    ":added :batch :bCOUNT, true, true"
  })
  void conflictsOnlyInTheSubjectsAndObjectsThatItLookedUp(
      String change, boolean affectsOutgoing, boolean affectsIncoming) {
    for (int entityCount : ENTITY_COUNTS) {
      DistributionMode mode = entityCount == 3000 ? DistributionMode.AUTO : DistributionMode.ALWAYS;
      cluster.getCoordinators().forEach(coordinator -> coordinator.setMode(mode));
      long snapshot = cluster.runUpdate("INSERT DATA { :a :p :b }");
      cluster.runUpdate(
          "INSERT DATA { %s }".formatted(change.replace("COUNT", String.valueOf(entityCount))));

      // The template yields no statement.
      String start = "INSERT { ?unbound ?p ?o } WHERE { ?s :batch :b" + entityCount;
      assertThat(hasConflict(start + " . ?s ?p ?o }", snapshot)).isEqualTo(affectsOutgoing);
      assertThat(hasConflict(start + " . ?o ?p ?s }", snapshot)).isEqualTo(affectsIncoming);
    }
  }

  private static boolean hasConflict(String update, long snapshot) {
    return SerializableUpdateTest.hasConflict(cluster, update, snapshot);
  }
}

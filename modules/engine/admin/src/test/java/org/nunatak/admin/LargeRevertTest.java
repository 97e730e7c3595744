package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.runtime.Deadline;

@Timeout(180)
class LargeRevertTest {
  private static final int LOADED_SUBJECT_COUNT = 70_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReplicasInvertALoadAndOtherCommits(boolean selectsGraph, @TempDir Path directory) {
    try (AdminCluster cluster = new AdminCluster(directory, 3)) {
      long target = cluster.commitText(AdminCluster.generateQuads(0, 100), "");
      Set<String> earlierLines = exportLines(cluster);
      cluster.commitText("", AdminCluster.generateQuads(0, 30));
      cluster.commitText(AdminCluster.generateQuads(0, 10), "");
      cluster.loadText(AdminCluster.generateQuads(100, 100 + LOADED_SUBJECT_COUNT));
      Set<String> expected = exportLines(cluster);
      expected.removeIf(line -> !selectsGraph || line.endsWith("<urn:graph> ."));
      earlierLines.removeIf(line -> selectsGraph && !line.endsWith("<urn:graph> ."));
      expected.addAll(earlierLines);
      long workNanos = cluster.getLoadWorkNanos(1) + cluster.getLoadWorkNanos(2);

      ChangeCounts counts =
          cluster
              .createUndoService()
              .revertToSnapshot(
                  target,
                  selectsGraph ? new GraphSelection(false, List.of("urn:graph")) : null,
                  "admin",
                  GraphAccess.UNRESTRICTED,
                  null,
                  Deadline.createUnlimited());

      int quadsPerSubject = selectsGraph ? 1 : 4;
      assertThat(counts.addedCount()).isEqualTo(20L * quadsPerSubject);
      assertThat(counts.retractedCount()).isEqualTo((long) LOADED_SUBJECT_COUNT * quadsPerSubject);
      assertThat(counts.graphs()).hasSize(selectsGraph ? 1 : 2);
      assertThat(exportLines(cluster).equals(expected)).isTrue();
      assertThat(cluster.getLoadWorkNanos(1) + cluster.getLoadWorkNanos(2))
          .isGreaterThan(workNanos);
    }
  }

  private static Set<String> exportLines(AdminCluster cluster) {
    return cluster.exportText(OptionalLong.empty()).lines().collect(Collectors.toSet());
  }
}

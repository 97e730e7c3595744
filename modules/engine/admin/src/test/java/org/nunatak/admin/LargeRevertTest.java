package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.scan.GraphTransfers;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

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
      assertThat(cluster.calledMethods).contains("load.scanSpans");
    }
  }

  @Test
  void theReplicasUndoALoadUnlessALaterCommitWroteOneOfItsStatements(@TempDir Path directory) {
    try (AdminCluster cluster = new AdminCluster(directory, 3)) {
      cluster.commitText(AdminCluster.generateQuads(0, 10), "");
      Set<String> earlierLines = exportLines(cluster);
      long load = cluster.loadText(AdminCluster.generateQuads(0, 20_000));
      Set<String> loadedLines = exportLines(cluster);

      ChangeCounts undo = undoCommit(cluster, load);
      assertThat(undo.addedCount()).isZero();
      assertThat(undo.retractedCount()).isEqualTo(4 * 19_990);
      assertThat(exportLines(cluster)).isEqualTo(earlierLines);
      assertThat(cluster.calledMethods).contains("load.scanSpans");

      ChangeCounts redo = undoCommit(cluster, undo.timestamp());
      assertThat(redo.addedCount()).isEqualTo(4 * 19_990);
      assertThat(redo.retractedCount()).isZero();
      assertThat(exportLines(cluster).equals(loadedLines)).isTrue();

      long rewrite =
          cluster.commitText(
              "<http://example.org/item/19999> <http://example.org/size> \"19999\"^^<http://www.w3.org/2001/XMLSchema#integer> .\n",
              "");
      assertThatThrownBy(() -> undoCommit(cluster, redo.timestamp()))
          .hasMessageContaining(
              "the later commit " + cluster.getGateway().getTimelines().toTimestamp(rewrite));
      assertThat(exportLines(cluster).equals(loadedLines)).isTrue();
    }
  }

  /** An undo reads the start of a commit itself, and would find a conflict there first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theScanOfACommitConflictsWithALaterRetraction(
      boolean isAfterSnapshot, @TempDir Path directory) {
    try (AdminCluster cluster = new AdminCluster(directory, 1)) {
      long first = cluster.commitText(AdminCluster.generateQuads(0, 10), "");
      try (Snapshot pin = cluster.openSnapshot();
          BulkWriter writer = cluster.createWriter()) {
        long undone = cluster.commitText("", AdminCluster.generateQuads(0, 5));
        long later = cluster.commitText("", AdminCluster.generateQuads(4, 5));
        assertThat(pin.getTimestamp()).isBetween(first, undone - 1);
        GraphTransfers transfers = new GraphTransfers(cluster.getScanServer());
        transfers.addReversion(
            List.of(Span.ofAll(Keyspace.SPO)),
            new GraphScanner.ChangeSelection(undone - 1, null, /* isOneCommit= */ true));

        assertThatThrownBy(() ->
                transfers.commitAlone(
                    writer, isAfterSnapshot ? undone : later, "admin", Deadline.createUnlimited()))
            .isInstanceOfSatisfying(
                StoreException.class,
                failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.CONFLICT));
        assertThat(exportLines(cluster)).hasSize(4 * 5);
      }
    }
  }

  private static ChangeCounts undoCommit(AdminCluster cluster, long position) {
    return cluster
        .createUndoService()
        .undoCommit(position, "admin", GraphAccess.UNRESTRICTED, null, Deadline.createUnlimited());
  }

  private static Set<String> exportLines(AdminCluster cluster) {
    return cluster.exportText(OptionalLong.empty()).lines().collect(Collectors.toSet());
  }
}

package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** Cancels each operation at every step at which it reads its deadline. */
class CancellationTest {
  private static final String QUADS = AdminCluster.generateQuads(0, 10);

  @FunctionalInterface
  private interface Operation {
    void run(Deadline deadline) throws IOException;
  }

  @TempDir Path directory;

  @Test
  void aConfirmedCancellationAppliesNothing() throws IOException {
    try (AdminCluster cluster = new AdminCluster(directory.resolve("cluster"), 1)) {
      long loadTimestamp = cluster.commitText(QUADS, "");
      BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
      cluster.addBackup(backups);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      backups.writeRestoreStream(1, true, output, _ -> {});
      byte[] stream = output.toByteArray();
      UndoService undoService = cluster.createUndoService();
      GraphSelection graphs = new GraphSelection(true, List.of("urn:graph"));

      cancelAtEachStep(
          cluster,
          deadline ->
              undoService.revertToSnapshot(
                  loadTimestamp, null, "admin", GraphAccess.UNRESTRICTED, null, deadline));
      cancelAtEachStep(
          cluster,
          deadline ->
              cluster
                  .getBackupService()
                  .restoreStream(new ByteArrayInputStream(stream), 0, graphs, "admin", deadline));
      cancelAtEachStep(
          cluster,
          deadline ->
              cluster
                  .getBackupService()
                  .restoreStream(new ByteArrayInputStream(stream), 0, null, "admin", deadline));
    }
  }

  /** Empties the cluster, and repeats {@code operation} until it has added {@link #QUADS}. */
  private static void cancelAtEachStep(AdminCluster cluster, Operation operation)
      throws IOException {
    cluster.commitText("", QUADS);
    for (int step = 1; ; step++) {
      AtomicInteger remainingStepCount = new AtomicInteger(step);
      AtomicBoolean isConfirmed = new AtomicBoolean();
      AtomicReference<Deadline> deadline = new AtomicReference<>();
      deadline.set(
          new Deadline(
              AdminCluster.TIMEOUT,
              () -> {
                if (deadline.get() != null && remainingStepCount.decrementAndGet() == 0) {
                  isConfirmed.set(deadline.get().tryCancel());
                }
                return 0;
              }));
      try {
        operation.run(deadline.get());
      } catch (StoreException failure) {
        assertThat(failure.getCode()).isEqualTo(StoreException.Code.CANCELLED);
        assertThat(cluster.exportText(OptionalLong.empty())).isEmpty();
        continue;
      }
      assertThat(isConfirmed).as("committed after a cancellation at step %d", step).isFalse();
      assertThat(step).as("the first step without a cancellation").isGreaterThan(1);
      assertThat(AdminCluster.parseQuads(cluster.exportText(OptionalLong.empty())))
          .isEqualTo(AdminCluster.parseQuads(QUADS));
      return;
    }
  }
}

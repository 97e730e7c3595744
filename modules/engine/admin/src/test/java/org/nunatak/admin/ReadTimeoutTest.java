package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;

class ReadTimeoutTest {
  private static final ChangeFilter ALL_CHANGES = new ChangeFilter(null, null, null, null, true);

  @TempDir Path directory;

  @Test
  void waitsForMemoryEndAtTheDeadline() {
    try (AdminCluster cluster = new AdminCluster(directory, 1);
        Snapshot before = cluster.openSnapshot()) {
      cluster.commitText(AdminCluster.generateQuads(0, 200), "");
      NodeMemory memory = cluster.getGateway().getMemory();
      AdminService service = cluster.getService();
      OutputStream output = OutputStream.nullOutputStream();
      try (Snapshot after = cluster.openSnapshot();
          MemoryAccount holder = memory.openRequest("other")) {
        holder.forceReserveBytes(memory.getSharedLimitBytes());

        assertTimeout(
            deadline -> service.exportStatements(after, GraphScope.ALL, deadline, output));
        assertTimeout(deadline ->
            service
                .getHistory()
                .writeChanges(
                    new HistoryView(
                        new ChangeFeed.Window(before.getTimestamp(), after.getTimestamp()),
                        null,
                        before,
                        after),
                    ALL_CHANGES,
                    GraphScope.ALL,
                    deadline,
                    output,
                    _ -> false));
        assertTimeout(deadline ->
            service.writeDifference(before, after, ALL_CHANGES, GraphScope.ALL, deadline, output));
      }
    }
  }

  @Test
  void aWaitForASnapshotEndsAtTheDeadline() {
    try (AdminCluster cluster = new AdminCluster(directory, 3)) {
      cluster.nodes.stopNode(1);
      cluster.nodes.stopNode(2);

      assertTimeout(deadline ->
          cluster.getService().getReads().openSnapshot(OptionalLong.empty(), deadline).close());
    }
  }

  private static void assertTimeout(Consumer<Deadline> read) {
    assertThatThrownBy(() -> read.accept(new Deadline(Duration.ofMillis(300))))
        .hasMessage("the request exceeded its timeout of 300 ms");
  }
}

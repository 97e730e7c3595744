package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

class HistoryServiceTest {
  /**
   * A node that was cut off has an old watermark, and learns only from a replica that a snapshot is
   * collected.
   */
  @Test
  void aCollectedSnapshotIsGoneOnlyIfNoArchiveHasItsCommits(@TempDir Path directory) {
    try (AdminCluster cluster = new AdminCluster(directory, 1)) {
      long first = cluster.commitText(AdminCluster.generateQuads(0, 1), "");
      long last = cluster.commitText(AdminCluster.generateQuads(1, 2), "");
      HistoryService history = cluster.getService().getHistory();
      ChangeFeed.Window window = new ChangeFeed.Window(first, last);
      history.setArchiveSource(_ ->
          Optional.of(
              Reflection.newProxy(
                  ArchivedHistory.class,
                  (_, method, _) -> method.getName().equals("getWindow") ? window : 0L)));

      assertThat(readWithoutReplicas(history, first, true)).isEqualTo("read");
      assertThat(readWithoutReplicas(history, first, false)).isEqualTo("UNAVAILABLE");
      assertThat(readWithoutReplicas(history, first - 1, true)).isEqualTo("SNAPSHOT_COLLECTED");
    }
  }

  private static String readWithoutReplicas(
      HistoryService history, long after, boolean isRepeatable) {
    try {
      return history.readHistory(
          OptionalLong.of(after),
          OptionalLong.empty(),
          Deadline.createUnlimited(),
          () -> isRepeatable,
          view -> {
            if (view.archive() == null) {
              throw new StoreException(StoreException.Code.SNAPSHOT_COLLECTED, "collected");
            }
            return "read";
          });
    } catch (StoreException failure) {
      return failure.getCode().name();
    }
  }
}

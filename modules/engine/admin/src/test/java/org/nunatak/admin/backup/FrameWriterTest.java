package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.storage.DirectoryStore;
import org.nunatak.admin.storage.ObjectStore;

class FrameWriterTest {
  @TempDir Path directory;

  @Test
  void onlyARepetitionOfATaskSharesItsObjects() {
    ObjectStore store = new DirectoryStore(directory, /* isShared= */ true);
    FrameReference first = storeFrame(store, "1/a.index", 1);
    assertThat(storeFrame(store, "1/a.index", 1)).isEqualTo(first);
    assertThat(store.listNames("1/")).hasSize(1);
    assertThat(storeFrame(store, "1/a.index", 2).objectName()).isNotEqualTo(first.objectName());
    assertThat(storeFrame(store, "1/b.index", 1).objectName()).isNotEqualTo(first.objectName());
    assertThat(store.readRange(first.objectName(), first.offset(), 1)).containsExactly(1);
  }

  private static FrameReference storeFrame(ObjectStore store, String taskName, int contents) {
    FrameWriter writer = new FrameWriter(store, taskName);
    FrameReference frame =
        writer.addFrame(new byte[] {(byte) contents}, FrameReference.NO_SHARD, 1);
    return writer.storeFrames(List.of(frame)).getFirst();
  }
}

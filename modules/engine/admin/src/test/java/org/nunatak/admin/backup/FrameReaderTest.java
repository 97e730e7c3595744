package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.storage.DirectoryStore;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.CorruptDataException;

/** Verifies a chain in which each index lists one frame of each backup up to its own. */
class FrameReaderTest {
  private static final int BACKUP_COUNT = 12;

  @TempDir Path directory;
  private ObjectStore store;
  private List<FrameReference> frames = List.of();

  @BeforeEach
  void writeChain() {
    store = new DirectoryStore(directory, /* isShared= */ false);
    for (int number = 1; number <= BACKUP_COUNT; number++) {
      FrameWriter writer = new FrameWriter(store, formatIndexName(number));
      List<FrameReference> indexFrames = new ArrayList<>(frames);
      indexFrames.add(writer.addFrame(new byte[] {(byte) number}, 0, 1));
      frames = writer.storeFrames(indexFrames);
      assertThat(
              FrameIndex.FORMAT.createValue(
                  store, formatIndexName(number), new FrameIndex(frames, List.of(), 1)))
          .isTrue();
    }
  }

  @Test
  void requestCountOfAnIndexIsIndependentOfChainLength() {
    assertThat(countRequests(BACKUP_COUNT)).isEqualTo(countRequests(2));
  }

  /** No other index lists that object if a backup of a diverged copy replaces the previous one. */
  @Test
  void detectsAMissingObjectOfThePreviousBackup() throws IOException {
    String objectName = frames.get(BACKUP_COUNT - 2).objectName();
    Files.delete(directory.resolve(objectName));
    assertThatThrownBy(() -> new FrameReader(store).verifyIndex(formatIndexName(BACKUP_COUNT)))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(objectName);
  }

  private int countRequests(int backupNumber) {
    AtomicInteger requestCount = new AtomicInteger();
    ObjectStore countingStore =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              requestCount.incrementAndGet();
              return method.invoke(store, arguments);
            });
    assertThat(new FrameReader(countingStore).verifyIndex(formatIndexName(backupNumber))).isOne();
    return requestCount.get();
  }

  private static String formatIndexName(int backupNumber) {
    return backupNumber + "/terms.index";
  }
}

package org.nunatak.query.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

class SpillFileTest {
  private static final int WORD_COUNT = 5000;
  private static final SpillSpace UNLIMITED_SPACE = new SpillSpace(() -> Long.MAX_VALUE);

  private SpillFile file;

  @BeforeEach
  void createFile(@TempDir Path directory) {
    file = SpillFile.createFile(directory, WORD_COUNT, UNLIMITED_SPACE, SpillFile::deleteFile);
  }

  @AfterEach
  void deleteFile() {
    file.releaseMemory();
  }

  @Test
  void aBacklogOfDeletionsDelaysOnlyNewFiles(@TempDir Path directory) {
    List<Runnable> deletions = new ArrayList<>();
    SpillFileDeleter deleter = new SpillFileDeleter(deletions::add);
    Deadline cancelled = Deadline.createUnlimited();
    cancelled.cancel();
    List<SpillFile> files =
        Stream.generate(
                () -> SpillFile.createFile(directory, 1, UNLIMITED_SPACE, deleter::deleteFile))
            .limit(SpillFileDeleter.MAX_QUEUED_FILE_COUNT + 1)
            .toList();

    files.forEach(SpillFile::releaseMemory);
    assertThatThrownBy(() -> deleter.awaitCapacity(cancelled)).hasMessageContaining("cancelled");

    deletions.forEach(Runnable::run);
    deleter.awaitCapacity(cancelled);
    assertThat(files).noneMatch(deleted -> deleted.getMemory().scope().isAlive());
  }

  @Test
  void aFileOfOneSectorTakesLessHeapThanOneOfMany(@TempDir Path directory) {
    assertThat(measureAllocatedBytes(directory, 1))
        .isLessThan(measureAllocatedBytes(directory, 12_000) - 2048);
  }

  /** Returns the minimum of several runs, which excludes class loading. */
  private static long measureAllocatedBytes(Path directory, int wordCount) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long minByteCount = Long.MAX_VALUE;
    for (int run = 0; run < 10; run++) {
      long startByteCount = threads.getCurrentThreadAllocatedBytes();
      SpillFile.createFile(directory, wordCount, UNLIMITED_SPACE, SpillFile::deleteFile)
          .releaseMemory();
      minByteCount =
          Math.min(minByteCount, threads.getCurrentThreadAllocatedBytes() - startByteCount);
    }
    return minByteCount;
  }

  @Test
  void threadsWriteInterleavedWordsAndTheOthersAreZero() {
    IntStream.range(0, 4)
        .parallel()
        .forEach(thread -> {
          for (int index = thread; index < 3000; index += 5) {
            file.setWord(index, ~index);
          }
        });
    for (int index = 0; index < WORD_COUNT; index++) {
      assertThat(file.getWord(index)).isEqualTo(index < 3000 && index % 5 < 4 ? ~index : 0);
    }
  }

  @Test
  void stopsGrowingWhenOtherFilesHaveTakenTheDiskSpace(@TempDir Path directory) {
    AtomicLong usableBytes = new AtomicLong(2L << 30);
    SpillFile sparseFile =
        SpillFile.createFile(
            directory, 100_000, new SpillSpace(usableBytes::get), SpillFile::deleteFile);
    IntStream.range(0, 50_000).forEach(index -> sparseFile.setWord(index, 1));

    usableBytes.set(1L << 30);

    assertThatThrownBy(
            () -> IntStream.range(50_000, 55_000).forEach(index -> sparseFile.setWord(index, 1)))
        .hasMessageContaining("more bytes of spill space");
    sparseFile.releaseMemory();
  }

  @Test
  void aShortageIsTransientOnlyWhileOtherQueriesHoldTheMissingSpace(@TempDir Path directory) {
    AtomicLong usableBytes = new AtomicLong(2L << 30);
    AtomicLong totalBytes = new AtomicLong();
    SpillSpace firstQuery = new SpillSpace(usableBytes::get, totalBytes);
    SpillSpace secondQuery = new SpillSpace(usableBytes::get, totalBytes);
    SpillFile firstFile =
        SpillFile.createFile(directory, 50_000, firstQuery, SpillFile::deleteFile);
    IntStream.range(0, 50_000).forEach(index -> firstFile.setWord(index, 1));
    usableBytes.set(1L << 30);

    assertRefusal(secondQuery, 500_000, StoreException.Code.UNAVAILABLE);
    assertRefusal(secondQuery, 700_000, StoreException.Code.LIMIT_EXCEEDED);
    assertRefusal(firstQuery, 1, StoreException.Code.LIMIT_EXCEEDED);
    firstFile.releaseMemory();
    assertRefusal(secondQuery, 1, StoreException.Code.LIMIT_EXCEEDED);
  }

  private static void assertRefusal(
      SpillSpace space, long byteCount, StoreException.Code expectedCode) {
    assertThatThrownBy(() -> space.checkSpace(byteCount))
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }

  @Test
  void aSectorStaysReadableWhenItsVersionWrapsAround() {
    for (int value = 1; value < 2 * Character.MAX_VALUE; value++) {
      file.setWord(0, value);

      assertThat(file.getWord(0)).isEqualTo(value);
    }
  }

  @Test
  void bytesOfEveryLengthRoundTrip() {
    byte[] source = new byte[40];
    new Random(1).nextBytes(source);
    for (int length = 0; length < 30; length++) {
      file.writeBytes(4L * length, source, 3, 3 + length);
      byte[] actual = new byte[length];
      file.readBytes(4L * length, actual, length);
      assertThat(actual).isEqualTo(Arrays.copyOfRange(source, 3, 3 + length));
    }
  }

  @Test
  void everyFlippedBitFailsTheRead() {
    file.setWord(0, 42);
    for (int bit = 0; bit < Long.SIZE + Integer.SIZE; bit++) {
      flipBit(bit);
      assertThatThrownBy(() -> file.getWord(0)).hasMessageContaining("checksum mismatch");
      flipBit(bit);
    }
    assertThat(file.getWord(0)).isEqualTo(42);
  }

  @Test
  void zeroedPageIsNotTakenForAnUnusedOne() {
    file.setWord(7, 42);
    file.getMemory().fill((byte) 0);
    assertThatThrownBy(() -> file.getWord(7)).hasMessageContaining("checksum mismatch");
  }

  @ParameterizedTest
  @ValueSource(ints = {512, 4096})
  void earlierVersionOfASectorOrPageFailsReadsAndWrites(int byteCount) {
    file.setWord(7, 42);
    byte[] earlierBytes = file.getMemory().asSlice(0, byteCount).toArray(ValueLayout.JAVA_BYTE);
    file.setWord(7, 43);
    file.setWord(8, 44);
    file.getMemory().copyFrom(MemorySegment.ofArray(earlierBytes));

    assertThatThrownBy(() -> file.setWord(9, 45)).hasMessageContaining("version mismatch");
    assertThatThrownBy(() -> file.getWord(7)).hasMessageContaining("version mismatch");
    assertThatThrownBy(() -> file.getWord(8)).hasMessageContaining("version mismatch");
  }

  private void flipBit(int bit) {
    byte value = file.getMemory().get(ValueLayout.JAVA_BYTE, bit / Byte.SIZE);
    file.getMemory()
        .set(ValueLayout.JAVA_BYTE, bit / Byte.SIZE, (byte) (value ^ (1 << (bit % Byte.SIZE))));
  }
}

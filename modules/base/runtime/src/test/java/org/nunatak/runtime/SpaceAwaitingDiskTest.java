package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class SpaceAwaitingDiskTest {
  /** Each write takes one byte, and fails if more remain. Each fsync fails. */
  private static final class FullFile implements DiskFile {
    final byte[] contents = new byte[5];
    int syncCount;

    @Override
    public void write(long offset, ByteBuffer source) {
      contents[Math.toIntExact(offset)] = source.get();
      if (source.hasRemaining()) {
        throw createSpaceFailure();
      }
    }

    @Override
    public void sync() {
      syncCount++;
      throw createSpaceFailure();
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getSize() {
      return contents.length;
    }

    @Override
    public void truncate(long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}

    private static UncheckedIOException createSpaceFailure() {
      return new UncheckedIOException(new IOException("No space left on device"));
    }
  }

  private final DiskSpaceMonitor monitor = new DiskSpaceMonitor();

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWriteWithoutSpaceWaitsUntilTheNodeStops(@TempDir Path directory) throws IOException {
    Files.createSymbolicLink(directory.resolve("full"), Path.of("/dev/full"));
    List<Boolean> fullStates = new ArrayList<>();
    Disk disk =
        new SpaceAwaitingDisk(
            new FileDisk(directory),
            monitor,
            () -> fullStates.add(monitor.isFull()) && fullStates.size() == 3);

    try (DiskFile file = disk.openFile("full")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(UncheckedIOException.class);
    }

    assertThat(fullStates).containsExactly(false, true, true);
    assertThat(monitor.isFull()).isFalse();
  }

  @Test
  void otherFailuresAreNotRepeated(@TempDir Path directory) {
    Disk disk = new SpaceAwaitingDisk(new FileDisk(directory), monitor, () -> false);

    assertThatThrownBy(() -> disk.rename("absent", "target"))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aPartialWriteContinuesAfterItsWrittenBytes(@TempDir Path directory) {
    FullFile fullFile = new FullFile();

    try (DiskFile file = wrapFile(directory, fullFile, () -> false)) {
      file.write(2, ByteBuffer.wrap(new byte[] {9, 1, 2, 3}).position(1));
    }

    assertThat(fullFile.contents).containsExactly(0, 0, 1, 2, 3);
    assertThat(monitor.isFull()).isFalse();
  }

  @Test
  void onlyALogWriteWithAPendingVoteReleasesTheVoteReserve(@TempDir Path directory) {
    List<String> releases = new ArrayList<>();
    monitor.setVoteReserveReleaser(() -> releases.add("vote reserve"));
    try (DiskFile file = wrapFile(directory, new FullFile(), () -> false)) {
      Runnable blockedWrite = () -> file.write(0, ByteBuffer.allocate(3));

      monitor.runLogWrites(blockedWrite);
      monitor.beginVoteWrite();
      blockedWrite.run();
      assertThat(releases).isEmpty();

      monitor.runLogWrites(blockedWrite);
      assertThat(releases).hasSize(1);

      monitor.endVoteWrite();
      monitor.runLogWrites(blockedWrite);
      assertThat(releases).hasSize(1);
    }
  }

  @Test
  void aVoteForWhichTheBallastSufficesKeepsTheVoteReserve(@TempDir Path directory) {
    List<String> releases = new ArrayList<>();
    monitor.setReserveReleaser(() -> releases.add("ballast"));
    monitor.setVoteReserveReleaser(() -> releases.add("vote reserve"));
    monitor.beginVoteWrite();

    try (DiskFile file = wrapFile(directory, new FullFile(), () -> false)) {
      monitor.runLogWrites(() -> file.write(0, ByteBuffer.allocate(2)));
    }

    assertThat(releases).containsExactly("ballast");
  }

  @Test
  void anFsyncWithoutSpaceIsNotRepeated(@TempDir Path directory) {
    FullFile fullFile = new FullFile();

    try (DiskFile file = wrapFile(directory, fullFile, () -> fullFile.syncCount > 1)) {
      assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
    }

    assertThat(fullFile.syncCount).isOne();
  }

  private DiskFile wrapFile(Path directory, DiskFile file, BooleanSupplier isStopped) {
    Disk delegate =
        new ForwardingDisk(new FileDisk(directory)) {
          @Override
          public DiskFile openFile(String name) {
            return file;
          }
        };
    return new SpaceAwaitingDisk(delegate, monitor, isStopped).openFile("file");
  }
}

package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileStamp;
import org.nunatak.runtime.ForwardingDisk;
import org.nunatak.runtime.lifecycle.TrustPolicy;
import org.nunatak.runtime.lifecycle.TrustPolicy.LogVerdict;

/** Without birth times, the generation of its inode tells a run file from a restored copy. */
final class InodeGenerationTest {
  /** All files have one inode number, one modification time, and changed attributes. */
  private static final class AmbiguousDisk extends ForwardingDisk {
    AmbiguousDisk(Disk delegate) {
      super(delegate);
    }

    @Override
    public Disk openDirectory(String name) {
      return new AmbiguousDisk(super.openDirectory(name));
    }

    @Override
    public FileStamp getStamp(String name) {
      return new FileStamp(1, 3, 2, 0, super.getStamp(name).generation());
    }
  }

  @TempDir Path directory;
  private Disk disk;

  @BeforeEach
  void writeFiles() {
    disk = new AmbiguousDisk(new FileDisk(directory));
    try (IntegrityFiles files =
        new IntegrityFiles(disk, stampHash -> new SyncMark(stampHash, 0, 0, 0, 0))) {
      files.beginRun(LogVerdict.INTACT, false);
    }
    assumeTrue(disk.getStamp(SyncMark.FILE_NAME).generation() != 0);
  }

  @Test
  void trustsTheOriginalFile() {
    assertThat(classifyLog()).isEqualTo(LogVerdict.INTACT);
  }

  @Test
  void distrustsACopyWithTheSameStamp() throws IOException {
    Path runFile = Iterables.getOnlyElement(MoreFiles.listFiles(directory.resolve("run")));
    Path copy = Files.copy(runFile, directory.resolve("copy"));
    Files.move(copy, runFile, StandardCopyOption.REPLACE_EXISTING);

    assertThat(classifyLog()).isEqualTo(LogVerdict.AMBIGUOUS_CHANGE);
  }

  private LogVerdict classifyLog() {
    LogInspector inspector = new LogInspector(disk);
    return TrustPolicy.classifyLog(inspector.readEvidence(inspector.getMark()));
  }
}

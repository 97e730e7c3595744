package org.nunatak.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileStamp;
import org.nunatak.runtime.ForwardingDisk;

final class SoleMemberFileTest {
  /** A file system without birth times reports 0 or the modification time, which is 2 here. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "2, 0, false", "1, 0, true", "0, 7, true"})
  void trustsAnInodeNumberOnlyWithABirthTimeOrAGeneration(
      long birthNanos, long generation, boolean isTrusted, @TempDir Path directory) {
    Disk disk =
        new ForwardingDisk(new FileDisk(directory)) {
          @Override
          public FileStamp getStamp(String name) {
            return new FileStamp(1, 3, 2, birthNanos, generation);
          }
        };
    SoleMemberFile.updateFile(disk, true);
    assertThat(SoleMemberFile.checkSoleMember(disk)).isEqualTo(isTrusted);

    SoleMemberFile.writeConfirmation(disk);
    assertThat(SoleMemberFile.checkSoleMember(disk)).isTrue();
  }
}

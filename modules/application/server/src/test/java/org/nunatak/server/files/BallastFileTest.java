package org.nunatak.server.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallastFileTest {
  @Test
  void holdsSpaceUntilAStartOnAFullDisk(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("scratch/ballast");

    BallastFile.updateFile(path, 1 << 30);
    assertThat(path).hasSize(BallastFile.BYTE_COUNT);
    BallastFile.updateFile(path, 100 << 20);
    assertThat(path).hasSize(BallastFile.BYTE_COUNT);

    BallastFile.updateFile(path, 1 << 20);
    assertThat(path).doesNotExist();
    BallastFile.updateFile(path, 100 << 20);
    assertThat(path).doesNotExist();
  }

  @Test
  void aStartOnAFullDiskNeitherCreatesNorDeletesTheVoteReserve(@TempDir Path directory) {
    Path path = directory.resolve("scratch/vote-reserve");

    BallastFile.createVoteReserve(path, 4 << 20);
    assertThat(path).doesNotExist();
    BallastFile.createVoteReserve(path, 100 << 20);
    BallastFile.createVoteReserve(path, 0);
    assertThat(path).hasSize(BallastFile.VOTE_RESERVE_BYTES);
  }

  @Test
  void aFailedCreationDoesNotEndTheStart(@TempDir Path directory) throws IOException {
    Path path = Files.createFile(directory.resolve("scratch")).resolve("ballast");

    BallastFile.updateFile(path, 1 << 30);

    assertThat(path.toFile()).doesNotExist();
  }
}

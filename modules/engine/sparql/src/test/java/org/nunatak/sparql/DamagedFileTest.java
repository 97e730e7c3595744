package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Files;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Queries that meet a damaged file of their own node must succeed. */
@Timeout(180)
class DamagedFileTest {
  private static final String QUERY = "SELECT (COUNT(*) AS ?n) { ?a :next ?b . ?b :next ?c }";
  private static final int EDGE_COUNT = 5000;

  enum Damage {
    FLIP_FIRST_BLOCK,
    TRUNCATE_HALF,
    TRUNCATE_ALL
  }

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void readsFromPeersInsteadOfADamagedReplica(Damage damage) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      insertChain(cluster);
      checkAnswers(cluster);
      cluster.getCluster().getNode(0).prepareShutdown().join();
      damageFiles(
          "/store-%d/statements/".formatted(cluster.getCluster().getGateway(0).getNodeId()),
          damage);
      checkAnswers(cluster);
    }
  }

  @ParameterizedTest
  @EnumSource
  void readsFromPeersInsteadOfDamagedReadCopies(Damage damage)
      throws IOException, InterruptedException {
    try (TestCluster cluster =
        new TestCluster(
            directory, 6, DifferentialTest.createSettings(16 << 10, 1 << 30), _ -> false)) {
      insertChain(cluster);
      cluster.waitUntilCopied();
      damageFiles("/read-copies/", damage);
      checkAnswers(cluster);
    }
  }

  private static void insertChain(TestCluster cluster) {
    cluster.runUpdate(
        IntStream.range(0, EDGE_COUNT)
            .mapToObj(index -> ":n%d :next :n%d .".formatted(index, index + 1))
            .collect(Collectors.joining(" ", "INSERT DATA {", "}")));
  }

  private static void checkAnswers(TestCluster cluster) {
    for (int count = 0; count < 12; count++) {
      assertThat(cluster.selectLines(QUERY)).containsExactly(Integer.toString(EDGE_COUNT - 1));
    }
  }

  /** Damages each segment whose path contains {@code pathPart}. */
  private void damageFiles(String pathPart, Damage damage) throws IOException {
    int damagedCount = 0;
    // Unlike Files.walk, the traverser tolerates that the nodes delete files.
    for (File file : Files.fileTraverser().breadthFirst(directory.toFile())) {
      if (file.getPath().contains(pathPart) && file.getName().matches(".*[.](segment|terms)")) {
        try (FileChannel channel =
            FileChannel.open(file.toPath(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
          switch (damage) {
            case FLIP_FIRST_BLOCK -> {
              ByteBuffer value = ByteBuffer.allocate(1);
              channel.read(value, 20);
              channel.write(value.put(0, (byte) (value.get(0) ^ 1)).flip(), 20);
            }
            case TRUNCATE_HALF -> channel.truncate(channel.size() / 2);
            case TRUNCATE_ALL -> channel.truncate(0);
          }
          damagedCount++;
        } catch (NoSuchFileException _) {
          // A compaction has replaced the file.
        }
      }
    }
    assertThat(damagedCount).isPositive();
  }
}

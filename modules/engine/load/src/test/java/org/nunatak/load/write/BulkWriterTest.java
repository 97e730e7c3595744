package org.nunatak.load.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.load.TestCluster;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.InlineIntegers;

class BulkWriterTest {
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private static long[] createQuads(int start, int end) {
    return IntStream.range(start, end)
        .boxed()
        .flatMapToLong(number ->
            LongStream.of(
                InlineIntegers.createId(number * 7919L % 100_003),
                InlineIntegers.createId(number % 7),
                InlineIntegers.createId(number),
                0))
        .toArray();
  }

  private long commit(long[] adds, long[] retractions, long baseSnapshot, IdempotencyKey key) {
    try (BulkWriter writer = cluster.getWriters(0).createWriter()) {
      writer.addQuads(adds, adds.length / 4);
      writer.retractQuads(retractions, retractions.length / 4);
      return writer.commit(baseSnapshot, key, "loader");
    }
  }

  private long countQuads() {
    LongAdder count = new LongAdder();
    cluster
        .getGraphScanner(0)
        .scanGraphs(new long[] {0}, cluster.getSnapshot(0), quads -> count.add(quads.length / 4));
    return count.sum();
  }

  @Test
  void mergesMoreRunsThanOneMergeTakes() {
    int quadCount = 4096 * (BulkWriters.MIN_MERGE_WIDTH_LIMIT + 3);
    commit(createQuads(0, quadCount), new long[0], 0, null);
    assertThat(countQuads()).isEqualTo(quadCount);
  }

  @Test
  void commitsNothingAfterItsDeadline() {
    try (BulkWriter writer = cluster.getWriters(0).createWriter()) {
      writer.addQuads(createQuads(0, 1000), 1000);
      assertThatThrownBy(() -> writer.commit(0, null, "loader", new Deadline(Duration.ZERO)))
          .hasMessageContaining("exceeded its timeout");
    }
    assertThat(countQuads()).isZero();
  }

  @Test
  void aTimeoutDuringThePublicationNamesTheRequestedTimeout(@TempDir Path directory) {
    try (TestCluster replicated = new TestCluster(directory, 3);
        BulkWriter writer = replicated.getWriters(0).createWriter()) {
      // The clock starts with beginCommit, which also stops a majority. Each read advances it by 1
      // s.
      AtomicLong elapsedSeconds = new AtomicLong();
      LongSupplier nanoClock =
          () -> {
            if (elapsedSeconds.get() > 0 || isInBeginCommit()) {
              List.of(1, 2).forEach(replicated::stopNode);
              elapsedSeconds.incrementAndGet();
            }
            return Duration.ofSeconds(elapsedSeconds.get()).toNanos();
          };
      Deadline deadline = new Deadline(Duration.ofSeconds(3), nanoClock);
      writer.addQuads(createQuads(0, 1000), 1000);

      assertThatThrownBy(() -> writer.commit(0, null, "loader", deadline))
          .hasMessage("the request exceeded its timeout of 3000 ms");
    }
  }

  private static boolean isInBeginCommit() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("beginCommit")));
  }

  @Test
  void anAddWinsOverARetraction() {
    long timestamp = commit(createQuads(0, 20_000), new long[0], 0, null);
    commit(createQuads(10_000, 12_000), createQuads(0, 15_000), timestamp, null);
    assertThat(countQuads()).isEqualTo(7000);
  }

  @Test
  void aRetractionConflictsWithALaterCommit() {
    long timestamp = commit(createQuads(0, 100), new long[0], 0, null);
    commit(createQuads(50, 51), new long[0], 0, null);
    assertThatThrownBy(() -> commit(new long[0], createQuads(0, 100), timestamp, null))
        .isInstanceOfSatisfying(
            StoreException.class,
            error -> assertThat(error.getCode()).isEqualTo(StoreException.Code.CONFLICT));
    assertThat(countQuads()).isEqualTo(100);
  }

  @Test
  void needsNoValidationWithoutRetractions() {
    try (BulkWriter writer = cluster.getWriters(0).createWriter()) {
      writer.retractQuads(new long[0], 0);
      assertThat(writer.getRetractionCheck(0)).isNull();
    }
  }

  @Test
  void anIdempotencyKeyCommitsOnce() {
    IdempotencyKey key = new IdempotencyKey("key", 1);
    long timestamp = commit(createQuads(0, 100), new long[0], 0, key);
    assertThat(commit(createQuads(0, 200), new long[0], 0, key)).isEqualTo(timestamp);
    assertThatThrownBy(
            () -> commit(createQuads(0, 200), new long[0], 0, new IdempotencyKey("key", 2)))
        .hasMessageContaining("different request");
    assertThat(countQuads()).isEqualTo(100);
  }
}

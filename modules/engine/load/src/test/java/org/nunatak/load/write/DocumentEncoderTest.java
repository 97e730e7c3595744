package org.nunatak.load.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.load.CallbackInput;
import org.nunatak.load.TestCluster;
import org.nunatak.load.encode.QuadEncoder;
import org.nunatak.load.parse.ParseBudget;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfParser;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.runtime.memory.NodeMemory;

class DocumentEncoderTest {
  @ParameterizedTest
  @EnumSource(names = {"NTRIPLES", "TURTLE"})
  void keepsTheOrderAndTheLineNumbersOfALargeDocument(RdfFormat format, @TempDir Path directory)
      throws IOException {
    String text =
        IntStream.range(0, 100_000)
            .mapToObj(number ->
                "_:b%d <u:p> \"%s\" .\n"
                    .formatted(number % 10, "x".repeat(number == 60_000 ? 5 << 20 : 60) + number))
            .collect(Collectors.joining());
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    RdfSource source = RdfSource.of("input", format, null, null);
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      BulkWriters writers = cluster.getWriters(0);
      LongArrayList actual = new LongArrayList();
      writers
          .getDocumentEncoder()
          .encodeDocument(
              new ByteArrayInputStream(bytes),
              source,
              ParseBudget.createForLoads(NodeMemory.getStandalone()),
              ids -> actual.addElements(actual.size(), ids));
      LongArrayList expected = new LongArrayList();
      QuadEncoder encoder = new QuadEncoder(writers.getGateway().getDictionary());
      RdfParser.parseDocument(
          new ByteArrayInputStream(bytes),
          source,
          ParseBudget.createForLoads(NodeMemory.getStandalone()),
          batch -> expected.addElements(expected.size(), encoder.encodeQuads(batch)));
      assertThat(actual.toLongArray()).hasSize(400_000).isEqualTo(expected.toLongArray());

      ByteArrayInputStream invalid =
          new ByteArrayInputStream((text + "oops").getBytes(StandardCharsets.UTF_8));
      assertThatThrownBy(() ->
              writers
                  .getDocumentEncoder()
                  .encodeDocument(
                      invalid,
                      source,
                      ParseBudget.createForLoads(NodeMemory.getStandalone()),
                      _ -> {}))
          .hasMessageStartingWith("input, line 100001, column 1");
    }
  }

  /** A worker of a load may wait for its client, or for the buffer permit of this very upload. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void encodesADocumentWhileLoadsBlockAllWorkers(@TempDir Path directory) throws Exception {
    RdfSource source = RdfSource.of("input", RdfFormat.NTRIPLES, null, null);
    byte[] bytes = "<u:s> <u:p> <u:o> .\n".repeat(200_000).getBytes(StandardCharsets.UTF_8);
    CompletableFuture<Integer> endOfInput = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(directory, 1);
        ExecutorService loads = Executors.newCachedThreadPool()) {
      DocumentEncoder encoder = cluster.getWriters(0).getDocumentEncoder();
      CountDownLatch blockedWorkers = new CountDownLatch(encoder.getWorkerCount());
      for (int index = 0; index < encoder.getWorkerCount(); index++) {
        InputStream input =
            new CallbackInput(() -> {
              blockedWorkers.countDown();
              endOfInput.join();
            });
        loads.execute(() -> encoder.encodePart(input, source, null, false, null, _ -> {}));
      }
      blockedWorkers.await();

      AtomicLong idCount = new AtomicLong();
      try {
        encoder.encodeDocument(
            new ByteArrayInputStream(bytes),
            source,
            ParseBudget.createForLoads(NodeMemory.getStandalone()),
            ids -> idCount.addAndGet(ids.length));
      } finally {
        endOfInput.complete(0);
      }
      assertThat(idCount).hasValue(800_000);
    }
  }
}

package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class ParallelGzipTest {
  @Test
  void chunksFormOneGzipStream() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      ParallelGzip gzip = new ParallelGzip();
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      for (int remainingCount = seed; remainingCount >= 0; remainingCount--) {
        byte[] chunk = new byte[random.nextInt(4) * random.nextInt(30_000)];
        int valueCount = 1 + random.nextInt(256);
        for (int index = 0; index < chunk.length; index++) {
          chunk[index] = (byte) random.nextInt(valueCount);
        }
        expected.writeBytes(chunk);
        compressed.writeBytes(gzip.compressChunk(chunk, remainingCount == 0));
      }
      assertThat(
              new GZIPInputStream(new ByteArrayInputStream(compressed.toByteArray()))
                  .readAllBytes())
          .as("seed %d", seed)
          .isEqualTo(expected.toByteArray());
    }
  }
}

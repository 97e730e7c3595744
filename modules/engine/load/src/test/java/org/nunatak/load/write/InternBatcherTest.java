package org.nunatak.load.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;

class InternBatcherTest {
  @Test
  void returnsEachCallersIds() {
    MemoryDictionary dictionary = new MemoryDictionary();
    InternBatcher batcher =
        new InternBatcher(dictionary::internTerms, () -> 1, () -> true, () -> 100_000);
    IntStream.range(0, 500)
        .parallel()
        .forEach(seed -> {
          Random random = new Random(seed);
          TermBatch terms =
              TermBatch.fromNodes(
                  random
                      .ints(random.nextInt(1, 1200), 0, 100_000)
                      .mapToObj(number -> NodeFactory.createLiteralString("t" + number))
                      .toList());
          assertThat(batcher.internTerms(terms)).isEqualTo(dictionary.findIds(terms, 0));
        });
  }
}

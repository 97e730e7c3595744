package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.MemoryDictionary;

class SortKeyPermitTest {
  @Test
  void largeBatchExcludesOthersUntilItIsClosed() {
    QueryTerms terms =
        new QueryTerms(new MemoryDictionary(), 0, new Deadline(Duration.ofMinutes(1)));
    String padding = "x".repeat(20_000);
    long[] sampleIds =
        terms.resolveNodes(
            IntStream.range(0, 20)
                .mapToObj(index -> NodeFactory.createLiteralString(padding + index))
                .toList());
    assertThat(TermOrder.createKeys(terms, sampleIds, sampleIds.length, TermOrder.Criterion.VALUE))
        .hasNumberOfRows(20);
    // At the sampled length, this many terms exceed the heap.
    long[] ids = new long[(int) (Runtime.getRuntime().maxMemory() / padding.length())];
    terms.getDeadline().cancel();
    try (var _ = SortKeyPermit.acquirePermit(terms, ids, ids.length)) {
      assertThatThrownBy(() -> SortKeyPermit.acquirePermit(terms, ids, ids.length))
          .isInstanceOf(StoreException.class);
      SortKeyPermit.acquirePermit(terms, ids, 1).close();
    }
    SortKeyPermit.acquirePermit(terms, ids, ids.length).close();
  }
}

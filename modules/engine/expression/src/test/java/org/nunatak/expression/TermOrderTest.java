package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.MemoryDictionary;

class TermOrderTest {
  @Test
  void ranksKeysWithLongCommonPrefixesSliceBySlice() {
    SplittableRandom random = new SplittableRandom(1);
    // The lengths include each multiple of the slice length, and some strings are prefixes.
    List<String> texts =
        Stream.generate(() ->
                "m".repeat(random.nextInt(300)) + List.of("", "a", "z").get(random.nextInt(3)))
            .limit(2000)
            .distinct()
            .toList();
    QueryTerms terms = new QueryTerms(new MemoryDictionary(), 0, Deadline.createUnlimited());
    long[] ids = terms.resolveNodes(texts.stream().map(NodeFactory::createLiteralString).toList());
    List<String> sortedTexts = texts.stream().sorted().toList();
    assertThat(TermOrder.rankDistinctIds(terms, ids, ids.length, TermOrder.Criterion.VALUE, 1))
        .isEqualTo(texts.stream().mapToInt(sortedTexts::indexOf).toArray());
  }
}

package org.nunatak.sparql.update;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/** In a cluster, the node's cache usually has the new terms too, and would hide a fault. */
final class ChainDictionaryTest {
  private final ChainDictionary.InternedTerms internedTerms = new ChainDictionary.InternedTerms();
  private final ChainDictionary predecessor =
      new ChainDictionary(new EmptySnapshotDictionary(), internedTerms);
  private final ChainDictionary successor =
      new ChainDictionary(new EmptySnapshotDictionary(), internedTerms);

  @Test
  void aSuccessorFindsTermsThatItsSnapshotLacks() {
    long[] ids = predecessor.internTerms(createLiterals("first text", "second text"));

    assertThat(successor.findIds(createLiterals("second text", "other text", "first text"), 1))
        .containsExactly(ids[1], TermIds.UNBOUND, ids[0]);
  }

  @Test
  void aChainEndsOnceItHasDroppedATerm() {
    TermBatch terms = createLiterals("x".repeat(200 << 10));
    assertThat(predecessor.canRetainTerms(terms)).isTrue();
    predecessor.internTerms(terms);
    assertThat(successor.canRetainTerms(terms)).isFalse();

    successor.internTerms(createLiterals("y".repeat(200 << 10)));

    assertThat(successor.canRetainTerms(TermBatch.EMPTY)).isFalse();
  }

  private static TermBatch createLiterals(String... texts) {
    return TermBatch.fromNodes(Arrays.stream(texts).map(NodeFactory::createLiteralString).toList());
  }

  private static final class EmptySnapshotDictionary implements TermDictionary {
    @Override
    public long[] findIds(TermBatch terms, long snapshot) {
      return new long[terms.getCount()];
    }

    @Override
    public long[] internTerms(TermBatch terms) {
      return LongStream.rangeClosed(1, terms.getCount()).toArray();
    }

    @Override
    public TermBatch getTerms(long[] ids, int count, int byteLimit) {
      throw new UnsupportedOperationException();
    }
  }
}

package org.nunatak.gateway.cache;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

class CompressedTermCacheTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  private final CompressedTermCache cache =
      new CompressedTermCache(new NodeMemory(1 << 30), CAPACITY_BYTES);

  @Test
  void holdsMoreBytesThanItsCapacityAcrossChangesOfSymbolTables() {
    int termCount = 0;
    for (; !cache.isFull(); termCount++) {
      addTerm(termCount, createTerm(termCount));
    }
    long foundBytes = 0;
    for (int counter = 0; counter < termCount; counter++) {
      byte[] expected = createTerm(counter);
      TermBatchBuilder target = new TermBatchBuilder();
      int length = cache.copyTerm(TermIds.createMintedId(expected[0], counter, 0), target);
      if (length >= 0) {
        target.finishTerm();
        assertArrayEquals(expected, target.build().copyTerm(0), "counter=" + counter);
        foundBytes += length;
      }
    }
    assertTrue(foundBytes > 2L * CAPACITY_BYTES, "foundBytes=" + foundBytes);
  }

  @Test
  void distinguishesIdsThatDifferOnlyInTheirKind() {
    assertTrue(cache.containsTerm(addTerm(7, new byte[] {TermBytes.IRI, 'a'})));
    assertFalse(cache.containsTerm(TermIds.createMintedId(TermBytes.BLANK, 7, 0)));
  }

  @Test
  void storesALongTermAsAnEmptyOne() {
    byte[] term = new byte[BucketCache.MAX_VALUE_BYTES];
    term[0] = TermBytes.IRI;
    assertEquals(0, cache.copyTerm(addTerm(1, term), new TermBatchBuilder()));
  }

  private long addTerm(int counter, byte[] term) {
    long id = TermIds.createMintedId(term[0], counter, 0);
    TermBatch batch = new TermBatch(term, new int[] {0, term.length});
    cache.sampleTerms(batch);
    cache.addTerms(new long[] {id}, batch);
    return id;
  }

  /** The vocabulary changes after 3,000 terms, and every 50th term is incompressible. */
  private static byte[] createTerm(int counter) {
    String text =
        (counter < 3000
                ? "http://example.org/resources/proteins/"
                : "urn:library:periodicals:volume:")
            + counter;
    byte[] term =
        TermBatch.fromNodes(
                List.of(
                    counter % 2 == 0
                        ? NodeFactory.createURI(text)
                        : NodeFactory.createLiteralString(text + text)))
            .copyTerm(0);
    if (counter % 50 == 0) {
      new Random(counter).nextBytes(term);
      term[0] = TermBytes.IRI;
    }
    return term;
  }
}

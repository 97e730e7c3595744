package org.nunatak.lexicon;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

final class TermSubsetTest {
  private static final int TERM_COUNT = 600;

  private final long[] ids = new long[TERM_COUNT];
  private final TermBatch terms = createTerms();

  @Test
  void mapsExactlyItsTermsInBothDirections() {
    TermSubset subset =
        new TermSubset(MemorySegment.ofArray(TermSubset.encodeTerms(ids, terms)), "test");
    for (int index = 0; index < TERM_COUNT; index++) {
      assertThat(readTerm(subset, ids[index])).isEqualTo(terms.copyTerm(index));
      assertThat(findId(subset, terms, index)).isEqualTo(ids[index]);
      assertThat(subset.containsId(ids[index] + TermIds.SHARD_COUNT)).isFalse();
    }
    assertThat(findId(subset, TermBatch.fromNodes(List.of(NodeFactory.createURI("urn:absent"))), 0))
        .isZero();
  }

  @Test
  void damageNeverGivesAnotherTermOrId() {
    byte[] intact = TermSubset.encodeTerms(ids, terms);
    Random random = new Random(1);
    int detectionCount = 0;
    for (int trial = 0; trial < 100; trial++) {
      byte[] file = intact.clone();
      file[random.nextInt(file.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      try {
        TermSubset subset = new TermSubset(MemorySegment.ofArray(file), "test");
        for (int index = 0; index < TERM_COUNT; index++) {
          assertThat(readTerm(subset, ids[index])).isIn(terms.copyTerm(index), new byte[0]);
          assertThat(findId(subset, terms, index)).isIn(ids[index], TermIds.UNBOUND);
        }
      } catch (CorruptDataException _) {
        detectionCount++;
      }
    }
    assertThat(detectionCount).isGreaterThan(50);
  }

  /** Fills {@link #ids} with even counters of three shards, each with IRIs and strings. */
  private TermBatch createTerms() {
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < TERM_COUNT; index++) {
      boolean isIri = index % 200 < 100;
      nodes.add(
          isIri
              ? NodeFactory.createURI("http://example.org/" + index + "/item")
              : NodeFactory.createLiteralString("the label of item " + index));
      ids[index] =
          TermIds.createMintedId(
              isIri ? TermKind.IRI : TermKind.STRING, 2L * index, index / 200 * 127);
    }
    return TermBatch.fromNodes(nodes);
  }

  private static byte[] readTerm(TermSubset subset, long id) {
    TermBatchBuilder builder = new TermBatchBuilder(1, 64);
    subset.copyTerm(id, builder);
    builder.finishTerm();
    return builder.build().copyTerm(0);
  }

  private static long findId(TermSubset subset, TermBatch batch, int index) {
    return subset.findId(
        batch,
        index,
        TermBytes.computeHash(batch.data(), batch.getStart(index), batch.getEnd(index)));
  }
}

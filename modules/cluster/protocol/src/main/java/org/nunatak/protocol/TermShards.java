package org.nunatak.protocol;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.nunatak.term.FrontCodedTerms;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** Relates terms and IDs to the lexicon shards that hold them. */
public final class TermShards {
  /** The shard of an ID that needs no lexicon. */
  public static final int NONE = -1;

  private TermShards() {}

  /** Returns the shard that mints the term at {@code index}. */
  public static int getShard(TermBatch terms, int index) {
    return TermBytes.getShard(terms.data(), terms.getStart(index), terms.getEnd(index));
  }

  /** Returns the shard of each term. */
  public static IntStream listShards(TermBatch terms) {
    return IntStream.range(0, terms.getCount()).map(index -> getShard(terms, index));
  }

  /** Returns a hash of the term at {@code index} from which its shard can be read. */
  public static long computeFingerprint(TermBatch terms, int index) {
    int start = terms.getStart(index);
    long hash = TermBytes.computeHash(terms.data(), start, terms.getEnd(index));
    return hash * TermIds.SHARD_COUNT + TermBytes.getShard(terms.data()[start], hash);
  }

  public static long[] computeFingerprints(TermBatch terms) {
    long[] fingerprints = new long[terms.getCount()];
    Arrays.setAll(fingerprints, index -> computeFingerprint(terms, index));
    return fingerprints;
  }

  public static int getFingerprintShard(long fingerprint) {
    return Math.floorMod(fingerprint, TermIds.SHARD_COUNT);
  }

  /** Returns the indexes of the terms that have none of {@code fingerprints}. */
  public static int[] findOtherTerms(TermBatch terms, LongSet fingerprints) {
    return IntStream.range(0, terms.getCount())
        .filter(index -> !fingerprints.contains(computeFingerprint(terms, index)))
        .toArray();
  }

  /** Returns the shard that is needed to decode {@code id}, or {@link #NONE}. */
  public static int findShard(long id) {
    if (TermIds.isTemplated(id)) {
      return TermIds.getShard(IriTemplates.getTemplateId(id));
    }
    return TermIds.isMinted(id) ? TermIds.getShard(id) : NONE;
  }

  /**
   * Returns the terms at the distinct {@code indexes}, or {@code terms} itself if those are all.
   */
  public static TermBatch select(TermBatch terms, int[] indexes) {
    if (indexes.length == terms.getCount()) {
      return terms;
    }
    int byteCount = 0;
    for (int index : indexes) {
      byteCount += terms.getEnd(index) - terms.getStart(index);
    }
    TermBatchBuilder selected = new TermBatchBuilder(indexes.length, byteCount);
    for (int index : indexes) {
      selected.addTerm(terms, index);
    }
    return selected.buildView();
  }

  /** Like {@link #select}, for a message of cluster version 6. It copies no long term. */
  public static FrontCodedTerms selectFrontCoded(TermBatch terms, int[] indexes) {
    return terms.getCount() == 1
        ? FrontCodedTerms.wrapTerms(select(terms, indexes))
        : FrontCodedTerms.encodeTerms(terms, indexes);
  }

  /** Returns the terms whose shards satisfy {@code isSelected}, in their original order. */
  public static TermBatch filter(TermBatch terms, IntPredicate isSelected) {
    return select(terms, findIndexes(terms, isSelected));
  }

  /** Returns the indexes of the terms whose shards satisfy {@code isSelected}. */
  public static int[] findIndexes(TermBatch terms, IntPredicate isSelected) {
    return IntStream.range(0, terms.getCount())
        .filter(index -> isSelected.test(getShard(terms, index)))
        .toArray();
  }
}

package org.nunatak.cluster;

import java.util.function.IntPredicate;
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

  /** Returns the shard that is needed to decode {@code id}, or {@link #NONE}. */
  public static int findShard(long id) {
    if (TermIds.isTemplated(id)) {
      return TermIds.getShard(IriTemplates.getTemplateId(id));
    }
    return TermIds.isMinted(id) ? TermIds.getShard(id) : NONE;
  }

  /** Returns the terms whose shards satisfy {@code isSelected}, in their original order. */
  public static TermBatch filter(TermBatch terms, IntPredicate isSelected) {
    TermBatchBuilder selected = new TermBatchBuilder();
    for (int index = 0; index < terms.getCount(); index++) {
      if (isSelected.test(getShard(terms, index))) {
        selected.addTerm(terms, index);
      }
    }
    return selected.build();
  }
}

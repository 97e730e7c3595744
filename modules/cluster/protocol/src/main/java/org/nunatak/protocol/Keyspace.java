package org.nunatak.protocol;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;

/** A key space that is cut into ranges: an index order, or the lexicon. */
public enum Keyspace {
  SPO(IndexOrder.SPO),
  POS(IndexOrder.POS),
  OSP(IndexOrder.OSP),
  GSPO(IndexOrder.GSPO),
  /** The first key column is the shard; the others are 0. */
  LEXICON(null);

  private final @Nullable IndexOrder order;

  Keyspace(@Nullable IndexOrder order) {
    this.order = order;
  }

  public static Keyspace of(IndexOrder order) {
    return switch (order) {
      case SPO -> SPO;
      case POS -> POS;
      case OSP -> OSP;
      case GSPO -> GSPO;
    };
  }

  /** Returns the index order. Must not be called on {@link #LEXICON}. */
  public IndexOrder getOrder() {
    return requireNonNull(order, "the lexicon is not an index order");
  }
}

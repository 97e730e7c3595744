package org.nunatak.gateway.dictionary;

import org.nunatak.term.TermBatch;

/** Minted IDs of the rows of a reply, and their terms. */
public record TermAttachment(long[] ids, TermBatch terms) {
  public static final TermAttachment EMPTY = new TermAttachment(new long[0], TermBatch.EMPTY);
}

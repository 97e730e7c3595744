package org.nunatak.readcopy;

import java.util.List;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;

/**
 * What a node should copy.
 *
 * @param chunks spans of statements, the most useful first
 * @param demandedChunkCount how many of the first chunks have had lookups. They come before the
 *     lexicon
 * @param lexiconShareCount into how many shares the cell divides the lexicon, or 0 if it is not
 *     copied
 * @param lexiconByteLimit the part of the budget that the statements leave
 * @param isComplete whether the plan holds everything that the node's queries use
 */
record CopyPlan(
    List<Span> chunks,
    SpanSet statements,
    int demandedChunkCount,
    SpanSet lexicon,
    int lexiconShareCount,
    long lexiconByteLimit,
    boolean isComplete) {
  static final CopyPlan EMPTY =
      new CopyPlan(List.of(), SpanSet.EMPTY, 0, SpanSet.EMPTY, 0, 0, false);
}

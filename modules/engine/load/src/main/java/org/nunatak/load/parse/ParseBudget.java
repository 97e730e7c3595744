package org.nunatak.load.parse;

import java.util.function.LongConsumer;
import org.nunatak.runtime.Deadline;

/**
 * The time and the memory account of the request that parses a document.
 *
 * @param memoryReserver receives the bytes that parsed terms need beyond a small multiple of their
 *     text, and throws if the node lacks them
 */
public record ParseBudget(Deadline deadline, LongConsumer memoryReserver) {
  /** Returns the budget of a parser thread, whose buffers belong to the memory for loads. */
  public static ParseBudget createUnlimited() {
    return new ParseBudget(Deadline.createUnlimited(), _ -> {});
  }
}

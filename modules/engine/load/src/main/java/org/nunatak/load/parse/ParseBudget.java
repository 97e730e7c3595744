package org.nunatak.load.parse;

import java.time.Duration;
import java.util.function.LongConsumer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * The time and the memory account of the request that parses a document.
 *
 * @param memoryReserver receives the bytes that parsed terms need beyond a small multiple of their
 *     text, and throws if the node lacks them
 * @param isLoad whether the parser's ordinary buffers belong to the memory for loads, and not to a
 *     reservation of {@link ParserMemory}
 */
public record ParseBudget(Deadline deadline, LongConsumer memoryReserver, boolean isLoad) {
  /** The user to whom the memory for loads is charged. */
  public static final String LOAD_USER = "(loads)";

  /** The most that a parser reserves, for a document at {@link ParseLimits}. */
  private static final int PARSER_HEAP_PERCENT = 25;

  /** The part of that which the memory for loads includes. */
  private static final int LOAD_PARSER_HEAP_PERCENT = 5;

  /** Returns the budget that the parser threads of a node share. */
  public static ParseBudget createForLoads(NodeMemory memory) {
    Deadline deadline =
        Deadline.startRequest(Duration.ofNanos(Long.MAX_VALUE), memory.openRequest(LOAD_USER));
    return new ParseBudget(deadline, _ -> {}, /* isLoad= */ true);
  }

  /** Returns the most that a parser adds to the {@code coveredBytes} of its format. */
  long computeMaxBufferBytes(long coveredBytes) {
    long onePercent = deadline.getMemory().getNode().getHeapBytes() / 100;
    return Math.max(
        0,
        PARSER_HEAP_PERCENT * onePercent
            - (isLoad ? LOAD_PARSER_HEAP_PERCENT * onePercent : coveredBytes));
  }
}

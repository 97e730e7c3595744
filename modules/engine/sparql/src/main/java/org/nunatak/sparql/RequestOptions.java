package org.nunatak.sparql;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.ParseBudget;
import org.nunatak.protocol.Attribution;
import org.nunatak.runtime.Deadline;

/**
 * The parameters of a request other than its text.
 *
 * @param snapshot the timestamp to read at; for an update, its base snapshot
 * @param defaultGraphs the protocol's default-graph-uri or using-graph-uri values
 * @param namedGraphs the protocol's named-graph-uri or using-named-graph-uri values
 * @param unionGraph whether the default graph is the merge of all graphs, if no dataset is given
 * @param baseIri the absolute IRI against which relative IRIs are resolved
 * @param memoryReserver receives the bytes that the request is about to hold; it throws if the node
 *     lacks them
 */
public record RequestOptions(
    Deadline deadline,
    OptionalLong snapshot,
    @Nullable String idempotencyKey,
    List<String> defaultGraphs,
    List<String> namedGraphs,
    boolean unionGraph,
    String baseIri,
    String user,
    LongConsumer memoryReserver) {
  /** A text up to this length is parsed at once, so few of their syntax trees exist at a time. */
  private static final int SHORT_TEXT_LENGTH = 2 << 10;

  private static final long SYNTAX_BYTES_PER_CHARACTER = 100;

  /** Creates the options of a request without a user, whose memory is not accounted. */
  public RequestOptions(
      Deadline deadline,
      OptionalLong snapshot,
      @Nullable String idempotencyKey,
      List<String> defaultGraphs,
      List<String> namedGraphs,
      boolean unionGraph,
      String baseIri) {
    this(
        deadline,
        snapshot,
        idempotencyKey,
        defaultGraphs,
        namedGraphs,
        unionGraph,
        baseIri,
        Attribution.NO_USER,
        _ -> {});
  }

  /** Reserves the memory that the full parser needs for {@code text}. */
  public void reserveSyntaxMemory(String text) {
    if (text.length() > SHORT_TEXT_LENGTH) {
      memoryReserver.accept(SYNTAX_BYTES_PER_CHARACTER * (text.length() - SHORT_TEXT_LENGTH));
    }
  }

  /** Returns these options for a read at {@code timestamp} under {@code newDeadline}. */
  public RequestOptions withSnapshot(long timestamp, Deadline newDeadline) {
    return new RequestOptions(
        newDeadline,
        OptionalLong.of(timestamp),
        idempotencyKey,
        defaultGraphs,
        namedGraphs,
        unionGraph,
        baseIri,
        user,
        memoryReserver);
  }

  public boolean hasDataset() {
    return !defaultGraphs.isEmpty() || !namedGraphs.isEmpty();
  }

  public ParseBudget createParseBudget() {
    return new ParseBudget(deadline, memoryReserver);
  }
}

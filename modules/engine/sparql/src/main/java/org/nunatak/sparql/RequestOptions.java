package org.nunatak.sparql;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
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
 * @param usesInference whether a query also matches the statements that the schema implies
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
    GraphAccess access,
    boolean usesInference) {

  /** Creates the options of a request of the node itself, which may use all graphs. */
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
        GraphAccess.UNRESTRICTED,
        false);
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
        access,
        usesInference);
  }

  public RequestOptions withAccess(GraphAccess newAccess) {
    return new RequestOptions(
        deadline,
        snapshot,
        idempotencyKey,
        defaultGraphs,
        namedGraphs,
        unionGraph,
        baseIri,
        user,
        newAccess,
        usesInference);
  }

  public RequestOptions withInference() {
    return new RequestOptions(
        deadline,
        snapshot,
        idempotencyKey,
        defaultGraphs,
        namedGraphs,
        unionGraph,
        baseIri,
        user,
        access,
        true);
  }

  public boolean hasDataset() {
    return !defaultGraphs.isEmpty() || !namedGraphs.isEmpty();
  }

  public ParseBudget createParseBudget() {
    return new ParseBudget(deadline, deadline.getMemory()::reserveBytes, /* isLoad= */ false);
  }
}

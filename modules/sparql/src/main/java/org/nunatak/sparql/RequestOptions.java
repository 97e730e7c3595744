package org.nunatak.sparql;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Deadline;

/**
 * The parameters of a request other than its text.
 *
 * @param snapshot the timestamp to read at; for an update, its base snapshot
 * @param defaultGraphs the protocol's default-graph-uri or using-graph-uri values
 * @param namedGraphs the protocol's named-graph-uri or using-named-graph-uri values
 * @param unionGraph whether the default graph is the merge of all graphs, if no dataset is given
 * @param baseIri the absolute IRI against which relative IRIs are resolved
 */
public record RequestOptions(
    Deadline deadline,
    OptionalLong snapshot,
    @Nullable String idempotencyKey,
    List<String> defaultGraphs,
    List<String> namedGraphs,
    boolean unionGraph,
    String baseIri) {

  public boolean hasDataset() {
    return !defaultGraphs.isEmpty() || !namedGraphs.isEmpty();
  }
}

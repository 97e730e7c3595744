package org.nunatak.server.protocol;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Parameters;
import org.nunatak.sparql.RequestOptions;

/** Reads the parameters and headers that all SPARQL and Graph Store requests share. */
public final class ProtocolOptions {
  /** The base of relative IRIs. It is not the request URL, so that every node resolves alike. */
  public static final String BASE_IRI = "http://nunatak.invalid/";

  private ProtocolOptions() {}

  static RequestOptions createOptions(
      TimelineService timelines,
      HttpExchange exchange,
      GraphAccess access,
      Deadline deadline,
      List<String> defaultGraphs,
      List<String> namedGraphs,
      boolean isUnionTheDefault,
      String baseIri,
      Duration maximumQueryAge) {
    Parameters parameters = exchange.getParameters();
    boolean hasDataset = !defaultGraphs.isEmpty() || !namedGraphs.isEmpty();
    boolean unionGraph =
        parameters.get("union-graph") == null
            ? isUnionTheDefault && !hasDataset
            : parameters.getFlag("union-graph");
    if (unionGraph && hasDataset) {
      throw new HttpException(
          400, "union-graph=true cannot be combined with parameters that name graphs");
    }
    if (parameters.get("snapshot") == null) {
      exchange.setOwnSnapshotLifetime(maximumQueryAge);
    }
    OptionalLong timestamp = parameters.getLong("snapshot");
    OptionalLong position =
        timestamp.isEmpty()
            ? timestamp
            : OptionalLong.of(
                Futures.await(
                    timelines.findPosition(timestamp.getAsLong(), deadline.getRemaining())));
    return new RequestOptions(
        deadline,
        position,
        exchange.getIdempotencyKey(),
        defaultGraphs,
        namedGraphs,
        unionGraph,
        baseIri,
        exchange.getPrincipal().name(),
        access,
        parameters.getFlag("inference"));
  }
}

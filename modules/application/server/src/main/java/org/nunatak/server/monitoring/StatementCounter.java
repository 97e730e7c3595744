package org.nunatak.server.monitoring;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.ResultFormat;
import org.nunatak.sparql.SparqlService;

/** Counts the statements of a small store with a query. */
public record StatementCounter(SparqlService service, NodeMemory memory) {
  /** A larger store is not scanned for its status. */
  static final long STATEMENT_LIMIT = 25_000_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final String QUERY =
      "SELECT (COUNT(*) AS ?count) { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }";

  /** Returns nothing if the query fails or times out. */
  OptionalLong countStatements() {
    RequestAccount account = memory.openRequest(NodeMemory.INTERNAL_USER);
    RequestOptions options =
        new RequestOptions(
            Deadline.startRequest(TIMEOUT, account),
            OptionalLong.empty(),
            null,
            List.of(),
            List.of(),
            false,
            "urn:count");
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    try (account) {
      service.executeQuery(
          service.parseQuery(QUERY, options),
          options,
          ResultFormat.CSV,
          (data, length, _) -> table.write(data, 0, length));
    } catch (StoreException _) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        Long.parseLong(table.toString(StandardCharsets.US_ASCII).lines().toList().getLast()));
  }
}

package org.nunatak.server.protocol;

import com.google.common.net.MediaType;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.bulk.HeldLoad;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.OverloadController;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.MediaTypes;
import org.nunatak.server.http.Parameters;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.http.SiteGuard;
import org.nunatak.server.monitoring.RequestMetrics;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.settings.SharedSettings;
import org.nunatak.sparql.GrantPrediction;
import org.nunatak.sparql.ParsedQuery;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.SparqlService;

/** The SPARQL 1.1 Protocol. */
public record SparqlRoutes(
    SparqlService service,
    ChangeResponses changes,
    HeldLoadFinder heldLoads,
    SnapshotTimeResolver timeResolver,
    TimelineService timelines,
    RunningRequests runningRequests,
    SharedSettings settings,
    int bodyByteLimit,
    OverloadController overloadController) {

  private static final String FORM_TYPE = "application/x-www-form-urlencoded";
  private static final String QUERY_TYPE = "application/sparql-query";
  private static final String UPDATE_TYPE = "application/sparql-update";

  /**
   * Parameters that clients send by default and that ask for nothing: those of RDF4J, and the
   * fields of Virtuoso's query form.
   */
  private static final List<String> IGNORED_PARAMETERS =
      List.of(
          "queryLn",
          "infer",
          "debug",
          "run",
          "signal_void",
          "signal_unconnected",
          "CXML_redir_for_subjs",
          "CXML_redir_for_hrefs");

  private static final Set<String> QUERY_PARAMETERS =
      listParameters(
          "query", "held", "explain", "download", "default-graph-uri", "named-graph-uri");
  private static final Set<String> UPDATE_PARAMETERS =
      listParameters("update", "counts", "dry-run", "using-graph-uri", "using-named-graph-uri");

  public void addTo(Routes routes) {
    // The handlers check the names, once they have read those of a form.
    routes.add("GET", "/sparql", Role.READ, this::handleGet, Routes.ANY_PARAMETER);
    routes.add(
        "POST", "/sparql", Role.READ, exchange -> handlePost(exchange, true), Routes.ANY_PARAMETER);
    routes.add(
        "POST",
        "/update",
        Role.WRITE,
        exchange -> handlePost(exchange, false),
        Routes.ANY_PARAMETER);
  }

  private void handleGet(HttpExchange exchange) throws IOException {
    Parameters parameters = exchange.getParameters();
    if (parameters.get("update") != null) {
      throw new HttpException(400, "an update must be sent with POST");
    }
    String query = parameters.get("query");
    if (query == null) {
      parameters.checkNames(QUERY_PARAMETERS);
      exchange.requireRoleOnSomeGraph(Role.READ);
      ServiceDescription.sendDescription(exchange);
    } else {
      executeQuery(exchange, query);
    }
  }

  private void handlePost(HttpExchange exchange, boolean acceptsQueries) throws IOException {
    Parameters parameters = exchange.getParameters();
    String mediaType = readMediaType(exchange);
    if (mediaType.equals(FORM_TYPE)) {
      parameters.addEncoded(
          WriteBodies.readBody(
              exchange, service.getGraphStore(), () -> exchange.readBytes(bodyByteLimit)));
    } else if (mediaType.equals(UPDATE_TYPE)) {
      parameters.addValue(
          "update",
          WriteBodies.readBody(
              exchange, service.getGraphStore(), () -> exchange.readText(bodyByteLimit)));
    } else if (mediaType.equals(QUERY_TYPE)) {
      parameters.addValue("query", exchange.readText(bodyByteLimit));
    } else {
      throw new HttpException(
          415,
          "Content-Type is '%s', expected %s, %s or %s"
              .formatted(mediaType, QUERY_TYPE, UPDATE_TYPE, FORM_TYPE));
    }

    String query = parameters.get("query");
    String update = parameters.get("update");
    if (query != null && update == null && acceptsQueries) {
      executeQuery(exchange, query);
    } else if (query == null && update != null) {
      executeUpdate(exchange, update);
    } else {
      throw new HttpException(
          400,
          acceptsQueries
              ? "expected exactly one of the parameters query and update"
              : "expected an update; queries go to /sparql");
    }
  }

  private void executeQuery(HttpExchange exchange, String text) throws IOException {
    // Virtuoso's form sends this field blank; a value asks to fetch remote graphs.
    exchange.getParameters().removeIfEmpty("should-sponge");
    exchange.getParameters().checkNames(QUERY_PARAMETERS);
    exchange.describe(RequestMetrics.QUERY, text);
    var registration = runningRequests.registerRequest(exchange, settings.getDefaultTimeout());
    CompletableFuture<?> result;
    try {
      timeResolver.resolveParameter(
          exchange.getParameters(), "snapshot", registration.getDeadline());
      GrantPrediction prediction =
          exchange.getParameters().get("held") == null ? exchange.getGrantPrediction() : null;
      GraphAccess access = prediction != null ? prediction.access() : exchange.getAccess();
      result =
          startQuery(
              exchange,
              text,
              createOptions(
                  exchange, access, registration, "default-graph-uri", "named-graph-uri"));
    } catch (IOException | RuntimeException | Error failure) {
      registration.close();
      throw failure;
    }
    exchange.deferResponse(
        result,
        _ -> {
          try (registration) {
            result.join();
            recordLatency(exchange, registration.getDeadline());
          }
        });
  }

  /** Returns a future that completes when the response body is complete and may be sent. */
  private CompletableFuture<?> startQuery(
      HttpExchange exchange, String text, RequestOptions options) throws IOException {

    ParsedQuery query = service.parseQuery(text, options);

    HeldLoad heldLoad = findPreviewedLoad(exchange, options);
    String explain = exchange.getParameters().get("explain");
    if (explain != null) {
      if (!explain.equals("plan") && !explain.equals("analyze")) {
        throw new HttpException(400, "parameter explain must be plan or analyze");
      }
      exchange.sendText(
          "text/plain",
          heldLoad != null
              ? service
                  .getPreviews()
                  .explainQuery(heldLoad, query, options, explain.equals("analyze"))
              : service.explainQuery(
                  query, options.withAccess(exchange.getAccess()), explain.equals("analyze")));
      return CompletableFuture.completedFuture(null);
    }
    ResultResponse response = new ResultResponse(exchange, query.getForm(), timelines::toTimestamp);
    if (heldLoad != null) {
      service.getPreviews().executeQuery(heldLoad, query, options, response.getFormat(), response);
      return CompletableFuture.completedFuture(null);
    }
    return service.startQuery(
        query,
        options,
        exchange.getSnapshotTicket(),
        exchange.getGrantPrediction(),
        response.getFormat(),
        response);
  }

  private @Nullable HeldLoad findPreviewedLoad(HttpExchange exchange, RequestOptions options) {
    OptionalLong loadId = exchange.getParameters().getLong("held");
    if (loadId.isEmpty()) {
      return null;
    }
    if (options.snapshot().isPresent()) {
      throw new HttpException(400, "held cannot be combined with snapshot");
    }
    HeldLoad load = heldLoads.requireOwnLoad(exchange, loadId.getAsLong(), options.deadline());
    exchange.setHeader(HttpExchange.PREVIEW_HEADER, Long.toString(load.getLoadId()));
    exchange.setHeader("Cache-Control", "no-store");
    return load;
  }

  private void executeUpdate(HttpExchange exchange, String text) throws IOException {
    exchange.requireRoleOnSomeGraph(Role.WRITE);
    new SiteGuard(timelines.getSite()).checkNoStandby();
    // A form sends its blank fields too.
    exchange.getParameters().removeIfEmpty("default-graph-uri");
    exchange.getParameters().checkNames(UPDATE_PARAMETERS);
    exchange.describe(RequestMetrics.UPDATE, text);
    boolean returnsCounts = exchange.getParameters().getFlag(ChangeResponses.COUNTS);
    if (ChangeResponses.isDryRun(exchange)) {
      previewUpdate(exchange, text);
      return;
    }

    var registration = runningRequests.registerRequest(exchange, settings.getDefaultTimeout());
    CompletableFuture<Long> commit;
    try {
      commit = service.executeUpdate(text, createUpdateOptions(exchange, registration));
    } catch (RuntimeException | Error failure) {
      registration.close();
      throw failure;
    }
    CompletableFuture<@Nullable ChangeReport> counts =
        returnsCounts
            ? commit.thenApplyAsync(
                position -> changes.findCommitReport(position, registration.getDeadline()),
                Thread::startVirtualThread)
            : null;
    exchange.deferResponse(
        counts != null ? counts : commit,
        _ -> {
          try (registration) {
            exchange.setSnapshot(timelines.toTimestamp(Futures.await(commit)));
            ChangeReport report =
                counts == null || counts.isCompletedExceptionally() ? null : counts.join();
            if (report != null) {
              exchange.sendJson(report);
            } else {
              recordLatency(exchange, registration.getDeadline());
              exchange.setStatus(204);
            }
          }
        });
  }

  private void previewUpdate(HttpExchange exchange, String text) throws IOException {
    try (var registration =
        runningRequests.registerRequest(exchange, settings.getDefaultTimeout())) {
      RequestOptions options = createUpdateOptions(exchange, registration);
      changes.sendDryRun(
          exchange, options.deadline(), dryRun -> service.previewUpdate(text, options, dryRun));
    }
  }

  private RequestOptions createUpdateOptions(
      HttpExchange exchange, RunningRequests.Registration registration) {
    return WriteBodies.readOptions(
        exchange,
        service.getGraphStore(),
        () ->
            createOptions(
                exchange,
                exchange.getAccess(),
                registration,
                "using-graph-uri",
                "using-named-graph-uri"));
  }

  private void recordLatency(HttpExchange exchange, Deadline deadline) {
    if (!deadline.isLongRequest()) {
      overloadController.recordRequest(exchange.getElapsedNanos());
    }
  }

  private RequestOptions createOptions(
      HttpExchange exchange,
      GraphAccess access,
      RunningRequests.Registration registration,
      String defaultGraphParameter,
      String namedGraphParameter) {
    return ProtocolOptions.createOptions(
        timelines,
        exchange,
        access,
        registration.getDeadline(),
        readGraphIris(exchange, defaultGraphParameter),
        readGraphIris(exchange, namedGraphParameter),
        settings.unionGraph,
        ProtocolOptions.BASE_IRI,
        settings.maximumQueryAge);
  }

  private static List<String> readGraphIris(HttpExchange exchange, String parameterName) {
    List<String> iris = exchange.getParameters().getNonEmpty(parameterName);
    for (String iri : iris) {
      RdfSource.checkAbsolute(parameterName, iri);
    }
    return iris;
  }

  private static Set<String> listParameters(String... specificNames) {
    return Stream.of(
            List.of(specificNames),
            List.of("snapshot", "union-graph", "inference"),
            ResultResponse.FORMAT_PARAMETERS,
            IGNORED_PARAMETERS)
        .flatMap(List::stream)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static String readMediaType(HttpExchange exchange) {
    MediaType contentType = exchange.getContentType();
    return contentType == null ? "" : MediaTypes.getUtf8Essence(contentType);
  }
}

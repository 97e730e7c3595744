package org.nunatak.server.protocol;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Strings;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Parameters;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.settings.SharedSettings;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.SparqlService;
import org.nunatak.sparql.browse.IriPattern;
import org.nunatak.sparql.browse.ResourceStatements.Position;
import org.nunatak.sparql.browse.SnapshotBrowser;
import org.nunatak.sparql.browse.SnapshotBrowser.CompletionKind;

/** The completion of IRIs, and the statements of one resource. */
public record BrowseRoutes(
    SparqlService service,
    SnapshotTimeResolver timeResolver,
    TimelineService timelines,
    RunningRequests runningRequests,
    SharedSettings settings) {
  private static final String BLANK_NODE_PREFIX = "_:";
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 10_000;

  record Completions(List<String> iris) {}

  public void addTo(Routes routes) {
    routes.add(
        "GET",
        "/completions",
        Role.READ,
        this::sendCompletions,
        "kind",
        "namespace",
        "text",
        "limit",
        "snapshot");
    routes.add(
        "GET",
        "/resource",
        Role.READ,
        this::sendResource,
        "term",
        "position",
        "language",
        "limit",
        "snapshot");
  }

  private void sendCompletions(HttpExchange exchange) throws IOException {
    Parameters parameters = exchange.getParameters();
    CompletionKind kind = parseChoice(parameters, "kind", CompletionKind.class);
    IriPattern pattern =
        new IriPattern(
            Strings.nullToEmpty(parameters.get("namespace")),
            Strings.nullToEmpty(parameters.get("text")));
    int limit = parseLimit(parameters);
    sendResult(exchange, browser -> new Completions(browser.completeIri(kind, pattern, limit)));
  }

  private void sendResource(HttpExchange exchange) throws IOException {
    Parameters parameters = exchange.getParameters();
    Node resource = parseResource(parameters.getRequired("term"));
    Position position = parseChoice(parameters, "position", Position.class);
    int limit = parseLimit(parameters);
    String language = Strings.nullToEmpty(parameters.get("language"));
    sendResult(exchange, browser -> browser.readResource(resource, position, limit, language));
  }

  private void sendResult(HttpExchange exchange, Function<SnapshotBrowser, Record> readResult)
      throws IOException {
    exchange.describe("browse", "GET " + exchange.getPath());
    try (var registration =
        runningRequests.registerRequest(exchange, settings.getDefaultTimeout())) {
      timeResolver.resolveParameter(
          exchange.getParameters(), "snapshot", registration.getDeadline());
      RequestOptions options =
          ProtocolOptions.createOptions(
              timelines,
              exchange,
              exchange.getAccess(),
              registration.getDeadline(),
              List.of(),
              List.of(),
              /* isUnionTheDefault= */ false,
              ProtocolOptions.BASE_IRI,
              settings.maximumQueryAge);
      try (SnapshotBrowser browser = service.openBrowser(options)) {
        exchange.setSnapshot(timelines.toTimestamp(browser.getTimestamp()));
        exchange.setHeader("Cache-Control", "no-store");
        exchange.sendJson(readResult.apply(browser));
      }
    }
  }

  private static Node parseResource(String term) {
    if (term.startsWith(BLANK_NODE_PREFIX)) {
      return NodeFactory.createBlankNode(term.substring(BLANK_NODE_PREFIX.length()));
    }
    RdfSource.checkAbsolute("term", term);
    return NodeFactory.createURI(term);
  }

  private static int parseLimit(Parameters parameters) {
    long limit = parameters.getLong("limit").orElse(DEFAULT_LIMIT);
    if (limit < 1 || limit > MAX_LIMIT) {
      throw Parameters.createInvalidValueException(
          "limit", Long.toString(limit), "a number from 1 to " + MAX_LIMIT);
    }
    return (int) limit;
  }

  private static <E extends Enum<E>> E parseChoice(
      Parameters parameters, String name, Class<E> type) {
    String value = parameters.getRequired(name);
    return Enums.getIfPresent(type, Ascii.toUpperCase(value))
        .toJavaUtil()
        .orElseThrow(() ->
            Parameters.createInvalidValueException(
                name, value, "one of " + Ascii.toLowerCase(EnumSet.allOf(type).toString())));
  }
}

package org.nunatak.server.protocol;

import com.google.common.net.MediaType;
import com.google.common.primitives.Booleans;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.load.parse.ParserMemory;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.MediaTypes;
import org.nunatak.server.http.Parameters;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.RequestMetrics;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.settings.SharedSettings;
import org.nunatak.sparql.GraphChange;
import org.nunatak.sparql.GraphStore;
import org.nunatak.sparql.QueryForm;
import org.nunatak.sparql.RdfDocument;
import org.nunatak.sparql.RequestOptions;

/** The SPARQL 1.1 Graph Store HTTP Protocol, with indirect and direct graph identification. */
public record GraphStoreRoutes(
    GraphStore store,
    ChangeResponses changes,
    SnapshotTimeResolver timeResolver,
    TimelineService timelines,
    RunningRequests runningRequests,
    SharedSettings settings,
    int bodyByteLimit,
    Routes.Handler quadExporter) {
  private static final String PATH = "/data";
  private static final String[] WRITE_PARAMETERS = {
    "graph", "default", "snapshot", ChangeResponses.DRY_RUN, ChangeResponses.COUNTS
  };
  private static final String[] READ_PARAMETERS =
      Stream.concat(
              Stream.of("graph", "default", "snapshot"), ResultResponse.FORMAT_PARAMETERS.stream())
          .toArray(String[]::new);

  @FunctionalInterface
  private interface GraphHandler {
    /** A null {@code graphIri} is the default graph. */
    void handle(HttpExchange exchange, @Nullable String graphIri, RequestOptions options)
        throws IOException;
  }

  public void addTo(Routes routes) {
    routes.add(
        "POST",
        "/patch",
        Role.WRITE,
        this::handlePatch,
        "snapshot",
        ChangeResponses.DRY_RUN,
        ChangeResponses.COUNTS);
    for (String path : List.of(PATH, PATH + "/*")) {
      routes.add("GET", path, Role.READ, this::handleGet, READ_PARAMETERS);
      routes.add(
          "DELETE",
          path,
          Role.WRITE,
          exchange -> serve(exchange, settings.maximumQueryAge, this::deleteGraph),
          WRITE_PARAMETERS);
      routes.add(
          "PUT",
          path,
          Role.WRITE,
          exchange -> serve(exchange, RunningRequests.TRANSFER_TIMEOUT, this::replaceGraph),
          WRITE_PARAMETERS);
      routes.add(
          "POST",
          path,
          Role.WRITE,
          exchange -> serve(exchange, RunningRequests.TRANSFER_TIMEOUT, this::appendGraph),
          WRITE_PARAMETERS);
    }
  }

  private void serve(HttpExchange exchange, Duration defaultTimeout, GraphHandler handler)
      throws IOException {
    String graphIri = identifyGraph(exchange);
    exchange.describe(
        RequestMetrics.GRAPH_STORE,
        exchange.getMethod() + " " + (graphIri == null ? "default graph" : graphIri));
    runHandler(exchange, graphIri, defaultTimeout, handler);
  }

  private void runHandler(
      HttpExchange exchange,
      @Nullable String graphIri,
      Duration defaultTimeout,
      GraphHandler handler)
      throws IOException {
    try (var registration = runningRequests.registerRequest(exchange, defaultTimeout)) {
      boolean isRead = exchange.getMethod().equals("GET") || exchange.getMethod().equals("HEAD");
      if (isRead) {
        timeResolver.resolveParameter(
            exchange.getParameters(), "snapshot", registration.getDeadline());
      }
      String baseIri =
          graphIri != null && namesGraph(exchange) ? graphIri : ProtocolOptions.BASE_IRI;
      Supplier<RequestOptions> parser =
          () ->
              ProtocolOptions.createOptions(
                  timelines,
                  exchange,
                  exchange.getAccess(),
                  registration.getDeadline(),
                  List.of(),
                  List.of(),
                  /* isUnionTheDefault= */ false,
                  baseIri,
                  settings.maximumQueryAge);
      handler.handle(
          exchange,
          graphIri,
          isRead ? parser.get() : WriteBodies.readOptions(exchange, store, parser));
    }
  }

  private void handlePatch(HttpExchange exchange) throws IOException {
    exchange.describe(RequestMetrics.GRAPH_STORE, "POST /patch");
    runHandler(
        exchange,
        null,
        RunningRequests.TRANSFER_TIMEOUT,
        (_, _, options) -> applyPatch(exchange, options));
  }

  private void applyPatch(HttpExchange exchange, RequestOptions options) throws IOException {
    MediaType contentType = exchange.getContentType();
    String mediaType = contentType == null ? "" : MediaTypes.getUtf8Essence(contentType);
    if (!mediaType.equals(PatchParser.MEDIA_TYPE)) {
      throw new HttpException(
          415, "Content-Type is '%s', expected %s".formatted(mediaType, PatchParser.MEDIA_TYPE));
    }
    RdfDocument patch =
        new RdfDocument(
            WriteBodies.readBody(exchange, store, () -> openBody(exchange, RdfFormat.NQUADS)),
            mediaType);
    answerWrite(
        exchange,
        null,
        options,
        dryRun -> store.previewPatch(patch, options, dryRun),
        () -> new GraphChange(store.applyPatch(patch, options), true));
  }

  /** Sends the store, which only quads can express, or one graph. */
  private void handleGet(HttpExchange exchange) throws IOException, InterruptedException {
    Parameters parameters = exchange.getParameters();

    if (!isDirect(exchange)
        && parameters.get("graph") == null
        && parameters.get("default") == null) {
      ResultResponse.requireQuads(exchange);
    } else if (ResultResponse.prefersQuads(exchange)) {
      String graphIri = identifyGraph(exchange);
      if (graphIri != null && isDirect(exchange)) {
        parameters.addValue("graph", graphIri);
      }
    } else {
      serve(exchange, settings.maximumQueryAge, this::readGraph);
      return;
    }
    if (parameters.get("snapshot") == null) {
      exchange.setOwnSnapshotLifetime(settings.maximumQueryAge);
    }
    quadExporter.handle(exchange);
  }

  private static boolean namesGraph(HttpExchange exchange) {
    return exchange.getParameters().get("graph") != null || isDirect(exchange);
  }

  private static boolean isDirect(HttpExchange exchange) {
    return exchange.getPath().length() > PATH.length() + 1;
  }

  private void readGraph(HttpExchange exchange, @Nullable String graphIri, RequestOptions options) {
    ResultResponse response =
        new ResultResponse(exchange, QueryForm.CONSTRUCT, timelines::toTimestamp);
    if (!store.readGraph(graphIri, options, response.getFormat(), response)) {
      throw createMissingGraphException(graphIri);
    }
  }

  private void deleteGraph(HttpExchange exchange, @Nullable String graphIri, RequestOptions options)
      throws IOException {
    answerWrite(
        exchange,
        graphIri,
        options,
        dryRun ->
            checkExisted(
                graphIri,
                store.previewGraphWrite(
                    graphIri, /* replaces= */ true, List.of(), options, dryRun)),
        () -> {
          GraphChange change = store.deleteGraph(graphIri, options);
          checkExisted(graphIri, change.existed());
          return change;
        });
  }

  private static void checkExisted(@Nullable String graphIri, boolean existed) {
    if (!existed && graphIri != null) {
      throw createMissingGraphException(graphIri);
    }
  }

  private void replaceGraph(
      HttpExchange exchange, @Nullable String graphIri, RequestOptions options) throws IOException {
    List<RdfDocument> documents = openWrittenDocuments(exchange);
    answerWrite(
        exchange,
        graphIri,
        options,
        dryRun ->
            store.previewGraphWrite(graphIri, /* replaces= */ true, documents, options, dryRun),
        () -> store.replaceGraph(graphIri, documents, options));
  }

  private void appendGraph(HttpExchange exchange, @Nullable String graphIri, RequestOptions options)
      throws IOException {
    List<RdfDocument> documents = openWrittenDocuments(exchange);
    answerWrite(
        exchange,
        graphIri,
        options,
        dryRun ->
            store.previewGraphWrite(graphIri, /* replaces= */ false, documents, options, dryRun),
        () ->
            graphIri != null && !namesGraph(exchange)
                ? store.createGraph(graphIri, documents, options)
                : store.appendGraph(graphIri, documents, options));
  }

  private void answerWrite(
      HttpExchange exchange,
      @Nullable String graphIri,
      RequestOptions options,
      Consumer<DryRun> preview,
      Supplier<GraphChange> write)
      throws IOException {
    boolean sendsCounts = exchange.getParameters().getFlag(ChangeResponses.COUNTS);
    if (ChangeResponses.isDryRun(exchange)) {
      changes.sendDryRun(exchange, options.deadline(), preview);
    } else {
      GraphChange change = write.get();
      changes.sendCommit(
          exchange,
          change.timestamp(),
          !change.existed() && graphIri != null,
          sendsCounts,
          options.deadline());
    }
  }

  /** Returns the IRI of the graph that the request addresses, or null for the default graph. */
  private static @Nullable String identifyGraph(HttpExchange exchange) {
    String graphIri = exchange.getParameters().get("graph");
    boolean defaultGraph = exchange.getParameters().getFlag("default");
    boolean direct = isDirect(exchange);
    int identifierCount = Booleans.countTrue(graphIri != null, defaultGraph, direct);
    if (identifierCount == 0 && exchange.getMethod().equals("POST")) {
      return chooseTargetGraph(exchange);
    }
    if (identifierCount != 1) {
      throw new HttpException(
          400, "expected exactly one of ?default, ?graph=IRI and a path below " + PATH);
    }
    if (direct) {
      graphIri = exchange.getUrl();
    }

    return graphIri;
  }

  /** A POST to the store itself adds quads to their own graphs, and triples to a new graph. */
  private static @Nullable String chooseTargetGraph(HttpExchange exchange) {
    MediaType contentType = exchange.getContentType();
    RdfFormat format =
        contentType == null
            ? null
            : RdfFormat.findByMediaType(MediaTypes.getUtf8Essence(contentType));
    if (format == RdfFormat.NQUADS || format == RdfFormat.TRIG) {
      return null;
    }
    // A retry with the same key must name the graph that the first attempt created.
    String key = exchange.getIdempotencyKey();
    String graphIri =
        "urn:uuid:"
            + (key == null
                ? UUID.randomUUID()
                : UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)));
    exchange.setHeader("Location", graphIri);
    return graphIri;
  }

  private List<RdfDocument> openWrittenDocuments(HttpExchange exchange) throws IOException {
    return WriteBodies.readBody(exchange, store, () -> openDocuments(exchange, bodyByteLimit));
  }

  /** Also reserves the memory for parsing the documents one after another. */
  static List<RdfDocument> openDocuments(HttpExchange exchange, int bodyByteLimit)
      throws IOException {
    MediaType contentType = exchange.getContentType();
    String mediaType = contentType == null ? "" : MediaTypes.getUtf8Essence(contentType);
    if (contentType == null || !mediaType.equals("multipart/form-data")) {
      RdfFormat format = requireFormat(RdfFormat.findByMediaType(mediaType), mediaType);
      return List.of(new RdfDocument(openBody(exchange, format), format.getMediaType()));
    }
    exchange.reserveMemory(ParserMemory.FIXED_BYTES);
    List<RdfDocument> documents = new ArrayList<>();
    long maxParserBytes = 0;
    for (MultipartBody.Part part :
        MultipartBody.parseParts(contentType, exchange.readBytes(bodyByteLimit))) {
      RdfFormat format = requirePartFormat(part);
      // The reservation of readBytes covers only the streaming parsers.
      if (format == RdfFormat.JSON_LD) {
        maxParserBytes =
            Math.max(
                maxParserBytes, ParserMemory.forFormat(format).computeHeldBytes(part.byteCount()));
      }
      documents.add(new RdfDocument(part.content(), format.getMediaType()));
    }
    exchange.reserveMemory(maxParserBytes);
    return List.copyOf(documents);
  }

  private static InputStream openBody(HttpExchange exchange, RdfFormat format) throws IOException {
    ParserMemory memory = ParserMemory.forFormat(format);
    return exchange.openRequestBody(
        ParserMemory.FIXED_BYTES, memory.bytesPerInputByte(), memory.maxHeldBytes());
  }

  /** Browsers and curl label most RDF files as plain text or bytes, so the name goes first. */
  private static RdfFormat requirePartFormat(MultipartBody.Part part) {
    RdfFormat format = RdfFormat.findByFileName(part.fileName());
    if (format == null) {
      format = RdfFormat.findByMediaType(part.mediaType());
    }
    return requireFormat(format, part.mediaType());
  }

  private static RdfFormat requireFormat(@Nullable RdfFormat format, String mediaType) {
    if (format == null) {
      throw new HttpException(
          415,
          "Content-Type is '%s', expected one of %s"
              .formatted(
                  mediaType,
                  Stream.of(RdfFormat.values())
                      .map(RdfFormat::getMediaType)
                      .collect(Collectors.joining(", "))));
    }
    return format;
  }

  private static HttpException createMissingGraphException(@Nullable String graphIri) {
    return new HttpException(404, "graph " + graphIri + " has no statements");
  }
}

package org.nunatak.server.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Parameters;
import org.nunatak.sparql.QueryForm;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.sparql.ResultFormat;

/** Sends a result in the format that the client prefers. */
final class ResultResponse implements ResponseSink {
  /** The parameters that select a format in place of {@code Accept}; clients differ in the name. */
  static final List<String> FORMAT_PARAMETERS = List.of("format", "output", "results");

  private static final String QUAD_MEDIA_TYPE = "application/n-quads";
  private static final Set<String> QUAD_FORMAT_NAMES =
      Set.of(QUAD_MEDIA_TYPE, "nquads", "n-quads", "nq");

  private static final Map<ResultFormat, List<String>> SHORT_NAMES =
      Map.of(
          ResultFormat.JSON, List.of("json"),
          ResultFormat.XML, List.of("xml"),
          ResultFormat.CSV, List.of("csv"),
          ResultFormat.TSV, List.of("tsv"),
          ResultFormat.TURTLE, List.of("turtle", "ttl", "n3"),
          ResultFormat.N_TRIPLES, List.of("ntriples", "nt", "n-triples"),
          ResultFormat.JSON_LD, List.of("jsonld", "json-ld", "json"),
          ResultFormat.RDF_XML, List.of("rdfxml", "rdf", "rdf+xml", "xml"));

  /** Media types that clients use in place of the registered ones. */
  private static final Map<ResultFormat, List<String>> ALIASES =
      Map.of(
          ResultFormat.JSON, List.of("application/json"),
          ResultFormat.XML, List.of("application/xml", "text/xml"),
          ResultFormat.TURTLE, List.of("application/x-turtle", "text/n3"),
          ResultFormat.N_TRIPLES, List.of("text/plain"),
          ResultFormat.JSON_LD, List.of("application/json"),
          ResultFormat.RDF_XML, List.of("application/xml"));

  private static final Map<QueryForm, ImmutableMap<String, ResultFormat>> OFFERS =
      Maps.toMap(List.of(QueryForm.values()), ResultResponse::listOffers);

  /** The buffer of a result writer. */
  private static final int WRITER_BYTES = 64 << 10;

  /** From this size on, a result's writer holds parts that other threads have serialized. */
  private static final int LARGE_RESULT_BYTES = 256 << 10;

  /** One part for each of the query's threads, and the batches of its operators. */
  private static final long LARGE_RESULT_HELD_BYTES =
      (4L + Runtime.getRuntime().availableProcessors()) * (256 << 10);

  private final HttpExchange exchange;
  private final LongUnaryOperator positionToTimestamp;
  private final ResultFormat format;
  private final OutputStream body;
  private final boolean isDownload;
  private long writtenBytes;

  ResultResponse(HttpExchange exchange, QueryForm form, LongUnaryOperator positionToTimestamp) {
    this.positionToTimestamp = positionToTimestamp;
    ImmutableMap<String, ResultFormat> offers = requireNonNull(OFFERS.get(form));
    this.exchange = exchange;
    ResultFormat namedFormat = findNamedFormat(exchange.getParameters(), form, offers);
    this.format =
        namedFormat != null
            ? namedFormat
            : requireNonNull(offers.get(exchange.negotiateMediaType(offers.keySet().asList())));
    isDownload = exchange.getParameters().getFlag("download");
    if (isDownload) {
      exchange.setHeader(
          "Content-Disposition", "attachment; filename=result." + getFileExtension(format));
    }
    exchange.reserveMemory(WRITER_BYTES);
    this.body = exchange.openResponseBody(format.getMediaType());
  }

  /** Returns whether the client asks for a graph as N-Quads rather than as triples. */
  static boolean prefersQuads(HttpExchange exchange) {
    List<String> names = listFormatNames(exchange);
    if (!names.isEmpty()) {
      return QUAD_FORMAT_NAMES.containsAll(names);
    }
    List<String> offers = new ArrayList<>(requireNonNull(OFFERS.get(QueryForm.CONSTRUCT)).keySet());
    offers.add(QUAD_MEDIA_TYPE);
    return QUAD_MEDIA_TYPE.equals(exchange.findPreferredMediaType(offers));
  }

  /** Refuses the request unless the client accepts N-Quads. */
  static void requireQuads(HttpExchange exchange) {
    List<String> names = listFormatNames(exchange);
    if (names.isEmpty()
        ? exchange.findPreferredMediaType(List.of(QUAD_MEDIA_TYPE)) == null
        : !QUAD_FORMAT_NAMES.containsAll(names)) {
      throw new HttpException(
          406,
          "all graphs are sent as " + QUAD_MEDIA_TYPE + "; for one, add ?default or ?graph=IRI");
    }
  }

  private static List<String> listFormatNames(HttpExchange exchange) {
    return FORMAT_PARAMETERS.stream()
        .flatMap(name -> exchange.getParameters().getNonEmpty(name).stream())
        .toList();
  }

  ResultFormat getFormat() {
    return format;
  }

  private static String getFileExtension(ResultFormat format) {
    return switch (format) {
      case TURTLE -> "ttl";
      case N_TRIPLES -> "nt";
      case RDF_XML -> "rdf";
      default -> requireNonNull(SHORT_NAMES.get(format)).getFirst();
    };
  }

  @Override
  public boolean isForSpreadsheets() {
    return isDownload;
  }

  @Override
  public boolean canWithhold(int length) {
    return exchange.canBufferResponse(length);
  }

  @Override
  public void discardOutput() {
    exchange.discardResponseBody();
    writtenBytes = 0;
  }

  @Override
  public void finishOutput() {
    exchange.sealResponseBody();
  }

  @Override
  public void setSnapshot(long snapshot) {
    exchange.setSnapshot(positionToTimestamp.applyAsLong(snapshot));
  }

  @Override
  public void write(byte[] data, int length, boolean last) {
    if (writtenBytes < LARGE_RESULT_BYTES && writtenBytes + length >= LARGE_RESULT_BYTES && !last) {
      exchange.reserveMemory(LARGE_RESULT_HELD_BYTES);
    }
    writtenBytes += length;
    try {
      body.write(data, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the format that the parameters name, or null if they leave it to {@code Accept}. */
  private static @Nullable ResultFormat findNamedFormat(
      Parameters parameters, QueryForm form, Map<String, ResultFormat> offers) {
    ResultFormat namedFormat = null;
    for (String parameterName : FORMAT_PARAMETERS) {
      for (String value : parameters.getNonEmpty(parameterName)) {
        // An unescaped plus sign of a media type is decoded as a space.
        String name = value.toLowerCase(Locale.ROOT).replace(' ', '+');
        if (name.equals("auto")) {
          continue;
        }
        ResultFormat format =
            offers.containsKey(name) ? offers.get(name) : parseShortName(parameterName, name, form);
        if (namedFormat != null && format != namedFormat) {
          throw new HttpException(400, "the parameters name more than one result format");
        }
        namedFormat = format;
      }
    }
    return namedFormat;
  }

  private static ResultFormat parseShortName(String parameterName, String name, QueryForm form) {
    List<String> expectedNames = new ArrayList<>();
    for (ResultFormat format : ResultFormat.getSupported(form)) {
      List<String> names = requireNonNull(SHORT_NAMES.get(format));
      if (names.contains(name)) {
        return format;
      }
      expectedNames.add(names.getFirst());
    }
    throw new HttpException(
        400,
        "parameter %s is '%s', expected one of %s for this result"
            .formatted(parameterName, name, String.join(", ", expectedNames)));
  }

  private static ImmutableMap<String, ResultFormat> listOffers(QueryForm form) {
    ImmutableMap.Builder<String, ResultFormat> offers = ImmutableMap.builder();
    List<ResultFormat> formats = ResultFormat.getSupported(form);
    formats.forEach(format -> offers.put(format.getMediaType(), format));
    for (ResultFormat format : formats) {
      ALIASES.getOrDefault(format, List.of()).forEach(alias -> offers.put(alias, format));
    }
    return offers.buildOrThrow();
  }
}

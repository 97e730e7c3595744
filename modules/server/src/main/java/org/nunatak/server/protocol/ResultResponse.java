package org.nunatak.server.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.nunatak.server.http.Exchange;
import org.nunatak.sparql.QueryForm;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.sparql.ResultFormat;

/** Sends a result in the format that the client prefers. */
final class ResultResponse implements ResponseSink {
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

  private final Exchange exchange;
  private final ResultFormat format;
  private final OutputStream body;

  ResultResponse(Exchange exchange, QueryForm form) {
    ImmutableMap<String, ResultFormat> offers = requireNonNull(OFFERS.get(form));
    this.exchange = exchange;
    this.format = requireNonNull(offers.get(exchange.negotiateMediaType(offers.keySet().asList())));
    this.body = exchange.openResponseBody(format.getMediaType());
  }

  ResultFormat getFormat() {
    return format;
  }

  @Override
  public void setSnapshot(long snapshot) {
    exchange.setSnapshot(snapshot);
  }

  @Override
  public void write(byte[] data, int length, boolean last) {
    try {
      body.write(data, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

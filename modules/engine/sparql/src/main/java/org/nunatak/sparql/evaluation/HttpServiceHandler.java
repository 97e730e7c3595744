package org.nunatak.sparql.evaluation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.jena.graph.Node;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.engine.binding.Binding;
import org.nunatak.query.ServiceHandler;
import org.nunatak.query.execution.ServiceInputs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.HeapReservation;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.ResultFormat;
import org.nunatak.sparql.syntax.ServiceSource;

/** Evaluates SERVICE patterns with the SPARQL protocol. */
record HttpServiceHandler(RemoteClient client, Deadline deadline) implements ServiceHandler {
  private static final long RESPONSE_BYTE_LIMIT = 32 << 20;

  @Override
  public void callService(
      Node endpoint, OpService service, ServiceInputs inputs, Consumer<List<Binding>> consumer) {
    String url = endpoint.isURI() ? endpoint.getURI() : endpoint.toString();
    String query = ServiceSource.createQuery(service, inputs);
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/x-www-form-urlencoded")
            .header(
                "Accept",
                ResultFormat.JSON.getMediaType()
                    + ", "
                    + ResultFormat.XML.getMediaType()
                    + ";q=0.9")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "query=" + URLEncoder.encode(query, StandardCharsets.UTF_8)));
    try (DownloadFile file = new DownloadFile(client.createDownloadFile())) {
      HttpResponse<Void> response =
          client.sendRequest(
              url,
              request,
              HttpResponse.BodyHandlers.ofByteArrayConsumer(
                  bytes -> bytes.ifPresent(file::appendBytes)),
              RESPONSE_BYTE_LIMIT,
              deadline);
      checkComplete(url, response.headers());
      Lang format =
          RemoteClient.getMediaType(response).endsWith("xml")
              ? ResultSetLang.RS_XML
              : ResultSetLang.RS_JSON;
      file.readContent(content -> {
        try (HeapReservation reservation = new HeapReservation(deadline)) {
          new SolutionReader(url, content, reservation)
              .readSolutions(
                  format,
                  part -> {
                    deadline.checkActive();
                    consumer.accept(part);
                  });
        }
      });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Virtuoso answers 200 also if its row limit or its timeout has cut the result. */
  private static void checkComplete(String url, HttpHeaders headers) {
    Optional<String> rowLimit = headers.firstValue("X-SPARQL-MaxRows");
    if (rowLimit.isPresent()) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the result of <%s> is partial: it has reached the endpoint's limit of %s rows"
              .formatted(url, rowLimit.get()));
    }
    if (headers.allValues("X-SQL-State").contains("S1TAT")) {
      throw RemoteClient.createFailure(
          url, "the result is partial, because the endpoint timed out");
    }
  }
}

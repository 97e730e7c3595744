package org.nunatak.sparql.evaluation;

import com.google.common.io.CharStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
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
      Lang format =
          RemoteClient.getMediaType(response).endsWith("xml")
              ? ResultSetLang.RS_XML
              : ResultSetLang.RS_JSON;
      if (format.equals(ResultSetLang.RS_JSON)) {
        file.readContent(content -> checkEncoding(url, content));
      }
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

  /** Jena's JSON reader would replace invalid bytes by U+FFFD. */
  private static void checkEncoding(String url, InputStream content) throws IOException {
    try {
      CharStreams.exhaust(new InputStreamReader(content, StandardCharsets.UTF_8.newDecoder()));
    } catch (CharacterCodingException _) {
      throw RemoteClient.createFailure(url, "invalid result: the JSON text is not UTF-8");
    }
  }
}

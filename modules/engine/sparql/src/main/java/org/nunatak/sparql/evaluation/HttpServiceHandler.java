package org.nunatak.sparql.evaluation;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.CharStreams;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.MalformedJsonException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.jena.graph.Node;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.engine.binding.Binding;
import org.nunatak.query.ServiceHandler;
import org.nunatak.query.execution.ServiceInputs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.sparql.ResultFormat;
import org.nunatak.sparql.syntax.ServiceSource;

/** Evaluates the SERVICE patterns of one query with the SPARQL protocol. Thread-safe. */
final class HttpServiceHandler implements ServiceHandler {
  private static final long RESPONSE_BYTE_LIMIT = 32 << 20;

  private final RemoteClient client;
  private final Deadline deadline;

  /**
   * The URLs to which a connection has failed, as hashes because they can be long. Each further
   * attempt could wait for the connect timeout again.
   */
  private final Set<HashCode> unreachableUrls = ConcurrentHashMap.newKeySet();

  HttpServiceHandler(RemoteClient client, Deadline deadline) {
    this.client = client;
    this.deadline = deadline;
  }

  /**
   * Refuses a SERVICE without SILENT before its query runs, unless its endpoint is an allowed IRI.
   * Whether a row reaches a refused call, and which one first, would depend on term IDs.
   */
  void checkEndpoint(Node endpoint) {
    if (!endpoint.isURI()) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "SERVICE %s needs SILENT, an IRI as its endpoint, or a role with --storage-order, because its failure would depend on hidden graphs"
              .formatted(endpoint));
    }
    client.checkAllowed(endpoint.getURI());
  }

  @Override
  public void callService(
      Node endpoint, OpService service, ServiceInputs inputs, Consumer<List<Binding>> consumer) {
    String url = endpoint.isURI() ? endpoint.getURI() : endpoint.toString();
    // SILENT ignores this refusal, but not that of an input, which only some rows may cause.
    client.checkAllowed(url);
    String query = ServiceSource.createQuery(service, inputs);
    HashCode urlHash = Hashing.sha256().hashUnencodedChars(url);
    if (unreachableUrls.contains(urlHash)) {
      throw RemoteClient.createFailure(url, "an earlier call of this query could not connect");
    }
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
      boolean[] isStrictJson = {false};
      if (format.equals(ResultSetLang.RS_JSON)) {
        file.readContent(content -> isStrictJson[0] = checkJson(url, content));
      }
      file.readContent(content -> {
        try (HeapReservation reservation = new HeapReservation(deadline)) {
          new SolutionReader(url, content, reservation).checkDocument(format);
        }
      });
      file.readContent(content -> {
        try (HeapReservation reservation = new HeapReservation(deadline)) {
          new SolutionReader(url, content, reservation)
              .readSolutions(
                  format,
                  isStrictJson[0],
                  part -> {
                    deadline.checkActive();
                    consumer.accept(part);
                  });
        }
      });
    } catch (StoreException failure) {
      if (RemoteClient.isConnectFailure(failure)) {
        unreachableUrls.add(urlHash);
      }
      throw failure;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Returns whether {@code content} has the syntax of standard JSON. Throws if it is not UTF-8,
   * because Jena's JSON reader would replace invalid bytes by U+FFFD.
   */
  private static boolean checkJson(String url, InputStream content) throws IOException {
    try {
      Reader text = new InputStreamReader(content, StandardCharsets.UTF_8.newDecoder());
      boolean isStrict = true;
      try {
        new JsonReader(text).skipValue();
      } catch (MalformedJsonException | EOFException _) {
        isStrict = false;
      }
      CharStreams.exhaust(text);
      return isStrict;
    } catch (CharacterCodingException _) {
      throw RemoteClient.createFailure(url, "invalid result: the JSON text is not UTF-8");
    }
  }
}

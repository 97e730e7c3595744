package org.nunatak.sparql.update;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.sparql.modify.request.UpdateLoad;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.ParseBudget;
import org.nunatak.load.parse.ParserMemory;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfParser;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.write.DocumentEncoder;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.evaluation.DownloadFile;
import org.nunatak.sparql.evaluation.RemoteClient;

/**
 * Applies LOAD. The document is downloaded first, so that LOAD SILENT adds all of it or nothing.
 */
record DocumentLoader(RemoteClient client, DocumentEncoder encoder) {
  private static final long BYTE_LIMIT = 1L << 30;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Set<RdfFormat> DATASET_FORMATS =
      Set.of(RdfFormat.NQUADS, RdfFormat.TRIG, RdfFormat.JSON_LD);

  void loadDocument(UpdateLoad load, UpdateTransaction transaction) {
    try (DownloadFile file = new DownloadFile(client.createDownloadFile())) {
      DownloadDecoder decoder = downloadDocument(load, file, transaction);
      if (decoder != null) {
        file.readContent(
            body -> transaction.addDocument(decoder.openDocument(body), decoder.source()));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns how to read {@code file}, or null if a SILENT operation failed. */
  private @Nullable DownloadDecoder downloadDocument(
      UpdateLoad load, DownloadFile file, UpdateTransaction transaction) throws IOException {
    ParseBudget budget = transaction.getOptions().createParseBudget();
    String url = load.getSource();
    try {
      HttpResponse<Void> response =
          client.sendRequest(
              url,
              HttpRequest.newBuilder()
                  .header("Accept", formatAcceptedTypes(load.getDest() != null)),
              HttpResponse.BodyHandlers.ofByteArrayConsumer(
                  bytes -> bytes.ifPresent(file::appendBytes)),
              BYTE_LIMIT,
              budget.deadline());
      String graphIri = load.getDest() == null ? null : load.getDest().getURI();
      RdfSource source =
          encoder.addNodeContexts(
              RdfSource.of(url, findFormat(response), response.uri().toString(), graphIri));
      DownloadDecoder decoder = new DownloadDecoder(response, source, budget.deadline());
      file.readContent(body ->
          transaction.reserveParserMemory(
              ParserMemory.forFormat(source.format())
                  .computeTotalBytes(
                      measureDocument(decoder.openDocument(body), url, budget.deadline()))));
      if (load.isSilent()) {
        file.readContent(body ->
            RdfParser.parseDocument(
                decoder.openDocument(body), source, budget, _ -> budget.deadline().checkActive()));
      }
      return decoder;
    } catch (StoreException failure) {
      if (load.isSilent()
          && (failure.getCode() == StoreException.Code.INVALID_INPUT
              || failure.getCode() == StoreException.Code.LIMIT_EXCEEDED)) {
        return null;
      }
      throw failure;
    }
  }

  /** Returns the length of the decoded {@code document}, which must be within the limit too. */
  private static long measureDocument(InputStream document, String url, Deadline deadline)
      throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    long byteCount = 0;
    for (int count = document.read(buffer); count >= 0; count = document.read(buffer)) {
      deadline.checkActive();
      byteCount += count;
      if (byteCount > BYTE_LIMIT) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "the decoded response of <%s> exceeds the limit of %d bytes"
                .formatted(url, BYTE_LIMIT));
      }
    }
    return byteCount;
  }

  /** A statement keeps the graph that it names, so formats without graphs suit a target better. */
  private static String formatAcceptedTypes(boolean hasTargetGraph) {
    return Stream.of(RdfFormat.values())
        .map(format ->
            format.getMediaType()
                + (hasTargetGraph && DATASET_FORMATS.contains(format) ? ";q=0.5" : ""))
        .collect(Collectors.joining(", ", "", ", */*;q=0.1"));
  }

  /** File servers label RDF as plain text or bytes, so the extension decides for those. */
  private static RdfFormat findFormat(HttpResponse<?> response) {
    String mediaType = RemoteClient.getMediaType(response);
    RdfFormat byName = RdfFormat.findByFileName(response.uri().getPath());
    RdfFormat byType = RdfFormat.findByMediaType(mediaType);
    RdfFormat format =
        byName != null && (byType == null || mediaType.equals("text/plain")) ? byName : byType;
    if (format == null) {
      throw RemoteClient.createFailure(
          response.uri().toString(), "unsupported media type " + mediaType);
    }
    return format;
  }
}

package org.nunatak.load.parse;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.context.ActiveContext;
import com.apicatalog.jsonld.document.Document;
import com.apicatalog.jsonld.expansion.Expansion;
import com.apicatalog.jsonld.processor.ProcessingRuntime;
import com.apicatalog.jsonld.uri.UriValidationPolicy;
import com.google.common.base.Throwables;
import jakarta.json.JsonStructure;
import jakarta.json.JsonValue;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;

/** Parses a sequence of JSON-LD documents: Titanium expands each, and a converter lists it. */
final class JsonLdParser {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final RdfSource source;
  private final StatementSink sink;
  private final JsonLdOptions options = new JsonLdOptions((url, _) -> loadContext(url));

  JsonLdParser(RdfSource source, StatementSink sink) {
    this.source = source;
    this.sink = sink;
    // By default, statements with a sloppy or relative IRI are dropped without an error.
    options.setUriValidation(UriValidationPolicy.None);
  }

  void parseDocuments(InputStream input) throws IOException {
    JsonReader reader = new JsonReader(input, source);
    int documentCount = 0;
    for (JsonStructure document = reader.readDocument();
        document != null;
        document = reader.readDocument()) {
      // Expansion discards positions, so errors can name only the start of a later document.
      sink.setPosition(documentCount == 0 ? 0 : reader.getDocumentLineNumber(), 0);
      JsonValue expanded = expandDocument(document);
      new JsonLdConverter(sink, documentCount++, reader.hasBaseKey() ? null : source.baseIri())
          .addDocument(expanded);
    }
    if (documentCount == 0) {
      throw sink.createError("invalid JSON: the document is empty");
    }
  }

  private JsonValue expandDocument(JsonStructure document) {
    URI base =
        source.baseIri() == null ? null : URI.create(JsonLdEscapes.escapeText(source.baseIri()));
    try {
      return Expansion.with(
              new ActiveContext(base, base, new PollingRuntime()), document, null, base)
          .compute();
    } catch (JsonLdError error) {
      throw sink.createError(
          JsonLdEscapes.restoreText(String.valueOf(Throwables.getRootCause(error).getMessage())));
    }
  }

  private Document loadContext(URI url) {
    throw sink.createError(
        "the remote context <%s> is not fetched; put the context in the document"
            .formatted(JsonLdEscapes.restoreText(url.toString())));
  }

  /** Expansion takes long if many nodes have a large context of their own. */
  private final class PollingRuntime extends ProcessingRuntime {
    private long lastPollNanos = System.nanoTime();

    PollingRuntime() {
      super(JsonLdParser.this.options);
    }

    @Override
    public void tick() {
      if (System.nanoTime() - lastPollNanos > POLL_INTERVAL.toNanos()) {
        sink.pollConsumer();
        lastPollNanos = System.nanoTime();
      }
    }
  }
}

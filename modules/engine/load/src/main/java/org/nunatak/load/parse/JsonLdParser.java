package org.nunatak.load.parse;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.context.ActiveContext;
import com.apicatalog.jsonld.document.Document;
import com.apicatalog.jsonld.document.JsonDocument;
import com.apicatalog.jsonld.expansion.Expansion;
import com.apicatalog.jsonld.processor.ProcessingRuntime;
import com.apicatalog.jsonld.uri.UriValidationPolicy;
import com.google.common.base.Throwables;
import jakarta.json.JsonStructure;
import jakarta.json.JsonValue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Parses a sequence of JSON-LD documents: Titanium expands each, and a converter lists it. */
final class JsonLdParser {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final RdfSource source;
  private final StatementSink sink;
  private final JsonLdDropCheck dropCheck;
  private final JsonLdOptions options = new JsonLdOptions((url, _) -> loadContext(url));

  private boolean mayChangeBase;

  /** The first key that expansion has ignored, as the standard requires. */
  private @Nullable String ignoredKey;

  JsonLdParser(RdfSource source, StatementSink sink) {
    this.source = source;
    this.sink = sink;
    dropCheck = new JsonLdDropCheck(sink);
    // By default, statements with a sloppy or relative IRI are dropped without an error.
    options.setUriValidation(UriValidationPolicy.None);
    options.setUndefinedTermsPolicy(JsonLdOptions.ProcessingPolicy.Fail);
  }

  /** Returns a warning if keys were ignored, or null. */
  @Nullable String parseDocuments(InputStream input) throws IOException {
    JsonReader reader = new JsonReader(input, source);
    int documentCount = 0;
    for (JsonStructure document = reader.readDocument();
        document != null;
        document = reader.readDocument()) {
      // Expansion discards positions, so errors can name only the start of a later document.
      sink.setPosition(documentCount == 0 ? 0 : reader.getDocumentLineNumber(), 0);
      JsonValue expanded = expandDocument(document);
      dropCheck.checkDocument(document, this::expandDocument);
      mayChangeBase |= reader.hasBaseKey();
      new JsonLdConverter(sink, documentCount++, mayChangeBase ? null : source.baseIri())
          .addDocument(expanded);
    }
    if (documentCount == 0) {
      throw sink.createError("invalid JSON: the document is empty");
    }
    if (ignoredKey == null) {
      return null;
    }
    String warning =
        "keys that the context does not define, such as \"%s\", are ignored".formatted(ignoredKey);
    if (!sink.hasStatements()) {
      throw source.createSyntaxError(0, 0, "the JSON has no statements, because " + warning);
    }
    return source.describeError(0, 0, warning);
  }

  private JsonValue expandDocument(JsonValue document) {
    URI base =
        source.baseIri() == null ? null : URI.create(JsonLdEscapes.escapeBase(source.baseIri()));
    try {
      return Expansion.with(
              new ActiveContext(base, base, new PollingRuntime()), document, null, base)
          .compute();
    } catch (JsonLdError error) {
      String message =
          JsonLdEscapes.restoreText(String.valueOf(Throwables.getRootCause(error).getMessage()));
      if (error.getCode() != JsonLdErrorCode.UNDEFINED_TERM) {
        throw sink.createError(message);
      }
      // Titanium reveals an ignored key only by failing on it.
      ignoredKey = message.substring(message.indexOf('[') + 1, message.lastIndexOf(']'));
      options.setUndefinedTermsPolicy(JsonLdOptions.ProcessingPolicy.Ignore);
      return expandDocument(document);
    }
  }

  private Document loadContext(URI escapedUrl) {
    String url = JsonLdEscapes.restoreText(escapedUrl.toString());
    JsonLdContext context =
        JsonLdContext.findByUrl(source.contexts(), url)
            .orElseThrow(() ->
                sink.createError(
                    "the remote context <%s> is not fetched; supply a copy with load --jsonld-context %1$s=FILE or the setting jsonld-contexts"
                        .formatted(url)));
    try {
      JsonReader reader = new JsonReader(new ByteArrayInputStream(context.document()), source);
      JsonStructure contents = reader.readContextDocument();
      dropCheck.addContexts(contents);
      Document document = JsonDocument.of(contents);
      document.setDocumentUrl(escapedUrl);
      mayChangeBase |= reader.hasBaseKey();
      return document;
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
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

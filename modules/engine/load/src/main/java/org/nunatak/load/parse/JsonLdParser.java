package org.nunatak.load.parse;

import com.apicatalog.jsonld.JsonLdError;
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
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Parses a sequence of JSON-LD documents: Titanium expands each, and a converter lists it. */
final class JsonLdParser {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final RdfSource source;
  private final StatementSink sink;
  private final LongConsumer growthListener;
  private final JsonLdDropCheck dropCheck;
  private final JsonLdOptions options = new JsonLdOptions((url, _) -> loadContext(url));

  private @Nullable JsonReader documentReader;
  private boolean mayChangeBase;

  JsonLdParser(RdfSource source, StatementSink sink, LongConsumer growthListener) {
    this.source = source;
    this.sink = sink;
    this.growthListener = growthListener;
    dropCheck = new JsonLdDropCheck(sink);
    // By default, statements with a sloppy or relative IRI are dropped without an error.
    options.setUriValidation(UriValidationPolicy.None);
    options.setUndefinedTermsPolicy(JsonLdOptions.ProcessingPolicy.Ignore);
  }

  /** Returns a warning if keys were ignored, or null. */
  @Nullable String parseDocuments(InputStream input) throws IOException {
    JsonReader reader = new JsonReader(input, source);
    documentReader = reader;
    int documentCount = 0;
    for (JsonStructure document = reader.readDocument();
        document != null;
        document = reader.readDocument()) {
      // Expansion discards positions, so errors can name only the start of a later document.
      sink.setPosition(documentCount == 0 ? 0 : reader.getDocumentLineNumber(), 0);
      growthListener.accept(reader.getUnreservedBytes());
      JsonValue expanded = expandDocument(document);
      mayChangeBase |= reader.hasBaseKey();
      new JsonLdConverter(sink, documentCount++, mayChangeBase ? null : source.baseIri())
          .addDocument(expanded);
    }
    if (documentCount == 0) {
      throw sink.createError("invalid JSON: the document is empty");
    }
    String ignoredKey = dropCheck.getIgnoredKey();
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
      ActiveContext context = new ActiveContext(base, base, new PollingRuntime());
      JsonValue expanded =
          PrefixSharingJsonProvider.callWithSharing(
              Expansion.with(context, document, null, base)::compute);
      dropCheck.checkDocument(context, document);
      return expanded;
    } catch (JsonLdError error) {
      throw sink.createError(
          JsonLdEscapes.restoreText(String.valueOf(Throwables.getRootCause(error).getMessage())));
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
      Objects.requireNonNull(documentReader).addRemoteContext(reader);
      growthListener.accept(documentReader.getUnreservedBytes());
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

    /** Titanium does not tick while it defines terms, but asks this for each scoped context. */
    @Override
    public boolean isV10() {
      tick();
      return super.isV10();
    }

    /** Titanium asks this for each IRI expansion, also for each value of a language map. */
    @Override
    public UriValidationPolicy getUriValidation() {
      tick();
      return super.getUriValidation();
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

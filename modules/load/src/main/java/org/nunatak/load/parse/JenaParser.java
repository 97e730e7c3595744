package org.nunatak.load.parse;

import static java.util.Objects.requireNonNull;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.uri.UriValidationPolicy;
import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RiotParseException;
import org.apache.jena.riot.lang.LangJSONLD11;
import org.apache.jena.riot.lang.LangTriG;
import org.apache.jena.riot.lang.LangTurtle;
import org.apache.jena.riot.lang.rdfxml.rrx.ReaderRDFXML_SAX;
import org.apache.jena.riot.system.ErrorHandler;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.riot.tokens.Tokenizer;
import org.apache.jena.riot.tokens.TokenizerText;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.util.Context;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermNodes;

/** Parses one Turtle, TriG, RDF/XML or JSON-LD document with Jena. */
final class JenaParser extends StreamRDFBase implements ErrorHandler {

  private static final int MAX_MESSAGE_LENGTH = 400;

  private final RdfSource source;
  private final QuadBatcher batcher;
  private final byte[] defaultGraph;
  private final Context context = new Context();
  private @Nullable DocumentProfile profile;
  private @Nullable GuardedInput input;

  /** The first failure of ours, which the JSON-LD and XML libraries may wrap or replace. */
  private @Nullable RuntimeException firstFailure;

  JenaParser(RdfSource source, QuadBatcher batcher) {
    this.source = source;
    this.batcher = batcher;
    defaultGraph = source.getGraphTerm();
  }

  /** Calls {@code growthListener} with the number of bytes that the parser may be buffering. */
  void parseDocument(InputStream rawInput, LongConsumer growthListener) throws IOException {
    GuardedInput guardedInput = guardInput(rawInput, growthListener);
    input = guardedInput;
    try {
      profile = new DocumentProfile(source, this, context);
      runParser(guardedInput, profile);
    } catch (RuntimeException failure) {
      guardedInput.rethrowFailure();
      throw firstFailure != null ? firstFailure : translateFailure(failure);
    } catch (StackOverflowError _) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          source.describeError(0, 0, "the document is nested too deeply"));
    }
    guardedInput.rethrowFailure();
  }

  private GuardedInput guardInput(InputStream rawInput, LongConsumer growthListener)
      throws IOException {
    String statement = "the text of one statement";
    if (source.format() == RdfFormat.RDF_XML) {
      byte[] prefix = rawInput.readNBytes(XmlEntityGuard.MAX_PROLOG_BYTES);
      int byteLimit = ParseLimits.MAX_STATEMENT_BYTES / XmlEntityGuard.checkProlog(prefix, source);
      return new GuardedInput(
          new SequenceInputStream(new ByteArrayInputStream(prefix), rawInput),
          source,
          growthListener,
          byteLimit + (32 << 10),
          statement);
    }
    return source.format() == RdfFormat.JSON_LD
        ? new GuardedInput(
            rawInput, source, growthListener, ParseLimits.MAX_JSON_LD_BYTES, "the JSON-LD document")
        : new GuardedInput(
            rawInput, source, growthListener, ParseLimits.MAX_STATEMENT_BYTES, statement);
  }

  private void runParser(InputStream bytes, DocumentProfile documentProfile) {
    switch (source.format()) {
      case TURTLE -> new LangTurtle(createTokenizer(bytes), documentProfile, this, context).parse();
      case TRIG -> new LangTriG(createTokenizer(bytes), documentProfile, this, context).parse();
      case RDF_XML ->
          new ReaderRDFXML_SAX(documentProfile).read(bytes, source.baseIri(), null, this, context);
      case JSON_LD -> {
        context.set(LangJSONLD11.JSONLD_OPTIONS, createJsonLdOptions());
        new LangJSONLD11(Lang.JSONLD, documentProfile, this)
            .read(bytes, source.baseIri(), null, this, context);
      }
      case NTRIPLES, NQUADS ->
          throw new IllegalArgumentException("line-based format " + source.format());
    }
  }

  private Tokenizer createTokenizer(InputStream bytes) {
    return new NestingLimitTokenizer(
        TokenizerText.create().source(bytes).errorHandler(this).build(), source);
  }

  private JsonLdOptions createJsonLdOptions() {
    JsonLdOptions options =
        new JsonLdOptions((url, _) -> {
          firstFailure =
              createError(
                  0,
                  0,
                  "the remote context <%s> is not fetched; put the context in the document"
                      .formatted(url));
          throw new JsonLdError(JsonLdErrorCode.LOADING_DOCUMENT_FAILED);
        });
    // By default, statements with a sloppy or relative IRI are dropped without an error.
    options.setUriValidation(UriValidationPolicy.None);
    options.setProduceGeneralizedRdf(false);
    return options;
  }

  private RuntimeException translateFailure(RuntimeException failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof StoreException storeException) {
        return storeException;
      }
    }
    return failure instanceof RiotParseException error
        ? createError(error.getLine(), error.getCol(), error.getOriginalMessage())
        : createError(0, 0, Throwables.getRootCause(failure).getMessage());
  }

  private StoreException createError(long line, long column, @Nullable String message) {
    String text =
        Ascii.truncate(
            Objects.requireNonNullElse(message, "invalid syntax"), MAX_MESSAGE_LENGTH, "...");
    return new StoreException(
        StoreException.Code.INVALID_INPUT, source.describeError(line, column, text));
  }

  @Override
  public void triple(Triple triple) {
    addQuad(triple, null);
  }

  @Override
  public void quad(Quad quad) {
    addQuad(quad.asTriple(), quad.isTriple() || quad.isDefaultGraph() ? null : quad.getGraph());
  }

  private void addQuad(Triple triple, @Nullable Node graph) {
    try {
      addTerm(triple.getSubject());
      addTerm(triple.getPredicate());
      addTerm(triple.getObject());
      if (graph == null) {
        batcher.getTerms().addTerm(defaultGraph, 0, defaultGraph.length);
      } else {
        addTerm(graph);
      }
      requireNonNull(input).resetByteCount();
      batcher.flushIfFull();
    } catch (RuntimeException failure) {
      firstFailure = failure;
      throw failure;
    }
  }

  private void addTerm(Node node) {
    TermBatchBuilder terms = batcher.getTerms();
    try {
      int index = TermNodes.addNode(terms, node);
      int byteCount = terms.getEnd(index) - terms.getStart(index);
      if (byteCount > ParseLimits.MAX_TERM_BYTES) {
        throw new IllegalArgumentException(ParseLimits.describeLargeTerm(byteCount));
      }
    } catch (IllegalArgumentException error) {
      DocumentProfile position = requireNonNull(profile);
      throw createError(position.getLineNumber(), position.getColumnNumber(), error.getMessage());
    }
  }

  /** Warnings are about sloppy IRIs and ill-typed literals, which are kept as written. */
  @Override
  public void warning(String message, long line, long column) {}

  @Override
  public void error(String message, long line, long column) {
    throw new RiotParseException(message, line, column);
  }

  @Override
  public void fatal(String message, long line, long column) {
    error(message, line, column);
  }
}

package org.nunatak.load.parse;

import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.irix.IRIxResolver;
import org.apache.jena.riot.RiotParseException;
import org.apache.jena.riot.lang.LangTriG;
import org.apache.jena.riot.lang.LangTurtle;
import org.apache.jena.riot.system.ErrorHandler;
import org.apache.jena.riot.system.FactoryRDFStd;
import org.apache.jena.riot.system.ParserProfileStd;
import org.apache.jena.riot.system.PrefixMapFactory;
import org.apache.jena.riot.system.StreamRDF;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.riot.tokens.TokenizerText;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.util.Context;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermNodes;

/** Parses Turtle and TriG with Jena's grammar and the terms of a {@link StatementSink}. */
final class TurtleParser extends ParserProfileStd {
  private static final ErrorHandler ERROR_HANDLER = new ThrowingErrorHandler();

  private final StatementSink sink;
  private @Nullable String baseIri;

  private TurtleParser(RdfSource source, StatementSink sink, Context context) {
    super(
        new FactoryRDFStd(),
        ERROR_HANDLER,
        IRIxResolver.create().noBase().build(),
        PrefixMapFactory.create(),
        context,
        /* checking= */ false,
        /* strictMode= */ true);
    this.sink = sink;
    baseIri = source.baseIri();
  }

  static void parseDocument(
      InputStream input, RdfSource source, StatementSink sink, LongConsumer growthListener) {
    Context context = new Context();
    TurtleParser profile = new TurtleParser(source, sink, context);
    NestingLimitTokenizer tokenizer =
        new NestingLimitTokenizer(
            TokenizerText.create().source(input).errorHandler(ERROR_HANDLER).build(),
            source,
            growthListener);
    StreamRDF output = new StatementForwarder(sink);
    try {
      if (source.format() == RdfFormat.TURTLE) {
        new LangTurtle(tokenizer, profile, output, context).parse();
      } else {
        new LangTriG(tokenizer, profile, output, context).parse();
      }
      tokenizer.checkDocumentEnd();
    } catch (RiotParseException error) {
      throw source.createSyntaxError(error.getLine(), error.getCol(), error.getOriginalMessage());
    }
  }

  @Override
  public void setBaseIRI(String iri) {
    baseIri = iri;
  }

  @Override
  public String resolveIRI(String iri, long line, long column) {
    sink.setPosition(line, column);
    return sink.resolveIri(baseIri, iri);
  }

  @Override
  public Node createURI(String iri, long line, long column) {
    return NodeFactory.createURI(resolveIRI(iri, line, column));
  }

  @Override
  public Node createBlankNode(Node scope, String label, long line, long column) {
    return sink.createBlankNode(label);
  }

  @Override
  public Node createBlankNode(Node scope, long line, long column) {
    return sink.createAnonymousNode();
  }

  @Override
  public Node createLangLiteral(String text, String languageTag, long line, long column) {
    sink.setPosition(line, column);
    if (languageTag.contains("--")) {
      throw sink.createError(StatementSink.DIRECTION_ERROR);
    }
    return TermNodes.createLanguageString(text, languageTag);
  }

  @Override
  public Triple createTriple(Node subject, Node predicate, Node object, long line, long column) {
    checkTriple(subject, predicate, object, line, column);
    sink.setPosition(line, column);
    return Triple.create(subject, predicate, object);
  }

  @Override
  public Quad createQuad(
      Node graph, Node subject, Node predicate, Node object, long line, long column) {
    checkQuad(graph, subject, predicate, object, line, column);
    sink.setPosition(line, column);
    return super.createQuad(graph, subject, predicate, object, line, column);
  }

  private static final class StatementForwarder extends StreamRDFBase {
    private static final int PREFIX_OVERHEAD_BYTES = 200;

    private final StatementSink sink;
    private final Map<String, Integer> byteCountsByPrefix = new HashMap<>();
    private long prefixByteCount;

    StatementForwarder(StatementSink sink) {
      this.sink = sink;
    }

    @Override
    public void prefix(String name, String namespace) {
      sink.checkNamespaceLength(namespace);
      int byteCount = PREFIX_OVERHEAD_BYTES + name.length() + namespace.length();
      prefixByteCount += byteCount - byteCountsByPrefix.getOrDefault(name, 0);
      byteCountsByPrefix.put(name, byteCount);
      if (prefixByteCount > ParseLimits.MAX_STATEMENT_BYTES) {
        throw sink.createLimitError(
            "the prefixes in force exceed the limit of %d bytes"
                .formatted(ParseLimits.MAX_STATEMENT_BYTES));
      }
    }

    @Override
    public void triple(Triple triple) {
      sink.addQuad(triple.getSubject(), triple.getPredicate(), triple.getObject(), null);
    }

    @Override
    public void quad(Quad quad) {
      Node graph =
          quad.isTriple() || TermNodes.isDefaultGraphMarker(quad.getGraph())
              ? null
              : quad.getGraph();
      sink.addQuad(quad.getSubject(), quad.getPredicate(), quad.getObject(), graph);
    }
  }

  private static final class ThrowingErrorHandler implements ErrorHandler {
    /** The tokenizer reports only a brace that is not written as an escape. */
    private static final Pattern BRACE_WARNING =
        Pattern.compile("Illegal character in IRI \\(codepoint (0x|U\\+00)7[BD]");

    /**
     * Warnings are about characters in IRIs and literals, which are kept as written. The W3C suites
     * require an error for braces.
     */
    @Override
    public void warning(String message, long line, long column) {
      if (BRACE_WARNING.matcher(message).lookingAt()) {
        error(message, line, column);
      }
    }

    @Override
    public void error(String message, long line, long column) {
      throw new RiotParseException(message, line, column);
    }

    @Override
    public void fatal(String message, long line, long column) {
      error(message, line, column);
    }
  }
}

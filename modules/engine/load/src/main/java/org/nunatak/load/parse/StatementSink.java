package org.nunatak.load.parse;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.IriSyntax;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermNodes;

/** Creates and checks the terms of one document by the same rules in every format. */
final class StatementSink {
  static final String DIRECTION_ERROR = "base directions are not supported";
  static final String TRIPLE_TERM_ERROR = "RDF 1.2 triple terms and annotations are not supported";

  private final RdfSource source;
  private final QuadBatcher batcher;
  private final Runnable statementListener;
  private final byte[] defaultGraph;
  private final String anonymousPrefix;
  private long anonymousCount;
  private boolean hasStatements;
  private long lineNumber;
  private long columnNumber;

  /** Kept because the parsing libraries wrap or replace exceptions. */
  private @Nullable RuntimeException consumerFailure;

  StatementSink(RdfSource source, QuadBatcher batcher, Runnable statementListener) {
    this.source = source;
    this.batcher = batcher;
    this.statementListener = statementListener;
    defaultGraph = source.getGraphTerm();
    anonymousPrefix = source.blankNodeScope() + "a" + source.partIndex() + "_";
  }

  /** Sets the position that later errors name. */
  void setPosition(long line, long column) {
    lineNumber = line;
    columnNumber = column;
  }

  StoreException createError(@Nullable String message) {
    return source.createSyntaxError(lineNumber, columnNumber, message);
  }

  StoreException createLimitError(String message) {
    return source.createLimitError(lineNumber, columnNumber, message);
  }

  /** Returns an absolute {@code reference} as written, and resolves a relative one. */
  String resolveIri(@Nullable String baseIri, String reference) {
    for (int index = 0; index < reference.length(); index++) {
      char character = reference.charAt(index);
      if (IriSyntax.isDelimiter(character)) {
        throw createError(
            "an IRI contains the character U+%04X: <%s>".formatted((int) character, reference));
      }
    }
    if (IriSyntax.hasScheme(reference)) {
      return reference;
    }
    if (baseIri == null) {
      throw createError("cannot resolve the relative IRI <%s>".formatted(reference));
    }
    // The IRI expansion of JSON-LD resolves every value that is not an absolute IRI.
    if (source.format() != RdfFormat.JSON_LD && !IriSyntax.isRelativeReference(reference)) {
      throw createError("cannot resolve the IRI <%s>: its scheme is invalid".formatted(reference));
    }
    checkNamespaceLength(baseIri);
    return IriSyntax.resolveReference(baseIri, reference);
  }

  void checkNamespaceLength(String iri) {
    if (iri.length() > ParseLimits.MAX_NAMESPACE_LENGTH) {
      throw createLimitError(
          "a base or namespace of %d characters exceeds the limit of %d characters"
              .formatted(iri.length(), ParseLimits.MAX_NAMESPACE_LENGTH));
    }
  }

  Node createIri(@Nullable String baseIri, String reference) {
    return NodeFactory.createURI(resolveIri(baseIri, reference));
  }

  Node createAnonymousNode() {
    return NodeFactory.createBlankNode(anonymousPrefix + anonymousCount++);
  }

  /** Derives the label from the document's scope, so that no table of labels is needed. */
  Node createBlankNode(String label) {
    if (label.length() > LongLabels.MAX_LABEL_LENGTH) {
      return NodeFactory.createBlankNode(source.blankNodeScope() + LongLabels.hashLabel(label));
    }
    // The identifiers of XML and JSON-LD may hold characters that no N-Triples label may.
    String validLabel =
        source.format().isTurtleFamily()
            ? label
            : HexFormat.of().formatHex(label.getBytes(StandardCharsets.UTF_8));
    return NodeFactory.createBlankNode(source.blankNodeScope() + "_" + validLabel);
  }

  /** An empty {@code languageTag} gives a simple literal. */
  Node createString(String text, String languageTag) {
    if (languageTag.isEmpty()) {
      return NodeFactory.createLiteralString(text);
    }
    if (!LoadableTerms.isLanguageTag(languageTag)) {
      throw createError("'%s' is not a language tag".formatted(languageTag));
    }
    return TermNodes.createLanguageString(text, languageTag);
  }

  /** A null {@code graph} is the graph of the source. */
  void addQuad(Node subject, Node predicate, Node object, @Nullable Node graph) {
    addTerm(subject);
    addTerm(predicate);
    addTerm(object);
    if (graph == null) {
      batcher.getTerms().addTerm(defaultGraph, 0, defaultGraph.length);
    } else {
      addTerm(graph);
    }
    hasStatements = true;
    statementListener.run();
    callConsumer(batcher::flushIfFull);
  }

  boolean hasStatements() {
    return hasStatements;
  }

  /** Lets the consumer cancel a parser that works for long without a statement. */
  void pollConsumer() {
    callConsumer(batcher::flushEvenIfEmpty);
  }

  void rethrowConsumerFailure() {
    if (consumerFailure != null) {
      throw consumerFailure;
    }
  }

  private void callConsumer(Runnable flush) {
    try {
      flush.run();
    } catch (RuntimeException failure) {
      consumerFailure = failure;
      throw failure;
    }
  }

  private void addTerm(Node node) {
    TermBatchBuilder terms = batcher.getTerms();
    int index;
    try {
      index = TermNodes.addNode(terms, node);
    } catch (IllegalArgumentException error) {
      throw createError(error.getMessage());
    }
    int byteCount = terms.getEnd(index) - terms.getStart(index);
    if (byteCount > ParseLimits.MAX_TERM_BYTES) {
      throw createLimitError(ParseLimits.describeLargeTerm(byteCount));
    }
  }
}

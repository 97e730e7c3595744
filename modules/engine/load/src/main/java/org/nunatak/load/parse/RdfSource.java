package org.nunatak.load.parse;

import com.google.common.base.Ascii;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.IriSyntax;
import org.nunatak.term.TermNodes;

/**
 * How to read one document, or one part of it.
 *
 * @param name names the document in error messages
 * @param baseIri resolves relative IRIs, which are errors without one
 * @param graphIri the graph of the statements that name none; null for the default graph
 * @param blankNodeScope prefixes blank node labels; the same for all parts of a document
 * @param partIndex distinguishes the unlabelled blank nodes of the parts of a document
 * @param lineOffset converts a line number of this part into one of its document
 * @param contexts the only remote JSON-LD contexts that the document can use
 */
public record RdfSource(
    String name,
    RdfFormat format,
    @Nullable String baseIri,
    @Nullable String graphIri,
    String blankNodeScope,
    int partIndex,
    long lineOffset,
    List<JsonLdContext> contexts) {
  private static final int SCOPE_BYTES = 12;
  private static final Pattern SCOPE_PATTERN =
      Pattern.compile("[0-9a-f]{0," + 2 * SCOPE_BYTES + "}");
  private static final int MAX_MESSAGE_LENGTH = 400;
  private static final SecureRandom RANDOM = new SecureRandom();

  public RdfSource {
    checkAbsolute("base", baseIri);
    checkAbsolute("graph", graphIri);
    // A loader chooses the scope, and results and exports write labels without escaping.
    if (!SCOPE_PATTERN.matcher(blankNodeScope).matches()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "expected a blank node scope that matches " + SCOPE_PATTERN);
    }
  }

  /** Describes a whole document, whose blank nodes differ from all others. */
  public static RdfSource of(
      String name, RdfFormat format, @Nullable String baseIri, @Nullable String graphIri) {
    byte[] scope = new byte[SCOPE_BYTES];
    RANDOM.nextBytes(scope);
    return new RdfSource(
        name, format, baseIri, graphIri, HexFormat.of().formatHex(scope), 0, 0, List.of());
  }

  /** Describes a part of this text that starts at its line {@code firstLineNumber}. */
  RdfSource forPart(int index, long firstLineNumber) {
    return new RdfSource(
        name,
        format,
        baseIri,
        graphIri,
        blankNodeScope,
        index,
        lineOffset + firstLineNumber - 1,
        contexts);
  }

  /** Returns this source with {@code furtherContexts} after its own, if it is JSON-LD. */
  public RdfSource addContexts(List<JsonLdContext> furtherContexts) {
    if (format != RdfFormat.JSON_LD) {
      return this;
    }
    return new RdfSource(
        name,
        format,
        baseIri,
        graphIri,
        blankNodeScope,
        partIndex,
        lineOffset,
        Stream.concat(contexts.stream(), furtherContexts.stream()).toList());
  }

  /** Throws {@code INVALID_INPUT} unless {@code iri} is null or absolute. */
  public static void checkAbsolute(String role, @Nullable String iri) {
    if (iri != null && !IriSyntax.isAbsolute(iri)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the %s IRI is '%s', expected an absolute IRI".formatted(role, iri));
    }
  }

  StoreException createSyntaxError(long lineNumber, long columnNumber, @Nullable String message) {
    String text =
        Ascii.truncate(
            Objects.requireNonNullElse(message, "invalid syntax"), MAX_MESSAGE_LENGTH, "...");
    return new StoreException(
        StoreException.Code.INVALID_INPUT, describeError(lineNumber, columnNumber, text));
  }

  StoreException createLimitError(long lineNumber, long columnNumber, String message) {
    return new StoreException(
        StoreException.Code.LIMIT_EXCEEDED, describeError(lineNumber, columnNumber, message));
  }

  /** Returns the message with its position. A number below 1 is unknown. */
  String describeError(long lineNumber, long columnNumber, String message) {
    if (lineNumber < 1) {
      return name + ": " + message;
    }
    return columnNumber < 1
        ? "%s, line %d: %s".formatted(name, lineOffset + lineNumber, message)
        : "%s, line %d, column %d: %s"
            .formatted(name, lineOffset + lineNumber, columnNumber, message);
  }

  /** Returns the term of {@link #graphIri}, which is empty for the default graph. */
  byte[] getGraphTerm() {
    return graphIri == null ? new byte[0] : TermNodes.toBytes(NodeFactory.createURI(graphIri));
  }
}

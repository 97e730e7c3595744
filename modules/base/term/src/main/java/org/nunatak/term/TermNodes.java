package org.nunatak.term;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.impl.LiteralLabelFactory;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sys.JenaSystem;

/** Converts between {@link TermBytes} and Jena nodes. */
public final class TermNodes {
  private static final int MAX_PARSED_LENGTH = 1000;

  static {
    JenaSystem.init();
    TypeMapper.setInstance(new FixedDatatypeRegistry(TypeMapper.getInstance()));
  }

  private TermNodes() {}

  /**
   * Adds {@code node} to {@code builder} and returns its index.
   *
   * @throws IllegalArgumentException if it is not an RDF 1.1 term or has an unpaired surrogate
   */
  public static int addNode(TermBatchBuilder builder, Node node) {
    if (node.isURI() || node.isBlank()) {
      byte[] text = encodeText(node.isURI() ? node.getURI() : node.getBlankNodeLabel());
      return builder.addText(node.isURI() ? TermBytes.IRI : TermBytes.BLANK, text, 0, text.length);
    }
    checkArgument(
        node.isLiteral() && node.getLiteralBaseDirection() == null,
        "not an RDF 1.1 term: %s",
        node);
    String language = node.getLiteralLanguage();
    byte[] text = encodeText(node.getLiteralLexicalForm());
    byte[] suffix = encodeText(language.isEmpty() ? node.getLiteralDatatypeURI() : language);
    builder.appendByte(TermBytes.STRING).appendBytes(text, 0, text.length);
    return language.isEmpty()
        ? builder.finishTypedLiteral(suffix, 0, suffix.length)
        : builder.finishLanguageString(suffix, 0, suffix.length);
  }

  /** Returns the bytes of {@code node}, under the conditions of {@link #addNode}. */
  public static byte[] toBytes(Node node) {
    TermBatchBuilder builder = new TermBatchBuilder(1, 96);
    addNode(builder, node);
    return Arrays.copyOf(builder.getData(), builder.getSizeInBytes());
  }

  /** Returns {@code node} in N-Triples. Unlike Jena, it keeps the stored label of a blank node. */
  public static String formatNode(Node node) {
    return node.isBlank() ? "_:" + node.getBlankNodeLabel() : NodeFmtLib.strNT(node);
  }

  /** Returns the term {@code data[start, end)} as a node. */
  public static Node toNode(byte[] data, int start, int end) {
    int textEnd = TermBytes.getTextEnd(data, start, end);
    String text = decodeText(data, start + 1, textEnd);
    return switch (data[start]) {
      case TermBytes.IRI -> NodeFactory.createURI(text);
      case TermBytes.BLANK -> NodeFactory.createBlankNode(text);
      case TermBytes.STRING -> NodeFactory.createLiteralString(text);
      case TermBytes.LANGUAGE_STRING ->
          createLanguageString(text, decodeText(data, textEnd + 1, end));
      case TermBytes.TYPED -> createTypedLiteral(text, decodeText(data, textEnd + 1, end));
      default ->
          createTypedLiteral(
              text, requireNonNull(XsdType.fromTypeByte(data[start]), "not an RDF term").getIri());
    };
  }

  /**
   * Returns a literal with a language tag. A long tag keeps its case until it is encoded, because
   * Jena would normalize it by creating a string for each subtag.
   */
  @SuppressWarnings("deprecation") // No other factory method leaves the tag as it is.
  public static Node createLanguageString(String text, String languageTag) {
    return languageTag.length() > MAX_PARSED_LENGTH
        ? NodeFactory.createLiteral(LiteralLabelFactory.createLang(text, languageTag))
        : NodeFactory.createLiteralLang(text, languageTag);
  }

  /**
   * Returns a literal. A long one gets no value, which Jena would compute at once, in time
   * quadratic in the number of digits.
   */
  public static Node createTypedLiteral(String lexicalForm, String datatypeIri) {
    return NodeFactory.createLiteralDT(
        lexicalForm,
        isTooLongToParse(lexicalForm, datatypeIri)
            ? new BaseDatatype(datatypeIri)
            : NodeFactory.getType(datatypeIri));
  }

  /**
   * Returns whether a parser of Jena gave {@code graph} to a statement that names no graph. The
   * marker is an IRI that a user can write too, so only its identity distinguishes it.
   */
  @SuppressWarnings("ReferenceEquality") // As described.
  public static boolean isDefaultGraphMarker(Node graph) {
    return graph == Quad.defaultGraphNodeGenerated;
  }

  /** Returns whether {@code node} is a literal that must not pass through a parser of Jena. */
  public static boolean isLongTypedLiteral(Node node) {
    return node.isLiteral()
        && node.getLiteralLanguage().isEmpty()
        && isTooLongToParse(node.getLiteralLexicalForm(), node.getLiteralDatatypeURI());
  }

  private static boolean isTooLongToParse(String lexicalForm, String datatypeIri) {
    return lexicalForm.length() > MAX_PARSED_LENGTH
        && !datatypeIri.equals(XsdType.NAMESPACE + "string");
  }

  private static byte[] encodeText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    // getBytes replaces an unpaired surrogate with '?'; encodedLength throws instead.
    checkState(Utf8.encodedLength(text) == bytes.length);
    return bytes;
  }

  private static String decodeText(byte[] data, int start, int end) {
    return new String(data, start, end - start, StandardCharsets.UTF_8);
  }
}

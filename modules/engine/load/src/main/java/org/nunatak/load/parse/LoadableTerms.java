package org.nunatak.load.parse;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.term.IriSyntax;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermNodes;

/** The terms that a load accepts, for terms that reach the store or an export in other ways. */
public final class LoadableTerms {
  private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-zA-Z]++(-[a-zA-Z0-9]++)*+");
  private static final String RELATIVE_IRI_PREFIX = "http://nunatak.invalid/";
  private static final String UNDETERMINED_LANGUAGE = "und";

  private LoadableTerms() {}

  static boolean isLanguageTag(String tag) {
    return LANGUAGE_TAG.matcher(tag).matches();
  }

  /** Throws an {@link IllegalArgumentException} unless a load would accept {@code node}. */
  public static void checkNode(Node node) {
    byte[] term = TermNodes.toBytes(node);
    if (term.length > ParseLimits.MAX_TERM_BYTES) {
      throw new IllegalArgumentException(ParseLimits.describeLargeTerm(term.length));
    }
    checkArgument(
        hasValidSyntax(term, 0, term.length),
        "expected an absolute IRI or a language tag in %s",
        node);
  }

  /**
   * Returns whether the IRI, datatype or language tag of the term {@code data[start, end)} is
   * valid.
   */
  public static boolean hasValidSyntax(byte[] data, int start, int end) {
    if (data[start] == TermBytes.IRI) {
      return isAbsoluteIri(data, start + 1, end);
    }
    int suffixStart = TermBytes.getTextEnd(data, start, end) + 1;
    return switch (data[start]) {
      case TermBytes.TYPED -> isAbsoluteIri(data, suffixStart, end);
      case TermBytes.LANGUAGE_STRING ->
          isLanguageTag(
              new String(data, suffixStart, end - suffixStart, StandardCharsets.ISO_8859_1));
      default -> true;
    };
  }

  /**
   * Returns the valid term that stands for one without {@linkplain #hasValidSyntax valid syntax}.
   */
  public static Node repairNode(Node node) {
    if (node.isURI()) {
      return NodeFactory.createURI(repairIri(node.getURI()));
    }
    if (node.getLiteralLanguage().isEmpty()) {
      return TermNodes.createTypedLiteral(
          node.getLiteralLexicalForm(), repairIri(node.getLiteralDatatypeURI()));
    }
    String tag = node.getLiteralLanguage().replaceAll("[^a-zA-Z0-9]+", "-");
    return TermNodes.createLanguageString(
        node.getLiteralLexicalForm(), isLanguageTag(tag) ? tag : UNDETERMINED_LANGUAGE);
  }

  private static String repairIri(String iri) {
    StringBuilder repaired = new StringBuilder(IriSyntax.hasScheme(iri) ? "" : RELATIVE_IRI_PREFIX);
    for (int index = 0; index < iri.length(); index++) {
      char character = iri.charAt(index);
      repaired.append(
          IriSyntax.isDelimiter(character) ? "%%%02X".formatted((int) character) : character);
    }
    return repaired.toString();
  }

  private static boolean isAbsoluteIri(byte[] data, int start, int end) {
    for (int index = start; index < end; index++) {
      if (IriSyntax.isDelimiter(data[index] & 0xFF)) {
        return false;
      }
    }
    return IriSyntax.hasScheme(data, start, end);
  }
}

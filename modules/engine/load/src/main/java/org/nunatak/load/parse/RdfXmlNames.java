package org.nunatak.load.parse;

import com.ctc.wstx.io.WstxInputData;
import javax.xml.XMLConstants;
import org.apache.jena.vocabulary.RDF;

/** The predicates that RDF/XML can express, as an element that parsers read as that predicate. */
public final class RdfXmlNames {
  private RdfXmlNames() {}

  /**
   * Returns the start of the local name of the element for {@code predicate}, or -1 if it has none.
   */
  public static int findLocalName(String predicate) {
    int start = -1;
    // Most parsers know only the name characters of XML 1.0 before its fifth edition.
    for (int index = predicate.length() - 1;
        index > 0 && isNameCharacter(predicate.charAt(index));
        index--) {
      start = isNameStart(predicate.charAt(index)) ? index : start;
    }
    if (start < 0) {
      return -1;
    }
    String namespace = predicate.substring(0, start);
    String name = predicate.substring(start);
    boolean isSyntax =
        namespace.equals(RDF.uri)
            && (RdfXmlAttributes.SYNTAX_NAMES.contains(name)
                || RdfXmlAttributes.RESERVED_NAMES.contains(name));
    return isSyntax || namespace.equals(XMLConstants.XMLNS_ATTRIBUTE_NS_URI) ? -1 : start;
  }

  private static boolean isNameStart(char character) {
    return !Character.isSurrogate(character)
        && WstxInputData.isNameStartChar(character, /* nsAware= */ true, /* xml11= */ false);
  }

  private static boolean isNameCharacter(char character) {
    return !Character.isSurrogate(character)
        && WstxInputData.isNameChar(character, /* nsAware= */ true, /* xml11= */ false);
  }
}

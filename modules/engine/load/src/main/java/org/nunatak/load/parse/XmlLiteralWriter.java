package org.nunatak.load.parse;

import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import javax.xml.XMLConstants;
import org.xml.sax.Attributes;

/** Writes XML content by Exclusive XML Canonicalization with comments, as RDF/XML prescribes. */
final class XmlLiteralWriter {
  private static final Escaper TEXT_ESCAPER = createEscapers().addEscape('>', "&gt;").build();
  private static final Escaper ATTRIBUTE_ESCAPER =
      createEscapers()
          .addEscape('"', "&quot;")
          .addEscape('\t', "&#x9;")
          .addEscape('\n', "&#xA;")
          .build();

  private final StringBuilder text = new StringBuilder();

  /** The namespaces by prefix that each open element has declared, innermost first. */
  private final Deque<Map<String, String>> declarations = new ArrayDeque<>();

  private static Escapers.Builder createEscapers() {
    return Escapers.builder()
        .addEscape('&', "&amp;")
        .addEscape('<', "&lt;")
        .addEscape('\r', "&#xD;");
  }

  int getDepth() {
    return declarations.size();
  }

  String getText() {
    return text.toString();
  }

  void startElement(String namespace, String name, Attributes attributes) {
    Map<String, String> namespaces = new TreeMap<>();
    namespaces.put(getPrefix(name), namespace);
    for (int index = 0; index < attributes.getLength(); index++) {
      if (!attributes.getURI(index).isEmpty()) {
        namespaces.put(getPrefix(attributes.getQName(index)), attributes.getURI(index));
      }
    }
    namespaces.remove(XMLConstants.XML_NS_PREFIX);
    namespaces.entrySet().removeIf(entry -> entry.getValue().equals(findNamespace(entry.getKey())));
    declarations.push(namespaces);
    text.append('<').append(name);
    namespaces.forEach(
        (prefix, iri) -> appendAttribute(prefix.isEmpty() ? "xmlns" : "xmlns:" + prefix, iri));
    IntStream.range(0, attributes.getLength())
        .boxed()
        .sorted(
            Comparator.<Integer, String>comparing(attributes::getURI)
                .thenComparing(attributes::getLocalName))
        .forEach(index -> appendAttribute(attributes.getQName(index), attributes.getValue(index)));
    text.append('>');
  }

  void endElement(String name) {
    declarations.pop();
    text.append("</").append(name).append('>');
  }

  void appendText(CharSequence characters) {
    text.append(TEXT_ESCAPER.escape(characters.toString()));
  }

  void appendComment(String comment) {
    text.append("<!--").append(comment).append("-->");
  }

  void appendInstruction(String target, String data) {
    text.append("<?").append(target).append(data.isEmpty() ? "" : " " + data).append("?>");
  }

  private void appendAttribute(String name, String value) {
    text.append(' ').append(name).append("=\"").append(ATTRIBUTE_ESCAPER.escape(value)).append('"');
  }

  private String findNamespace(String prefix) {
    for (Map<String, String> namespaces : declarations) {
      String namespace = namespaces.get(prefix);
      if (namespace != null) {
        return namespace;
      }
    }
    return "";
  }

  private static String getPrefix(String name) {
    return name.substring(0, Math.max(0, name.indexOf(':')));
  }
}

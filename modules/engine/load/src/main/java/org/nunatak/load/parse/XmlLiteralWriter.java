package org.nunatak.load.parse;

import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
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

  private static final int ESCAPE_CHUNK_LENGTH = 4096;

  private final StatementSink sink;
  private final LongConsumer growthListener;
  private final StringBuilder text = new StringBuilder();

  /** The namespaces by prefix that each open element has declared, innermost first. */
  private final Deque<Map<String, String>> declarations = new ArrayDeque<>();

  XmlLiteralWriter(StatementSink sink, LongConsumer growthListener) {
    this.sink = sink;
    this.growthListener = growthListener;
  }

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
    appendVerbatim("<", name);
    namespaces.forEach(
        (prefix, iri) -> appendAttribute(prefix.isEmpty() ? "xmlns" : "xmlns:" + prefix, iri));
    IntStream.range(0, attributes.getLength())
        .boxed()
        .sorted(
            Comparator.<Integer, String>comparing(attributes::getURI)
                .thenComparing(attributes::getLocalName))
        .forEach(index -> appendAttribute(attributes.getQName(index), attributes.getValue(index)));
    appendVerbatim(">");
  }

  void endElement(String name) {
    declarations.pop();
    appendVerbatim("</", name, ">");
  }

  void appendText(CharSequence characters) {
    appendEscaped(characters, TEXT_ESCAPER);
  }

  void appendComment(String comment) {
    appendVerbatim("<!--", comment, "-->");
  }

  void appendInstruction(String target, String data) {
    appendVerbatim("<?", target, data.isEmpty() ? "" : " ", data, "?>");
  }

  private void appendAttribute(String name, String value) {
    appendVerbatim(" ", name, "=\"");
    appendEscaped(value, ATTRIBUTE_ESCAPER);
    appendVerbatim("\"");
  }

  private void appendEscaped(CharSequence characters, Escaper escaper) {
    for (int start = 0; start < characters.length(); start += ESCAPE_CHUNK_LENGTH) {
      int end = Math.min(characters.length(), start + ESCAPE_CHUNK_LENGTH);
      appendVerbatim(escaper.escape(characters.subSequence(start, end).toString()));
    }
  }

  /** Escapes and repeated namespaces can make {@code text} far longer than the input. */
  private void appendVerbatim(String... parts) {
    for (String part : parts) {
      long length = (long) text.length() + part.length();
      if (length > ParseLimits.MAX_TERM_BYTES) {
        throw sink.createLimitError(
            "the canonical form of an XML literal exceeds the limit of %d bytes"
                .formatted(ParseLimits.MAX_TERM_BYTES));
      }
      growthListener.accept(length);
      text.append(part);
    }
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

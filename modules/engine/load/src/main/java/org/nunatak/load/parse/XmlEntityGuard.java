package org.nunatak.load.parse;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UnsupportedEncodingException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.XMLReader;
import org.xml.sax.ext.DefaultHandler2;

/**
 * Checks the entity declarations of an XML document.
 *
 * <p>The JDK stops after 2,500 entity references, which ontologies that abbreviate namespaces with
 * entities exceed. Documents are parsed without that limit, and this class bounds the expansion of
 * each entity instead.
 */
final class XmlEntityGuard extends DefaultHandler2 {
  /** The root element must start within this many bytes. */
  static final int MAX_PROLOG_BYTES = 1 << 20;

  private static final int MAX_EXPANDED_LENGTH = 4096;
  private static final int MAX_PROLOG_EXPANSION_COUNT = 10_000;

  /** Starts the message of each limit of the JDK's parser. */
  private static final String JDK_LIMIT_PREFIX = "JAXP0001";

  private static final Pattern REFERENCE = Pattern.compile("&([^;&#]+);");

  private final Map<String, String> values = new LinkedHashMap<>();
  private final RdfSource source;
  private boolean hasReachedRoot;

  private XmlEntityGuard(RdfSource source) {
    this.source = source;
  }

  /** Returns a reader that opens no file or URL. A limit of 0 is no limit. */
  static XMLReader createReader(
      DefaultHandler2 handler, int expansionCountLimit, int expandedByteLimit) throws SAXException {
    XMLReader reader;
    try {
      reader = SAXParserFactory.newDefaultNSInstance().newSAXParser().getXMLReader();
    } catch (ParserConfigurationException impossible) {
      throw new IllegalStateException(impossible);
    }
    reader.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
    reader.setFeature("http://xml.org/sax/features/external-general-entities", false);
    reader.setFeature("http://xml.org/sax/features/external-parameter-entities", false);
    reader.setProperty("jdk.xml.entityExpansionLimit", expansionCountLimit);
    reader.setProperty("jdk.xml.totalEntitySizeLimit", expandedByteLimit);
    reader.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    reader.setProperty("jdk.xml.entityReplacementLimit", 0);
    reader.setProperty("jdk.xml.maxElementDepth", 0);
    reader.setProperty("jdk.xml.elementAttributeLimit", 10_000);
    reader.setProperty("http://xml.org/sax/properties/declaration-handler", handler);
    reader.setProperty("http://xml.org/sax/properties/lexical-handler", handler);
    reader.setContentHandler(handler);
    reader.setErrorHandler(handler);
    return reader;
  }

  static StoreException translateError(SAXException error, RdfSource source) {
    long line = error instanceof SAXParseException located ? located.getLineNumber() : 0;
    long column = error instanceof SAXParseException located ? located.getColumnNumber() : 0;
    String message = String.valueOf(error.getMessage());
    return message.startsWith(JDK_LIMIT_PREFIX)
        ? source.createLimitError(line, column, message)
        : source.createSyntaxError(line, column, message);
  }

  /** Returns the largest ratio of an entity's expansion to its reference, at least 1. */
  static int checkProlog(byte[] prefix, RdfSource source) throws IOException {
    XmlEntityGuard guard = new XmlEntityGuard(source);
    guard.readDeclarations(prefix);
    int ratio = 1;
    for (String name : guard.values.keySet()) {
      ratio = Math.max(ratio, guard.addExpandedLength(name, 0) / (name.length() + 2));
    }
    return ratio;
  }

  private void readDeclarations(byte[] prefix) throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(prefix);
    try {
      createReader(this, MAX_PROLOG_EXPANSION_COUNT, MAX_PROLOG_BYTES)
          .parse(new InputSource(input));
    } catch (SAXException error) {
      if (hasReachedRoot) {
        return;
      }
      throw prefix.length == MAX_PROLOG_BYTES && input.available() == 0
          ? source.createLimitError(
              0,
              0,
              "the XML before the root element exceeds the limit of %d bytes"
                  .formatted(MAX_PROLOG_BYTES))
          : translateError(error, source);
    } catch (UnsupportedEncodingException error) {
      throw source.createSyntaxError(
          1, 0, "the encoding '%s' is not supported".formatted(error.getMessage()));
    }
  }

  /** Counts each nested reference as well as its expansion, so that recursion reaches the limit. */
  private int addExpandedLength(String name, int length) {
    String value = values.getOrDefault(name, "");
    int totalLength = length + value.length();
    if (totalLength > MAX_EXPANDED_LENGTH) {
      throw source.createLimitError(
          0,
          0,
          "the entity '%s' expands beyond the limit of %d characters"
              .formatted(name, MAX_EXPANDED_LENGTH));
    }
    for (Matcher reference = REFERENCE.matcher(value); reference.find(); ) {
      totalLength = addExpandedLength(reference.group(1), totalLength);
    }
    return totalLength;
  }

  @Override
  public void internalEntityDecl(String name, String value) {
    values.putIfAbsent(name, value);
  }

  /**
   * With an external subset, the parser drops each reference to an entity that is declared there.
   */
  @Override
  public void startDTD(String name, String publicId, @Nullable String systemId)
      throws SAXException {
    if (systemId != null) {
      throw new SAXException(
          "the external DTD '%s' is not read; put its declarations in the document"
              .formatted(systemId));
    }
  }

  @Override
  public void externalEntityDecl(String name, String publicId, String systemId)
      throws SAXException {
    throw new SAXException(
        "the external entity '%s' is not read; put its text in the document".formatted(name));
  }

  @Override
  public void startElement(String uri, String localName, String name, Attributes attributes)
      throws SAXException {
    hasReachedRoot = true;
    throw new SAXException("the prolog has ended");
  }
}

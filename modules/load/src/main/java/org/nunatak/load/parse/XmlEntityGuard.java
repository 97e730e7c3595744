package org.nunatak.load.parse;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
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
 * entities exceed. Jena's parser takes those limits only from system properties, so this class
 * lifts them there and bounds the expansion of each entity instead.
 */
final class XmlEntityGuard extends DefaultHandler2 {
  /** The root element must start within this many bytes. */
  static final int MAX_PROLOG_BYTES = 1 << 20;

  private static final int MAX_EXPANDED_LENGTH = 4096;
  private static final String EXPANSION_LIMIT = "jdk.xml.entityExpansionLimit";
  private static final String TOTAL_SIZE_LIMIT = "jdk.xml.totalEntitySizeLimit";
  private static final Pattern REFERENCE = Pattern.compile("&([^;&#]+);");

  static {
    for (String limit :
        List.of(
            EXPANSION_LIMIT,
            TOTAL_SIZE_LIMIT,
            "jdk.xml.maxGeneralEntitySizeLimit",
            "jdk.xml.entityReplacementLimit")) {
      System.setProperty(limit, "0");
    }
    System.setProperty("jdk.xml.elementAttributeLimit", "10000");
    System.setProperty("jdk.xml.maxElementDepth", String.valueOf(ParseLimits.MAX_NESTING_DEPTH));
  }

  private final Map<String, String> values = new LinkedHashMap<>();
  private boolean hasReachedRoot;

  private XmlEntityGuard() {}

  /** Returns the largest ratio of an entity's expansion to its reference, at least 1. */
  static int checkProlog(byte[] prefix, RdfSource source) throws IOException {
    XmlEntityGuard guard = new XmlEntityGuard();
    try {
      guard.readDeclarations(prefix);
      int ratio = 1;
      for (String name : guard.values.keySet()) {
        ratio = Math.max(ratio, guard.addExpandedLength(name, 0) / (name.length() + 2));
      }
      return ratio;
    } catch (SAXParseException error) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          source.describeError(
              error.getLineNumber(), error.getColumnNumber(), String.valueOf(error.getMessage())));
    } catch (SAXException | ParserConfigurationException error) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          source.describeError(0, 0, String.valueOf(error.getMessage())));
    }
  }

  private void readDeclarations(byte[] prefix)
      throws IOException, SAXException, ParserConfigurationException {
    // Readers of one factory share their limits, so Jena's factory must not be used here.
    XMLReader reader = SAXParserFactory.newDefaultInstance().newSAXParser().getXMLReader();
    reader.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
    reader.setFeature("http://xml.org/sax/features/external-general-entities", false);
    reader.setFeature("http://xml.org/sax/features/external-parameter-entities", false);
    reader.setProperty(EXPANSION_LIMIT, 10_000);
    reader.setProperty(TOTAL_SIZE_LIMIT, MAX_PROLOG_BYTES);
    reader.setProperty("http://xml.org/sax/properties/declaration-handler", this);
    reader.setContentHandler(this);
    reader.setErrorHandler(this);
    try {
      reader.parse(new InputSource(new ByteArrayInputStream(prefix)));
    } catch (SAXException error) {
      if (!hasReachedRoot) {
        throw error;
      }
    }
  }

  /** Counts each nested reference as well as its expansion, so that recursion reaches the limit. */
  private int addExpandedLength(String name, int length) throws SAXException {
    String value = values.getOrDefault(name, "");
    int totalLength = length + value.length();
    if (totalLength > MAX_EXPANDED_LENGTH) {
      throw new SAXException(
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

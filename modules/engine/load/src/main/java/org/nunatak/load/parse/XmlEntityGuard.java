package org.nunatak.load.parse;

import com.ctc.wstx.api.ReaderConfig;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.ByteArrayInputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.Location;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.events.EntityDeclaration;
import org.nunatak.runtime.StoreException;

/**
 * Configures the XML parser, Woodstox, and checks the entity declarations of a document.
 *
 * <p>Ontologies that abbreviate namespaces with entities exceed any limit on the number of entity
 * references. Documents are parsed without one, and this class bounds the expansion of each entity
 * instead.
 */
final class XmlEntityGuard {
  /** The root element must start within this many bytes. */
  static final int MAX_PROLOG_BYTES = 1 << 20;

  private static final int MAX_EXPANDED_LENGTH = 4096;
  private static final int MAX_PROLOG_EXPANSION_COUNT = 10_000;
  private static final int MAX_ATTRIBUTE_COUNT = 10_000;

  private static final Pattern LIMIT_MESSAGE =
      Pattern.compile("Maximum .* limit \\(\\d+\\) exceeded");
  private static final Pattern LOCATION_SUFFIX = Pattern.compile("(?s)\\R at \\[row,col.*");
  private static final Pattern REFERENCE = Pattern.compile("&([^;&#]+);");

  private final Map<String, String> values = new LinkedHashMap<>();
  private final RdfSource source;
  private int expansionRatio = 1;

  private XmlEntityGuard(RdfSource source) {
    this.source = source;
  }

  /** Returns a factory whose readers open no file or URL, and retain only recent names. */
  static WstxInputFactory createFactory() {
    WstxInputFactory factory =
        new WstxInputFactory() {
          @Override
          public ReaderConfig createPrivateConfig() {
            return getConfig().createNonShared(new BoundedSymbolTable());
          }
        };
    ReaderConfig config = factory.getConfig();
    config.doSupportExternalEntities(false);
    config.setDtdResolver((_, systemId, _, _) -> {
      throw new XMLStreamException(
          "the external DTD '%s' is not read; put its declarations in the document"
              .formatted(systemId));
    });
    config.doParseLazily(false);
    config.doInternNsURIs(false);
    config.setMaxAttributesPerElement(MAX_ATTRIBUTE_COUNT);
    // GuardedInput limits the size of a statement.
    config.setMaxAttributeSize(Integer.MAX_VALUE);
    config.setMaxEntityCount(Long.MAX_VALUE);
    return factory;
  }

  /** Reports {@code error} at its own position or, if it has none, at the given one. */
  static StoreException translateError(Throwable error, long line, long column, RdfSource source) {
    Location location = error instanceof XMLStreamException located ? located.getLocation() : null;
    long errorLine = location == null ? line : location.getLineNumber();
    long errorColumn = location == null ? column : location.getColumnNumber();
    String message = LOCATION_SUFFIX.matcher(String.valueOf(error.getMessage())).replaceFirst("");
    return LIMIT_MESSAGE.matcher(message).matches()
        ? source.createLimitError(errorLine, errorColumn, message)
        : source.createSyntaxError(errorLine, errorColumn, message);
  }

  /** Returns the largest ratio of an entity's expansion to its reference, at least 1. */
  static int checkProlog(byte[] prefix, RdfSource source) {
    XmlEntityGuard guard = new XmlEntityGuard(source);
    guard.readProlog(prefix);
    return guard.expansionRatio;
  }

  private void readProlog(byte[] prefix) {
    WstxInputFactory factory = createFactory();
    factory.getConfig().setMaxEntityCount(MAX_PROLOG_EXPANSION_COUNT);
    // The prolog itself, and as much again from its entities.
    factory.getConfig().setMaxCharacters(2L * MAX_PROLOG_BYTES);
    ByteArrayInputStream input = new ByteArrayInputStream(prefix);
    try {
      XMLStreamReader reader = factory.createXMLStreamReader(input, XmlTranscoder.ENCODING);
      while (reader.next() != XMLStreamConstants.START_ELEMENT) {
        if (reader.getEventType() == XMLStreamConstants.DTD
            && reader.getProperty("javax.xml.stream.entities") instanceof List<?> entities) {
          checkEntities(entities.stream().map(EntityDeclaration.class::cast).toList());
        }
      }
    } catch (XMLStreamException error) {
      throw prefix.length == MAX_PROLOG_BYTES && input.available() == 0
          ? source.createLimitError(
              0,
              0,
              "the XML before the root element exceeds the limit of %d bytes"
                  .formatted(MAX_PROLOG_BYTES))
          : translateError(error, 0, 0, source);
    }
  }

  private void checkEntities(List<EntityDeclaration> entities) {
    for (EntityDeclaration entity : entities) {
      if (entity.getSystemId() == null) {
        values.put(entity.getName(), entity.getReplacementText());
      } else if (entity.getNotationName() == null) {
        throw source.createSyntaxError(
            entity.getLocation().getLineNumber(),
            entity.getLocation().getColumnNumber(),
            "the external entity '%s' is not read; put its text in the document"
                .formatted(entity.getName()));
      }
    }
    for (String name : values.keySet()) {
      expansionRatio = Math.max(expansionRatio, addExpandedLength(name, 0) / (name.length() + 2));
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
}

package org.nunatak.load.parse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;

/** The attributes of one RDF/XML element, divided into syntax and properties. */
final class RdfXmlAttributes {
  /** A property attribute. Many can share a long {@code namespace}, so the IRI is not kept. */
  record Property(String namespace, String name, String value) {
    String iri() {
      return namespace + name;
    }
  }

  static final Set<String> SYNTAX_NAMES =
      Set.of("ID", "about", "parseType", "resource", "nodeID", "datatype");

  /** Names in the RDF namespace that are neither classes nor properties. */
  static final Set<String> RESERVED_NAMES =
      Set.of("RDF", "Description", "li", "bagID", "aboutEach", "aboutEachPrefix");

  /** Section 6.1.4 of the specification reads these as names in the RDF namespace. */
  private static final Set<String> UNQUALIFIED_NAMES =
      Set.of("ID", "about", "resource", "parseType", "type");

  private static final String ITS_NAMESPACE = "http://www.w3.org/2005/11/its";

  private final Map<String, String> syntaxValues = new HashMap<>();
  private final List<Property> properties = new ArrayList<>();

  RdfXmlAttributes(Attributes attributes, StatementSink sink) {
    for (int index = 0; index < attributes.getLength(); index++) {
      String qualifiedName = attributes.getQName(index);
      if (qualifiedName.regionMatches(/* ignoreCase= */ true, 0, "xml", 0, 3)) {
        continue;
      }
      String namespace = attributes.getURI(index);
      String name = attributes.getLocalName(index);
      if (namespace.isEmpty() && !UNQUALIFIED_NAMES.contains(name)) {
        throw sink.createError("the attribute '%s' has no namespace".formatted(name));
      }
      addAttribute(
          namespace.isEmpty() ? RDF.uri : namespace, name, attributes.getValue(index), sink);
    }
  }

  private void addAttribute(String namespace, String name, String value, StatementSink sink) {
    boolean isRdf = namespace.equals(RDF.uri);
    boolean isIts = namespace.equals(ITS_NAMESPACE);
    if (isRdf && SYNTAX_NAMES.contains(name)) {
      if (syntaxValues.put(name, value) != null) {
        throw sink.createError("the attribute rdf:%s occurs twice".formatted(name));
      }
    } else if (isRdf && RESERVED_NAMES.contains(name)) {
      throw sink.createError("rdf:%s is not allowed as an attribute".formatted(name));
    } else if (isRdf && name.startsWith("annotation")) {
      throw sink.createError(StatementSink.TRIPLE_TERM_ERROR);
    } else if (isIts && name.equals("dir")) {
      throw sink.createError(StatementSink.DIRECTION_ERROR);
    } else if (!((isRdf || isIts) && name.equals("version"))) {
      properties.add(new Property(namespace, name, value));
    }
  }

  /** Returns the value of the syntax attribute {@code rdf:name} and marks it as used. */
  @Nullable String takeValue(String name) {
    return syntaxValues.remove(name);
  }

  boolean hasProperties() {
    return !properties.isEmpty();
  }

  /** Returns the property attributes and marks them as used. */
  List<Property> takeProperties() {
    List<Property> taken = List.copyOf(properties);
    properties.clear();
    return taken;
  }

  /** Returns the name of an attribute that was not taken, or null if there is none. */
  @Nullable String findUnusedName() {
    if (!syntaxValues.isEmpty()) {
      return "rdf:" + syntaxValues.keySet().iterator().next();
    }
    return properties.isEmpty() ? null : "<" + properties.getFirst().iri() + ">";
  }
}

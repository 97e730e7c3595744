package org.nunatak.load.parse;

import static java.util.Objects.requireNonNull;

import com.ctc.wstx.sax.WstxSAXParser;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.CharBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.LongConsumer;
import javax.xml.XMLConstants;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermNodes;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.XMLReader;
import org.xml.sax.ext.DefaultHandler2;

/**
 * The grammar of RDF 1.1 XML Syntax, section 7, on the events of Woodstox's SAX parser. An
 * attribute or text that no production uses is an error. See journal/strict-parsing.md for why this
 * is not Jena's parser.
 */
final class RdfXmlParser extends DefaultHandler2 {
  /** The productions for the content of an open element. */
  private interface Content {
    /** Takes the attributes that it uses, and returns the content of the child. */
    @Nullable Content startChild(Element child);

    /** Returns whether text is part of this content. */
    default boolean appendText(CharSequence text) {
      return false;
    }

    default void endContent() {}
  }

  private record Element(
      String namespace, String localName, RdfXmlAttributes attributes, Scope scope) {
    boolean isRdfName(String name) {
      return localName.equals(name) && namespace.equals(RDF.uri);
    }
  }

  private record Scope(@Nullable String baseIri, String languageTag) {}

  /** {@code nameLength} is the length of the names that an element and its ancestors retain. */
  private record Frame(Scope scope, Content content, long nameLength) {}

  /** A statement without its object; {@code reifier} is the IRI of an {@code rdf:ID}. */
  private record Property(Node subject, Node predicate, @Nullable Node reifier) {}

  private final StatementSink sink;
  private final LongConsumer growthListener;
  private final Deque<Frame> frames = new ArrayDeque<>();
  private @Nullable Locator locator;

  /** The length of the namespace declarations of the next element. */
  private long declarationLength;

  /** Takes all events within an element with {@code rdf:parseType="Literal"}. */
  private @Nullable XmlLiteralWriter xmlLiteral;

  private RdfXmlParser(RdfSource source, StatementSink sink, LongConsumer growthListener) {
    this.sink = sink;
    this.growthListener = growthListener;
    frames.push(new Frame(new Scope(source.baseIri(), ""), this::startRoot, 0));
  }

  /**
   * The document must come from {@link XmlTranscoder} and pass {@link XmlEntityGuard#checkProlog}.
   */
  static void parseDocument(
      InputStream input, RdfSource source, StatementSink sink, LongConsumer growthListener)
      throws IOException {
    RdfXmlParser handler = new RdfXmlParser(source, sink, growthListener);
    XMLReader reader = new WstxSAXParser(XmlEntityGuard.createFactory(), /* nsPrefixes= */ false);
    reader.setContentHandler(handler);
    try {
      reader.setProperty("http://xml.org/sax/properties/lexical-handler", handler);
      InputSource document = new InputSource(input);
      document.setEncoding(XmlTranscoder.ENCODING);
      reader.parse(document);
    } catch (SAXParseException error) {
      // Woodstox also wraps the exceptions of the handler.
      Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
      Throwables.throwIfUnchecked(cause);
      throw XmlEntityGuard.translateError(
          cause, error.getLineNumber(), error.getColumnNumber(), source);
    } catch (SAXException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @Override
  public void setDocumentLocator(Locator newLocator) {
    locator = newLocator;
  }

  private void updatePosition() {
    sink.setPosition(requireNonNull(locator).getLineNumber(), locator.getColumnNumber());
  }

  @Override
  public void startPrefixMapping(@Nullable String prefix, @Nullable String namespace) {
    if (xmlLiteral == null) {
      declarationLength +=
          Strings.nullToEmpty(prefix).length() + Strings.nullToEmpty(namespace).length();
    }
  }

  @Override
  public void startElement(String namespace, String localName, String name, Attributes values) {
    updatePosition();
    if (frames.size() + (xmlLiteral == null ? 0 : xmlLiteral.getDepth())
        > ParseLimits.MAX_NESTING_DEPTH) {
      throw sink.createLimitError(ParseLimits.describeDeepNesting());
    }
    if (xmlLiteral != null) {
      xmlLiteral.startElement(namespace, name, values);
      return;
    }
    if (namespace.isEmpty()) {
      throw sink.createError("the element <%s> has no namespace".formatted(name));
    }
    Frame parent = frames.element();
    long nameLength =
        parent.nameLength
            + declarationLength
            + namespace.length()
            + name.length()
            + sumRetainedLengths(values);
    declarationLength = 0;
    if (nameLength > ParseLimits.MAX_STATEMENT_BYTES) {
      throw sink.createLimitError(ParseLimits.describeLongNestedNames());
    }
    growthListener.accept(nameLength);
    Scope scope = createScope(parent.scope, values);
    RdfXmlAttributes attributes = new RdfXmlAttributes(values, sink);
    Content content =
        parent.content.startChild(new Element(namespace, localName, attributes, scope));
    if (content == null) {
      throw sink.createError("the element <%s> is not allowed here".formatted(name));
    }
    String unusedName = attributes.findUnusedName();
    if (unusedName != null) {
      throw sink.createError(
          "the attribute %s is not allowed on this <%s>".formatted(unusedName, name));
    }
    frames.push(new Frame(scope, content, nameLength));
  }

  /** Omits property attributes, whose values are released after the start tag. */
  private static long sumRetainedLengths(Attributes values) {
    long length = 0;
    for (int index = 0; index < values.getLength(); index++) {
      if (values.getURI(index).equals(XMLConstants.XML_NS_URI)
          || RdfXmlAttributes.SYNTAX_NAMES.contains(values.getLocalName(index))) {
        length += values.getValue(index).length();
      }
    }
    return length;
  }

  private Scope createScope(Scope parent, Attributes values) {
    String base = values.getValue(XMLConstants.XML_NS_URI, "base");
    return new Scope(
        base == null ? parent.baseIri : sink.resolveIri(parent.baseIri, base),
        Objects.requireNonNullElse(
            values.getValue(XMLConstants.XML_NS_URI, "lang"), parent.languageTag));
  }

  @Override
  public void endElement(String namespace, String localName, String name) {
    updatePosition();
    if (xmlLiteral != null && xmlLiteral.getDepth() > 0) {
      xmlLiteral.endElement(name);
    } else {
      xmlLiteral = null;
      frames.pop().content.endContent();
    }
  }

  @Override
  public void characters(char[] characters, int start, int length) {
    CharSequence text = CharBuffer.wrap(characters, start, length);
    if (xmlLiteral != null) {
      xmlLiteral.appendText(text);
    } else if (!frames.element().content.appendText(text) && !isWhitespace(text)) {
      updatePosition();
      throw sink.createError("the text '%s' is not allowed here".formatted(text.toString().trim()));
    }
  }

  @Override
  public void ignorableWhitespace(char[] characters, int start, int length) {
    characters(characters, start, length);
  }

  @Override
  public void comment(char[] characters, int start, int length) {
    if (xmlLiteral != null) {
      xmlLiteral.appendComment(new String(characters, start, length));
    }
  }

  @Override
  public void processingInstruction(String target, String data) {
    if (xmlLiteral != null) {
      xmlLiteral.appendInstruction(target, data);
    }
  }

  @Override
  public void skippedEntity(String name) {
    updatePosition();
    throw sink.createError("the entity '%s' is not declared".formatted(name));
  }

  private static boolean isWhitespace(CharSequence text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > ' ') {
        return false;
      }
    }
    return true;
  }

  private Content startRoot(Element root) {
    return root.isRdfName("RDF") ? this::startNode : startNode(root);
  }

  private Node createNameIri(Element element, String role) {
    if (element.namespace.equals(RDF.uri)
        && (RdfXmlAttributes.SYNTAX_NAMES.contains(element.localName)
            || RdfXmlAttributes.RESERVED_NAMES.contains(element.localName))) {
      throw sink.createError("rdf:%s is not allowed as a %s".formatted(element.localName, role));
    }
    return sink.createIri(element.scope.baseIri, element.namespace + element.localName);
  }

  private @Nullable Node takeIdIri(Element element) {
    String id = element.attributes.takeValue("ID");
    return id == null ? null : sink.createIri(element.scope.baseIri, "#" + id);
  }

  /** Returns the resource that {@code iriAttribute} or {@code rdf:nodeID} names, if any. */
  private @Nullable Node takeResource(Element element, String iriAttribute) {
    String iri = element.attributes.takeValue(iriAttribute);
    if (iri != null) {
      return sink.createIri(element.scope.baseIri, iri);
    }
    String nodeId = element.attributes.takeValue("nodeID");
    return nodeId == null ? null : sink.createBlankNode(nodeId);
  }

  private PropertyList startNode(Element element) {
    Node subject = takeResource(element, "about");
    subject = subject != null ? subject : takeIdIri(element);
    subject = subject != null ? subject : sink.createAnonymousNode();
    if (!element.isRdfName("Description")) {
      sink.addQuad(subject, RDF.Nodes.type, createNameIri(element, "node element"), null);
    }
    addPropertyAttributes(subject, element);
    return new PropertyList(subject);
  }

  private void addPropertyAttributes(Node subject, Element element) {
    for (RdfXmlAttributes.Property attribute : element.attributes.takeProperties()) {
      Node predicate = sink.createIri(element.scope.baseIri, attribute.iri());
      Node object =
          predicate.equals(RDF.Nodes.type)
              ? sink.createIri(element.scope.baseIri, attribute.value())
              : sink.createString(attribute.value(), element.scope.languageTag);
      sink.addQuad(subject, predicate, object, null);
    }
  }

  private void addStatement(Property property, Node object) {
    sink.addQuad(property.subject, property.predicate, object, null);
    if (property.reifier != null) {
      sink.addQuad(property.reifier, RDF.Nodes.type, RDF.Nodes.Statement, null);
      sink.addQuad(property.reifier, RDF.Nodes.subject, property.subject, null);
      sink.addQuad(property.reifier, RDF.Nodes.predicate, property.predicate, null);
      sink.addQuad(property.reifier, RDF.Nodes.object, object, null);
    }
  }

  private Content startProperty(Property property, Element element) {
    String parseType = element.attributes.takeValue("parseType");
    if (parseType != null) {
      return startParseType(property, parseType);
    }
    Node object = takeResource(element, "resource");
    if (object == null && !element.attributes.hasProperties()) {
      return new PropertyValue(property, element.scope, element.attributes.takeValue("datatype"));
    }
    object = object != null ? object : sink.createAnonymousNode();
    addStatement(property, object);
    addPropertyAttributes(object, element);
    return _ -> null;
  }

  private Content startParseType(Property property, String parseType) {
    return switch (parseType) {
      case "Resource" -> {
        Node object = sink.createAnonymousNode();
        addStatement(property, object);
        yield new PropertyList(object);
      }
      case "Collection" -> new NodeCollection(property);
      case "Literal", "literal", "Statements" -> {
        XmlLiteralWriter writer = new XmlLiteralWriter(sink, growthListener);
        xmlLiteral = writer;
        yield new XmlLiteral(property, writer);
      }
      case "Triple" -> throw sink.createError(StatementSink.TRIPLE_TERM_ERROR);
      default ->
          throw sink.createError(
              "rdf:parseType is '%s', expected Resource, Collection or Literal"
                  .formatted(parseType));
    };
  }

  private final class PropertyList implements Content {
    private final Node subject;
    private long memberCount;

    PropertyList(Node subject) {
      this.subject = subject;
    }

    @Override
    public Content startChild(Element child) {
      Node predicate =
          child.isRdfName("li")
              ? sink.createIri(null, RDF.uri + "_" + ++memberCount)
              : createNameIri(child, "property element");
      return startProperty(new Property(subject, predicate, takeIdIri(child)), child);
    }
  }

  /** Text, or one node element. */
  private final class PropertyValue implements Content {
    private final Property property;
    private final Scope scope;
    private final @Nullable String datatype;
    private final StringBuilder lexicalForm = new StringBuilder();
    private boolean hasNode;

    PropertyValue(Property property, Scope scope, @Nullable String datatype) {
      this.property = property;
      this.scope = scope;
      this.datatype = datatype;
    }

    @Override
    public @Nullable Content startChild(Element child) {
      if (hasNode || datatype != null || !isWhitespace(lexicalForm)) {
        return null;
      }
      hasNode = true;
      releaseBuffer();
      PropertyList node = startNode(child);
      addStatement(property, node.subject);
      return node;
    }

    @Override
    public boolean appendText(CharSequence text) {
      if (!hasNode) {
        lexicalForm.append(text);
      }
      return !hasNode;
    }

    @Override
    public void endContent() {
      if (!hasNode) {
        String text = lexicalForm.toString();
        // The buffer of a long literal would otherwise stay on the heap while that is interned.
        releaseBuffer();
        addStatement(
            property,
            datatype == null
                ? sink.createString(text, scope.languageTag)
                : TermNodes.createTypedLiteral(text, sink.resolveIri(scope.baseIri, datatype)));
      }
    }

    private void releaseBuffer() {
      lexicalForm.setLength(0);
      lexicalForm.trimToSize();
    }
  }

  private final class NodeCollection implements Content {
    /** The statement whose object is the rest of the list. */
    private Property link;

    NodeCollection(Property property) {
      link = property;
    }

    @Override
    public Content startChild(Element child) {
      Node cell = sink.createAnonymousNode();
      addStatement(link, cell);
      link = new Property(cell, RDF.Nodes.rest, null);
      PropertyList node = startNode(child);
      sink.addQuad(cell, RDF.Nodes.first, node.subject, null);
      return node;
    }

    @Override
    public void endContent() {
      addStatement(link, RDF.Nodes.nil);
    }
  }

  private final class XmlLiteral implements Content {
    private final Property property;
    private final XmlLiteralWriter writer;

    XmlLiteral(Property property, XmlLiteralWriter writer) {
      this.property = property;
      this.writer = writer;
    }

    @Override
    public @Nullable Content startChild(Element child) {
      return null;
    }

    @Override
    public void endContent() {
      addStatement(
          property, TermNodes.createTypedLiteral(writer.getText(), RDF.uri + "XMLLiteral"));
    }
  }
}

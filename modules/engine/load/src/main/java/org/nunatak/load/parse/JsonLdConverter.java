package org.nunatak.load.parse;

import static org.nunatak.load.parse.JsonLdEscapes.restoreText;

import jakarta.json.JsonArray;
import jakarta.json.JsonNumber;
import jakarta.json.JsonObject;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.XSD;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.IriSyntax;
import org.nunatak.term.TermNodes;

/**
 * Lists the statements of one expanded JSON-LD document, as "Deserialize JSON-LD to RDF" does, but
 * in linear time, without a node map. What that algorithm skips is an error here.
 *
 * @param documentIndex keeps the blank nodes of the documents in one file apart
 * @param baseIri resolves the references that expansion leaves relative, those with a colon; null
 *     if the document may have changed its base
 */
record JsonLdConverter(StatementSink sink, int documentIndex, @Nullable String baseIri) {
  private static final BigDecimal MIN_DOUBLE_MAGNITUDE = new BigDecimal("1e21");
  private static final String XSD_DOUBLE = XSD.NS + "double";
  private static final String XSD_FLOAT = XSD.NS + "float";

  void addDocument(JsonValue expanded) {
    boolean isGraphWrapper =
        expanded instanceof JsonObject object && object.size() == 1 && object.containsKey("@graph");
    addNodes(isGraphWrapper ? expanded.asJsonObject().get("@graph") : expanded, null);
  }

  static List<JsonValue> listItems(@Nullable JsonValue value) {
    if (value == null || value.getValueType() == JsonValue.ValueType.NULL) {
      return List.of();
    }
    return value instanceof JsonArray array ? array : List.of(value);
  }

  private void addNodes(@Nullable JsonValue nodes, @Nullable Node graph) {
    for (JsonValue node : listItems(nodes)) {
      JsonObject object = node.asJsonObject();
      // A graph container makes a graph of any value.
      JsonValue value = object.getOrDefault("@value", object.get("@list"));
      if (value != null) {
        throw sink.createError(JsonLdDropCheck.describeDroppedValue(value));
      }
      addObject(object, graph);
    }
  }

  /** Adds the statements within a value, list or node object, and returns its term. */
  private Node addObject(JsonObject object, @Nullable Node graph) {
    if (object.containsKey("@value")) {
      return createLiteral(object);
    }
    if (object.containsKey("@list")) {
      Node rest = RDF.Nodes.nil;
      for (JsonValue item : listItems(object.get("@list")).reversed()) {
        Node cell = sink.createAnonymousNode();
        sink.addQuad(cell, RDF.Nodes.first, addObject(item.asJsonObject(), graph), graph);
        sink.addQuad(cell, RDF.Nodes.rest, rest, graph);
        rest = cell;
      }
      return rest;
    }
    JsonValue id = object.get("@id");
    Node subject = id == null ? sink.createAnonymousNode() : createResource(id);
    object.forEach((key, value) -> addEntry(subject, key, value, graph));
    return subject;
  }

  private void addEntry(Node subject, String key, JsonValue value, @Nullable Node graph) {
    switch (key) {
      case "@id", "@index" -> {}
      case "@type" ->
          // Titanium nests the array of a second key that expands to @type.
          listItems(value).stream()
              .flatMap(item -> listItems(item).stream())
              .forEach(type -> sink.addQuad(subject, RDF.Nodes.type, createResource(type), graph));
      case "@graph" -> addNodes(value, subject);
      case "@included" -> addNodes(value, graph);
      case "@reverse" ->
          value.asJsonObject().forEach((name, nodes) -> addReverse(subject, name, nodes, graph));
      default -> {
        Node predicate = createPredicate(key);
        for (JsonValue item : listItems(value)) {
          sink.addQuad(subject, predicate, addObject(item.asJsonObject(), graph), graph);
        }
      }
    }
  }

  private void addReverse(Node object, String key, JsonValue subjects, @Nullable Node graph) {
    Node predicate = createPredicate(key);
    for (JsonValue subject : listItems(subjects)) {
      sink.addQuad(addObject(subject.asJsonObject(), graph), predicate, object, graph);
    }
  }

  private Node createPredicate(String key) {
    String iri = restoreIri(key);
    if (!IriSyntax.hasScheme(iri)) {
      throw sink.createError("the key \"%s\" of a node is not an absolute IRI".formatted(iri));
    }
    return sink.createIri(null, iri);
  }

  private Node createResource(JsonValue identifier) {
    if (!(identifier instanceof JsonString string)) {
      throw sink.createError("an @id or @type is mapped to null or has the form of a keyword");
    }
    String text = restoreIri(string.getString());
    return text.startsWith("_:")
        ? sink.createBlankNode(documentIndex + text)
        : sink.createIri(baseIri, text);
  }

  private String restoreIri(String escapedIri) {
    if (JsonLdEscapes.hasHiddenDotSegment(escapedIri)) {
      throw sink.createLimitError(
          "an IRI with dot segments exceeds the limit of %d slashes"
              .formatted(JsonLdEscapes.MAX_VISIBLE_SLASH_COUNT));
    }
    return restoreText(escapedIri);
  }

  private Node createLiteral(JsonObject object) {
    if (object.containsKey("@direction")) {
      throw sink.createError(StatementSink.DIRECTION_ERROR);
    }
    if (object.get("@type") instanceof JsonArray) {
      throw sink.createError("the @type of a value is an array, expected one IRI");
    }
    JsonValue value = object.getOrDefault("@value", JsonValue.NULL);
    String type = object.containsKey("@type") ? restoreIri(object.getString("@type")) : null;
    if ("@json".equals(type)) {
      return TermNodes.createTypedLiteral(
          CanonicalJson.formatValue(JsonLdEscapes.restoreValue(value)), RDF.uri + "JSON");
    }
    String datatype = type == null ? null : sink.resolveIri(null, type);
    if (value instanceof JsonNumber number) {
      return createNumber(number.bigDecimalValue().stripTrailingZeros(), datatype);
    }
    if (!(value instanceof JsonString string)) {
      return TermNodes.createTypedLiteral(
          value.toString(), Objects.requireNonNullElse(datatype, XSD.NS + "boolean"));
    }
    String text = restoreText(string.getString());
    return datatype == null
        ? sink.createString(text, restoreText(object.getString("@language", "")))
        : TermNodes.createTypedLiteral(text, datatype);
  }

  private static Node createNumber(BigDecimal number, @Nullable String datatype) {
    if (number.scale() <= 0
        && number.abs().compareTo(MIN_DOUBLE_MAGNITUDE) < 0
        && !XSD_DOUBLE.equals(datatype)
        && !XSD_FLOAT.equals(datatype)) {
      return TermNodes.createTypedLiteral(
          number.toBigInteger().toString(),
          Objects.requireNonNullElse(datatype, XSD.NS + "integer"));
    }
    return TermNodes.createTypedLiteral(
        formatDouble(number), Objects.requireNonNullElse(datatype, XSD_DOUBLE));
  }

  /** Returns the canonical form of the nearest double, or all digits outside its range. */
  private static String formatDouble(BigDecimal number) {
    BigDecimal value = CanonicalJson.roundToDouble(number);
    String digits = value.unscaledValue().abs().toString();
    return "%s%c.%sE%d"
        .formatted(
            value.signum() < 0 ? "-" : "",
            digits.charAt(0),
            digits.length() == 1 ? "0" : digits.substring(1),
            digits.length() - 1L - value.scale());
  }
}

package org.nunatak.load.parse;

import com.apicatalog.jsonld.json.JsonProvider;
import com.apicatalog.jsonld.lang.Keywords;
import com.google.common.base.Ascii;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Refuses what JSON-LD expansion drops without a trace: a value or list that belongs to no
 * property, and a type that has the form of a keyword.
 *
 * <p>The search does not follow the scopes of contexts. It knows an alias of a keyword only if all
 * definitions of that term agree, and may take a property for an alias. It therefore replaces each
 * suspect with a marker, and refuses the document only if expansion drops one of those.
 */
final class JsonLdDropCheck {
  private static final int MAX_QUOTED_LENGTH = 100;
  private static final String PROPERTY = "";

  /** Unpredictable, so that no document contains it. It has only letters, as a keyword does. */
  private static final String MARKER_PREFIX = encodeAsLetters(UUID.randomUUID().toString());

  private static final Pattern MARKER = Pattern.compile(MARKER_PREFIX + "[A-J]+");

  private final StatementSink sink;

  /** The error for each suspect of the current document, by its marker. */
  private final Map<String, Supplier<String>> errorsByMarker = new LinkedHashMap<>();

  private final Map<String, String> keywordsByTerm = new HashMap<>();

  /** The terms whose values are JSON literals in some context. */
  private final Set<String> jsonTerms = new HashSet<>();

  JsonLdDropCheck(StatementSink sink) {
    this.sink = sink;
  }

  /** Takes the term definitions of all contexts within {@code value}. */
  void addContexts(JsonValue value) {
    if (value instanceof JsonArray array) {
      array.forEach(this::addContexts);
    } else if (value instanceof JsonObject object) {
      for (JsonValue context : JsonLdConverter.listItems(object.get(Keywords.CONTEXT))) {
        if (context instanceof JsonObject definitions) {
          definitions.forEach(this::addDefinition);
        }
      }
      object.values().forEach(this::addContexts);
    }
  }

  private void addDefinition(String term, JsonValue definition) {
    JsonValue target = definition;
    if (definition instanceof JsonObject object) {
      target = object.get(Keywords.ID);
      if (object.getString(Keywords.TYPE, "").equals(Keywords.JSON)) {
        jsonTerms.add(term);
      }
    }
    String keyword =
        target instanceof JsonString string && Keywords.contains(string.getString())
            ? string.getString()
            : PROPERTY;
    keywordsByTerm.merge(term, keyword, (first, second) -> first.equals(second) ? first : PROPERTY);
  }

  /** {@code expander} is called only if {@code document} has a suspect. */
  void checkDocument(JsonValue document, UnaryOperator<JsonValue> expander) {
    addContexts(document);
    JsonValue marked = markSuspects(document, /* hasProperty= */ false);
    if (errorsByMarker.isEmpty()) {
      return;
    }
    removeKeptMarkers(expander.apply(marked));
    if (!errorsByMarker.isEmpty()) {
      throw sink.createError(errorsByMarker.values().iterator().next().get());
    }
  }

  private void removeKeptMarkers(JsonValue expanded) {
    if (expanded instanceof JsonArray array) {
      array.forEach(this::removeKeptMarkers);
    } else if (expanded instanceof JsonObject object) {
      object.values().forEach(this::removeKeptMarkers);
    } else if (expanded instanceof JsonString string) {
      MARKER
          .matcher(string.getString())
          .results()
          .forEach(match -> errorsByMarker.remove(match.group()));
    }
  }

  /** Returns {@code value}, or a copy with markers if it has suspects. */
  private JsonValue markSuspects(JsonValue value, boolean hasProperty) {
    if (value instanceof JsonArray array) {
      return markItems(array, item -> markSuspects(item, hasProperty));
    }
    if (!(value instanceof JsonObject object)) {
      return hasProperty ? value : markUnlessNull(value);
    }
    JsonObjectBuilder copy = null;
    for (Map.Entry<String, JsonValue> entry : object.entrySet()) {
      int markerCount = errorsByMarker.size();
      JsonValue marked = markEntry(entry.getKey(), entry.getValue(), hasProperty);
      if (errorsByMarker.size() > markerCount) {
        copy = copy != null ? copy : JsonProvider.instance().createObjectBuilder(object);
        copy.add(entry.getKey(), marked);
      }
    }
    return copy != null ? copy.build() : object;
  }

  private JsonValue markItems(JsonArray array, UnaryOperator<JsonValue> marker) {
    int markerCount = errorsByMarker.size();
    List<JsonValue> items = array.stream().map(marker).toList();
    return errorsByMarker.size() > markerCount
        ? JsonProvider.instance().createArrayBuilder(items).build()
        : array;
  }

  private JsonValue markEntry(String key, JsonValue value, boolean hasProperty) {
    return switch (Keywords.contains(key) ? key : keywordsByTerm.getOrDefault(key, PROPERTY)) {
      case Keywords.CONTEXT -> value;
      case Keywords.VALUE -> hasProperty ? value : markUnlessNull(value);
      case Keywords.LIST -> hasProperty ? markSuspects(value, true) : markUnlessNull(value);
      case Keywords.GRAPH, Keywords.INCLUDED -> markSuspects(value, /* hasProperty= */ false);
      case Keywords.SET -> markSuspects(value, hasProperty);
      case Keywords.TYPE ->
          value instanceof JsonArray types ? markItems(types, this::markType) : markType(value);
      default -> jsonTerms.contains(key) ? value : markSuspects(value, /* hasProperty= */ true);
    };
  }

  private JsonValue markType(JsonValue type) {
    return type instanceof JsonString string
            && Keywords.matchForm(string.getString())
            && !Keywords.contains(string.getString())
        ? createMarker("@", () -> "the @type %s has the form of a keyword".formatted(type))
        : type;
  }

  private JsonValue markUnlessNull(JsonValue value) {
    return value.getValueType() == JsonValue.ValueType.NULL
        ? value
        : createMarker(
            "",
            () ->
                "the value %s belongs to no property, so it would be dropped"
                    .formatted(
                        Ascii.truncate(
                            JsonLdEscapes.restoreValue(value).toString(),
                            MAX_QUOTED_LENGTH,
                            "...")));
  }

  private JsonValue createMarker(String prefix, Supplier<String> error) {
    String marker = MARKER_PREFIX + encodeAsLetters(Integer.toString(errorsByMarker.size()));
    errorsByMarker.put(marker, error);
    return JsonProvider.instance().createValue(prefix + marker);
  }

  /** Replaces the digits of {@code text} with A to J, and removes its hyphens. */
  private static String encodeAsLetters(String text) {
    StringBuilder letters = new StringBuilder();
    for (char character : text.replace("-", "").toCharArray()) {
      letters.append(Character.isDigit(character) ? (char) (character - '0' + 'A') : character);
    }
    return letters.toString();
  }
}

package org.nunatak.load.parse;

import com.apicatalog.jsonld.lang.Keywords;
import com.google.common.base.Ascii;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Refuses what JSON-LD expansion drops without a trace: a value or list that belongs to no
 * property, and a type that has the form of a keyword. It does not follow the scopes of contexts,
 * so it knows an alias of a keyword only if all definitions of that term agree.
 */
final class JsonLdDropCheck {
  private static final int MAX_QUOTED_LENGTH = 100;
  private static final String PROPERTY = "";

  private final StatementSink sink;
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

  void checkDocument(JsonValue document) {
    addContexts(document);
    checkValue(document, /* hasProperty= */ false);
  }

  private void checkValue(JsonValue value, boolean hasProperty) {
    if (value instanceof JsonArray array) {
      array.forEach(item -> checkValue(item, hasProperty));
    } else if (value instanceof JsonObject object) {
      object.forEach((key, item) -> checkEntry(key, item, hasProperty));
    } else if (!hasProperty) {
      refuseUnlessNull(value);
    }
  }

  private void checkEntry(String key, JsonValue value, boolean hasProperty) {
    String keyword = Keywords.contains(key) ? key : keywordsByTerm.getOrDefault(key, PROPERTY);
    if (!hasProperty && (keyword.equals(Keywords.VALUE) || keyword.equals(Keywords.LIST))) {
      refuseUnlessNull(value);
    }
    switch (keyword) {
      case Keywords.CONTEXT, Keywords.VALUE -> {}
      case Keywords.GRAPH, Keywords.INCLUDED -> checkValue(value, /* hasProperty= */ false);
      case Keywords.SET -> checkValue(value, hasProperty);
      case Keywords.TYPE -> JsonLdConverter.listItems(value).forEach(this::checkType);
      default -> {
        if (!jsonTerms.contains(key)) {
          checkValue(value, /* hasProperty= */ true);
        }
      }
    }
  }

  private void checkType(JsonValue type) {
    if (type instanceof JsonString string
        && Keywords.matchForm(string.getString())
        && !Keywords.contains(string.getString())) {
      throw sink.createError("the @type %s has the form of a keyword".formatted(type));
    }
  }

  private void refuseUnlessNull(JsonValue value) {
    if (value.getValueType() != JsonValue.ValueType.NULL) {
      throw sink.createError(
          "the value %s belongs to no property, so it would be dropped"
              .formatted(
                  Ascii.truncate(
                      JsonLdEscapes.restoreValue(value).toString(), MAX_QUOTED_LENGTH, "...")));
    }
  }
}

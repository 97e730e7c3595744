package org.nunatak.load.parse;

import static org.nunatak.load.parse.JsonLdConverter.listItems;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.context.ActiveContext;
import com.apicatalog.jsonld.context.ActiveContextBuilder;
import com.apicatalog.jsonld.context.TermDefinition;
import com.apicatalog.jsonld.lang.Keywords;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds what JSON-LD expansion drops without a trace. It refuses a value or list that belongs to no
 * property and a type that expands to null, and it records the first undefined key.
 *
 * <p>Each key is expanded in the active context that Titanium uses for it. The steps are those of
 * the "Expansion Algorithm" of JSON-LD 1.1, which must have accepted the document.
 */
final class JsonLdDropCheck {
  private static final int MAX_QUOTED_LENGTH = 100;
  private static final Set<String> MAP_CONTAINERS =
      Set.of(Keywords.ID, Keywords.INDEX, Keywords.LANGUAGE, Keywords.TYPE);

  private final StatementSink sink;
  private @Nullable String ignoredKey;

  JsonLdDropCheck(StatementSink sink) {
    this.sink = sink;
  }

  static String describeDroppedValue(JsonValue value) {
    return "the value %s belongs to no property, so it would be dropped"
        .formatted(
            Ascii.truncate(JsonLdEscapes.restoreValue(value).toString(), MAX_QUOTED_LENGTH, "..."));
  }

  /** Returns the first key of all documents that expansion has ignored, or null. */
  @Nullable String getIgnoredKey() {
    return ignoredKey;
  }

  void checkDocument(ActiveContext context, JsonValue document) throws JsonLdError {
    checkElement(context, document, null, /* isMapValue= */ false);
  }

  /**
   * {@code property} is the key that {@code element} is a value of, or null directly in a graph.
   */
  private void checkElement(
      ActiveContext context, JsonValue element, @Nullable String property, boolean isMapValue)
      throws JsonLdError {
    if (element instanceof JsonArray array) {
      for (JsonValue item : array) {
        checkElement(context, item, property, isMapValue);
      }
    } else if (element instanceof JsonObject object) {
      // Steps 7 to 11.
      ActiveContext typeContext = isMapValue ? context : revertContext(context, object);
      typeContext = applyPropertyContext(typeContext, context, property);
      if (object.containsKey(Keywords.CONTEXT)) {
        typeContext =
            typeContext.newContext().create(object.get(Keywords.CONTEXT), context.getBaseUrl());
      }
      checkEntries(applyTypeContexts(typeContext, object), typeContext, object, property);
    } else {
      checkHasProperty(element, property);
    }
    context.runtime().tick();
  }

  /** Steps 13 and 14. {@code typeContext} is {@code context} without the type-scoped contexts. */
  private void checkEntries(
      ActiveContext context,
      ActiveContext typeContext,
      JsonObject object,
      @Nullable String property)
      throws JsonLdError {
    for (Map.Entry<String, JsonValue> entry : object.entrySet()) {
      String key = entry.getKey();
      JsonValue value = entry.getValue();
      String expandedKey = expandKey(context, key);
      switch (expandedKey) {
        case Keywords.VALUE -> checkHasProperty(value, property);
        case Keywords.LIST -> {
          checkHasProperty(value, property);
          checkElement(context, value, property, /* isMapValue= */ false);
        }
        case Keywords.SET -> checkElement(context, value, property, /* isMapValue= */ false);
        case Keywords.REVERSE -> checkElement(context, value, expandedKey, /* isMapValue= */ false);
        case Keywords.GRAPH -> checkDocument(typeContext, value);
        case Keywords.INCLUDED -> checkDocument(context, value);
        case Keywords.TYPE -> checkTypes(typeContext, value);
        case Keywords.ANNOTATION -> throw sink.createError("@annotation is not supported");
        case Keywords.NEST ->
            checkNests(applyPropertyContext(context, context, key), typeContext, value, property);
        default -> {
          if (expandedKey.contains(":")) {
            checkPropertyValue(context, key, value);
          } else if (ignoredKey == null && !Keywords.contains(expandedKey)) {
            ignoredKey = JsonLdEscapes.restoreText(key);
          }
        }
      }
    }
  }

  private void checkNests(
      ActiveContext context, ActiveContext typeContext, JsonValue nests, @Nullable String property)
      throws JsonLdError {
    for (JsonValue nest : listItems(nests)) {
      for (String key : nest.asJsonObject().keySet()) {
        if (Keywords.anyMatch(expandKey(context, key), Keywords.LIST, Keywords.SET)) {
          throw sink.createError("the value of @nest is a list or set, expected properties");
        }
      }
      checkEntries(context, typeContext, nest.asJsonObject(), property);
    }
  }

  /** Steps 13.5 to 13.9. */
  private void checkPropertyValue(ActiveContext context, String key, JsonValue value)
      throws JsonLdError {
    Optional<TermDefinition> term = context.getTerm(key);
    Collection<String> containers = term.map(TermDefinition::getContainerMapping).orElse(List.of());
    if (term.map(TermDefinition::getTypeMapping).filter(Keywords.JSON::equals).isPresent()) {
      return;
    }
    if (!(value instanceof JsonObject map)
        || MAP_CONTAINERS.stream().noneMatch(containers::contains)) {
      checkElement(context, value, key, /* isMapValue= */ false);
      return;
    }
    boolean isTypeMap = containers.contains(Keywords.TYPE);
    // Unlike the standard, Titanium keeps the context in an ID map that is also a set.
    ActiveContext mapContext =
        isTypeMap || (containers.contains(Keywords.ID) && !containers.contains(Keywords.SET))
            ? Objects.requireNonNullElse(context.getPreviousContext(), context)
            : context;
    for (Map.Entry<String, JsonValue> entry : map.entrySet()) {
      ActiveContext valueContext =
          isTypeMap
              ? applyScopedContext(mapContext, mapContext, entry.getKey(), builder -> builder)
              : mapContext;
      checkElement(valueContext, entry.getValue(), key, /* isMapValue= */ true);
    }
  }

  private void checkTypes(ActiveContext context, JsonValue types) throws JsonLdError {
    for (JsonValue type : listItems(types)) {
      if (type instanceof JsonString string
          && context.uriExpansion().vocab(true).expand(string.getString()) == null) {
        throw sink.createError(
            "the @type %s %s"
                .formatted(
                    JsonLdEscapes.restoreValue(type),
                    Keywords.matchForm(string.getString())
                        ? "has the form of a keyword"
                        : "is mapped to null"));
      }
    }
  }

  private void checkHasProperty(JsonValue value, @Nullable String property) {
    if (property == null && value.getValueType() != JsonValue.ValueType.NULL) {
      throw sink.createError(describeDroppedValue(value));
    }
  }

  /** A context that does not propagate still applies to a value object and a node reference. */
  private static ActiveContext revertContext(ActiveContext context, JsonObject object)
      throws JsonLdError {
    if (context.getPreviousContext() == null) {
      return context;
    }
    for (String key : object.keySet()) {
      String expandedKey = expandKey(context, key);
      if (expandedKey.equals(Keywords.VALUE)
          || (expandedKey.equals(Keywords.ID) && object.size() == 1)) {
        return context;
      }
    }
    return context.getPreviousContext();
  }

  private static ActiveContext applyTypeContexts(ActiveContext typeContext, JsonObject object)
      throws JsonLdError {
    ActiveContext context = typeContext;
    for (String key : new TreeSet<>(object.keySet())) {
      if (expandKey(context, key).equals(Keywords.TYPE)) {
        List<String> types =
            listItems(object.get(key)).stream()
                .filter(JsonString.class::isInstance)
                .map(type -> ((JsonString) type).getString())
                .sorted()
                .toList();
        for (String type : types) {
          context =
              applyScopedContext(context, typeContext, type, builder -> builder.propagate(false));
        }
      }
    }
    return context;
  }

  private static ActiveContext applyPropertyContext(
      ActiveContext context, ActiveContext definingContext, @Nullable String property)
      throws JsonLdError {
    return property == null
        ? context
        : applyScopedContext(
            context, definingContext, property, builder -> builder.overrideProtected(true));
  }

  /**
   * Adds to {@code context} the scoped context that {@code term} has in {@code definingContext}.
   */
  private static ActiveContext applyScopedContext(
      ActiveContext context,
      ActiveContext definingContext,
      String term,
      UnaryOperator<ActiveContextBuilder> flagSetter)
      throws JsonLdError {
    Optional<JsonValue> scopedContext =
        definingContext.getTerm(term).map(TermDefinition::getLocalContext);
    if (scopedContext.isEmpty()) {
      return context;
    }
    context.runtime().tick();
    return flagSetter
        .apply(context.newContext())
        .create(
            scopedContext.get(),
            context.getTerm(term).map(TermDefinition::getBaseUrl).orElse(null));
  }

  /** Returns the empty string for a key that expands to null. */
  private static String expandKey(ActiveContext context, String key) throws JsonLdError {
    return Strings.nullToEmpty(context.uriExpansion().vocab(true).expand(key));
  }
}

package org.nunatak.load.parse;

import com.apicatalog.jsonld.json.JsonProvider;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonStructure;
import jakarta.json.JsonValue;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Reads a sequence of JSON documents for the JSON-LD processor, with {@link JsonLdEscapes} applied
 * to every string. A key with two different values is an error, since one of them would be lost.
 */
final class JsonReader {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /** The heap that one value may take has room for a base IRI of this length. */
  private static final int SHORT_BASE_LENGTH = 256;

  /**
   * {@link ParserMemory} has room for expanded strings of this many times the document's length.
   */
  private static final int RESERVED_EXPANSION_FACTOR = 16;

  private final JsonParser parser;
  private final RdfSource source;
  private long documentLineNumber;
  private boolean hasBaseKey;
  private long valueCount;

  /** The numbers, booleans and nulls in {@link #valueCount}. */
  private long nonStringScalarCount;

  /** The number of {@code @context} keys around the current value. */
  private int contextDepth;

  private JsonLdDefinitions definitions = new JsonLdDefinitions();
  private int maxContextStringLength;
  private long maxIriLength;
  private long copiedKeyLength;

  private JsonValue currentDocument = JsonValue.NULL;

  /** The distinct keys within contexts, which bound the terms of an active context. */
  private Set<String> contextKeys = new HashSet<>();

  /** These count for all later documents too, because the processor caches remote contexts. */
  private final Set<String> remoteContextKeys = new HashSet<>();

  private final Set<String> remoteWrappingTerms = new HashSet<>();
  private final Set<String> remoteKeyCopyingTerms = new HashSet<>();
  private boolean hasRemoteScopedContext;
  private int totalContextCount;
  private int maxObjectDepth;

  JsonReader(InputStream input, RdfSource source) throws IOException {
    parser = FACTORY.createParser(input);
    this.source = source;
  }

  /** Returns null at the end of the input. */
  @Nullable JsonStructure readDocument() throws IOException {
    try {
      JsonToken token = parser.nextToken();
      if (token == null) {
        return null;
      }
      if (!token.isStructStart()) {
        throw createError("expected a JSON object or array, found " + parser.getText());
      }
      documentLineNumber = parser.currentTokenLocation().getLineNr();
      valueCount = 0;
      nonStringScalarCount = 0;
      currentDocument = JsonValue.NULL;
      definitions = new JsonLdDefinitions();
      maxContextStringLength = 0;
      contextKeys = new HashSet<>();
      totalContextCount = 0;
      maxObjectDepth = 0;
      currentDocument = readValue(0);
      checkExpandedIris();
      checkCopiedKeys();
      checkBaseSlashes();
      checkWrappedValues();
      return (JsonStructure) currentDocument;
    } catch (StreamConstraintsException error) {
      throw createLimitError(
          "a number exceeds the limit of %d digits"
              .formatted(StreamReadConstraints.DEFAULT_MAX_NUM_LEN));
    } catch (JsonProcessingException error) {
      JsonLocation location = error.getLocation();
      throw source.createSyntaxError(
          location.getLineNr(),
          location.getColumnNr(),
          "invalid JSON: " + removeLibraryHints(error.getOriginalMessage()));
    }
  }

  /** Reads input that must be one object with the key {@code @context}. */
  JsonStructure readContextDocument() throws IOException {
    if (readDocument() instanceof JsonObject document
        && document.containsKey("@context")
        && readDocument() == null) {
      return document;
    }
    throw source.createSyntaxError(0, 0, "expected one JSON object with the key \"@context\"");
  }

  private static String removeLibraryHints(String message) {
    return message
        .replaceAll("\\[Source: [^;]*; ([^]]*)]", "$1")
        .replaceFirst("(?s)(: enable `| \\(not recognized as one since).*", "");
  }

  /** Returns the line on which the last document starts. */
  long getDocumentLineNumber() {
    return documentLineNumber;
  }

  /** Returns whether some object so far had the key {@code @base}. */
  boolean hasBaseKey() {
    return hasBaseKey;
  }

  private JsonValue readValue(int depth) throws IOException {
    if (depth > ParseLimits.MAX_NESTING_DEPTH) {
      throw createLimitError(ParseLimits.describeDeepNesting());
    }
    countValue();
    JsonToken token = parser.currentToken();
    if (token.isScalarValue() && token != JsonToken.VALUE_STRING) {
      nonStringScalarCount++;
    }
    return switch (token) {
      case START_OBJECT -> readObject(depth);
      case START_ARRAY -> readArray(depth);
      case VALUE_STRING ->
          JsonProvider.instance().createValue(JsonLdEscapes.escapeText(parser.getText()));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          JsonProvider.instance().createValue(parser.getDecimalValue());
      case VALUE_TRUE -> JsonValue.TRUE;
      case VALUE_FALSE -> JsonValue.FALSE;
      default -> JsonValue.NULL;
    };
  }

  private void countValue() throws IOException {
    if (++valueCount > ParseLimits.MAX_JSON_LD_VALUES) {
      throw createLimitError(
          "the JSON-LD document exceeds the limit of %d keys and values"
              .formatted(ParseLimits.MAX_JSON_LD_VALUES));
    }
    if (contextDepth > 0 && parser.currentToken() == JsonToken.VALUE_STRING) {
      maxContextStringLength =
          Math.max(maxContextStringLength, JsonLdEscapes.escapeText(parser.getText()).length());
    }
  }

  private void checkExpandedIris() {
    long levelCount = maxObjectDepth + 1L;
    long maxTypeCount = definitions.computeMaxScopedTypeCount(currentDocument);
    // Each level can apply an inline context, and those of its property, its map key and its types.
    long resolvedLength =
        definitions.computeMaxIriLength(
            Math.min(totalContextCount, levelCount), levelCount * (3 + maxTypeCount));
    int baseLength = Strings.nullToEmpty(source.baseIri()).length();
    long iriLength =
        LongMath.saturatedAdd(
            Math.max(resolvedLength, maxContextStringLength),
            Math.max(0, baseLength - SHORT_BASE_LENGTH));
    if (iriLength > ParseLimits.MAX_JSON_LD_EXPANSION_BYTES / valueCount) {
      throw createLimitError(
          "%d keys and values with context IRIs of %d characters exceed the limit of %d expanded bytes"
              .formatted(valueCount, iriLength, ParseLimits.MAX_JSON_LD_EXPANSION_BYTES));
    }
    maxIriLength = iriLength;
  }

  private void checkCopiedKeys() {
    Set<String> mapTerms = Sets.union(definitions.getKeyCopyingTerms(), remoteKeyCopyingTerms);
    copiedKeyLength =
        mapTerms.isEmpty()
            ? 0
            : sumCopiedKeyLengths(currentDocument, mapTerms, /* isMap= */ false, 0);
    long expandedIriLength = maxIriLength * valueCount;
    if (copiedKeyLength > ParseLimits.MAX_JSON_LD_EXPANSION_BYTES - expandedIriLength) {
      throw createLimitError(
          "context IRIs of %d characters and copies of map keys of %d characters exceed the limit of %d expanded bytes"
              .formatted(
                  expandedIriLength, copiedKeyLength, ParseLimits.MAX_JSON_LD_EXPANSION_BYTES));
    }
  }

  /** Counts the longest map key around each value, since sets can nest the values of a map. */
  private static long sumCopiedKeyLengths(
      JsonValue value, Set<String> mapTerms, boolean isMap, int keyLength) {
    long sum = keyLength;
    if (value instanceof JsonArray array) {
      for (JsonValue item : array) {
        sum += sumCopiedKeyLengths(item, mapTerms, /* isMap= */ false, keyLength);
      }
    } else if (value instanceof JsonObject object) {
      for (Map.Entry<String, JsonValue> entry : object.entrySet()) {
        String key = entry.getKey();
        sum +=
            sumCopiedKeyLengths(
                entry.getValue(),
                mapTerms,
                mapTerms.contains(key),
                isMap ? Math.max(keyLength, key.length()) : keyLength);
      }
    }
    return sum;
  }

  /**
   * The processor must see the last slash of a base, and cannot be cancelled while it extends one.
   */
  private void checkBaseSlashes() {
    int slashCount =
        Math.max(
            definitions.getMaxBaseSlashCount(),
            CharMatcher.is('/').countIn(Strings.nullToEmpty(source.baseIri())));
    if (slashCount > JsonLdEscapes.MAX_VISIBLE_SLASH_COUNT) {
      throw createLimitError(
          "a base with %d slashes exceeds the limit of %d"
              .formatted(slashCount, JsonLdEscapes.MAX_VISIBLE_SLASH_COUNT));
    }
  }

  /**
   * Returns the bytes that the expansion of the last document may need beyond the reservation for
   * its text.
   */
  long getUnreservedBytes() {
    JsonLocation location = parser.currentLocation();
    long textLength = Math.max(location.getByteOffset(), location.getCharOffset());
    long iriCount = canCreateIriPerScalar() ? valueCount : valueCount - nonStringScalarCount;
    long expandedLength = maxIriLength * iriCount + copiedKeyLength;
    return Character.BYTES * Math.max(0, expandedLength - RESERVED_EXPANSION_FACTOR * textLength);
  }

  /**
   * Numbers and booleans share the datatype IRI of their term. But a scoped context, an ID map key
   * and an index property are expanded again for each value.
   */
  private boolean canCreateIriPerScalar() {
    return definitions.hasScopedContext()
        || hasRemoteScopedContext
        || !definitions.getKeyCopyingTerms().isEmpty()
        || !remoteKeyCopyingTerms.isEmpty();
  }

  /** Expansion creates a second object for each value of a graph container or a property index. */
  private void checkWrappedValues() {
    Set<String> wrappingTerms = Sets.union(definitions.getWrappingTerms(), remoteWrappingTerms);
    if (!wrappingTerms.isEmpty()
        && valueCount
                + countWrappedValues(currentDocument, wrappingTerms, /* isInContainer= */ false)
            > ParseLimits.MAX_JSON_LD_VALUES) {
      throw createLimitError(
          "the JSON-LD document exceeds the limit of %d keys and values, of which those in graph containers and property indexes count twice"
              .formatted(ParseLimits.MAX_JSON_LD_VALUES));
    }
  }

  private static long countWrappedValues(
      JsonValue value, Set<String> wrappingTerms, boolean isInContainer) {
    long count = isInContainer ? 1 : 0;
    if (value instanceof JsonArray array) {
      for (JsonValue item : array) {
        count += countWrappedValues(item, wrappingTerms, isInContainer);
      }
    } else if (value instanceof JsonObject object) {
      for (Map.Entry<String, JsonValue> entry : object.entrySet()) {
        count +=
            countWrappedValues(
                entry.getValue(),
                wrappingTerms,
                isInContainer || wrappingTerms.contains(entry.getKey()));
      }
    }
    return count;
  }

  /** With scoped or nested contexts, expansion may hold a copy of all terms at each level. */
  private void countTermCopies(String key, int depth) {
    if (contextDepth > 0) {
      contextKeys.add(key);
    }
    maxObjectDepth = Math.max(maxObjectDepth, depth);
    checkTermCopies();
  }

  /** Counts the terms of the remote context that {@code contextReader} has read. */
  void addRemoteContext(JsonReader contextReader) {
    remoteContextKeys.addAll(contextReader.contextKeys);
    hasRemoteScopedContext |= contextReader.totalContextCount > 1;
    checkTermCopies();
    if (remoteWrappingTerms.addAll(contextReader.definitions.getWrappingTerms())) {
      checkWrappedValues();
    }
    if (remoteKeyCopyingTerms.addAll(contextReader.definitions.getKeyCopyingTerms())) {
      checkCopiedKeys();
    }
  }

  private void checkTermCopies() {
    long keyCount = (long) contextKeys.size() + remoteContextKeys.size();
    if ((totalContextCount > 1 || hasRemoteScopedContext)
        && keyCount * maxObjectDepth > ParseLimits.MAX_JSON_LD_VALUES) {
      throw createLimitError(
          "%d context keys times %d levels exceed the limit of %d"
              .formatted(keyCount, maxObjectDepth, ParseLimits.MAX_JSON_LD_VALUES));
    }
  }

  private JsonValue readBase() throws IOException {
    countValue();
    return JsonProvider.instance().createValue(JsonLdEscapes.escapeBase(parser.getText()));
  }

  private JsonValue readArray(int depth) throws IOException {
    JsonArrayBuilder array = JsonProvider.instance().createArrayBuilder();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      array.add(readValue(depth + 1));
    }
    return array.build();
  }

  private JsonValue readObject(int depth) throws IOException {
    JsonObjectBuilder object = JsonProvider.instance().createObjectBuilder();
    Map<String, JsonValue> values = new HashMap<>();
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      countValue();
      int contextCount = key.equals("@context") ? 1 : 0;
      totalContextCount += contextCount;
      countTermCopies(key, depth);
      contextDepth += contextCount;
      JsonValue value =
          parser.nextToken() == JsonToken.VALUE_STRING && key.equals("@base")
              ? readBase()
              : readValue(depth + 1);
      contextDepth -= contextCount;
      if (contextCount > 0) {
        definitions.addContext(value, /* isScoped= */ contextDepth > 0);
      }
      JsonValue previousValue = values.put(key, value);
      if (previousValue != null && !previousValue.equals(value)) {
        throw createError(
            "the key \"%s\" has two values in one object; put them in an array".formatted(key));
      }
      hasBaseKey |= key.equals("@base");
      object.add(JsonLdEscapes.escapeText(key), value);
    }
    return object.build();
  }

  private StoreException createError(String message) {
    JsonLocation location = parser.currentTokenLocation();
    return source.createSyntaxError(location.getLineNr(), location.getColumnNr(), message);
  }

  private StoreException createLimitError(String message) {
    JsonLocation location = parser.currentLocation();
    return source.createLimitError(location.getLineNr(), location.getColumnNr(), message);
  }
}

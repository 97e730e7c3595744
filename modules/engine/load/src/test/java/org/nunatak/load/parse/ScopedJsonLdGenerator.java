package org.nunatak.load.parse;

import com.apicatalog.jsonld.JsonLd;
import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.document.JsonDocument;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonValue;
import java.io.StringReader;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;

/**
 * Generates JSON-LD, with single quotes, whose terms change their meaning in each kind of scope.
 */
final class ScopedJsonLdGenerator {
  private static final List<String> TERMS = List.of("a", "b", "c");
  private static final List<String> DEFINITIONS =
      List.of(
          "'@id': '@graph'",
          "'@id': '@graph'",
          "'@id': '@included'",
          "'@id': '@value'",
          "'@id': '@list'",
          "'@id': '@set'",
          "'@id': '@nest'",
          "'@id': '@reverse'",
          "'@id': null",
          "'@id': 'u:p'",
          "'@id': 'u:p'",
          "'@id': 'u:p', '@type': '@json'",
          "'@id': 'u:p', '@container': '@index'",
          "'@id': 'u:p', '@container': '@id'",
          "'@id': 'u:p', '@container': ['@id', '@set']",
          "'@id': 'u:p', '@container': '@type'");

  private final Random random;
  private int numberCount;

  ScopedJsonLdGenerator(long seed) {
    random = new Random(seed);
  }

  String generateObject(int depth) {
    StringJoiner object = new StringJoiner(", ", "{", "}");
    if (random.nextInt(5) <= depth) {
      object.add("'@context': " + generateContext(2));
    }
    if (random.nextInt(4) == 0) {
      object.add("'@type': '%s'".formatted(pickItem(TERMS)));
    }
    // Each object contains a number, which shows whether it is dropped.
    String requiredTerm = pickItem(TERMS);
    for (String term : TERMS) {
      if (term.equals(requiredTerm) || random.nextInt(4) == 0) {
        String value =
            depth == 0 || random.nextInt(3) == 0 ? "" + numberCount++ : generateObject(depth - 1);
        object.add("'%s': %s".formatted(term, random.nextInt(4) == 0 ? "[" + value + "]" : value));
      }
    }
    return object.toString();
  }

  /** Returns whether expansion drops a number, or empty if it fails or ignores a key. */
  Optional<Boolean> findDroppedValue(String document) {
    JsonLdOptions options = new JsonLdOptions();
    options.setUndefinedTermsPolicy(JsonLdOptions.ProcessingPolicy.Fail);
    try {
      JsonValue expanded =
          JsonLd.expand(JsonDocument.of(new StringReader(document))).options(options).get();
      // Titanium accepts a set that has a type, which is invalid.
      return expanded.toString().contains("\"@set\":")
          ? Optional.empty()
          : Optional.of(countNumbers(expanded, true) < numberCount);
    } catch (JsonLdError | RuntimeException _) {
      return Optional.empty();
    }
  }

  /** Omits values and lists that are directly in a graph, since they give no statement. */
  private static int countNumbers(JsonValue value, boolean isInGraph) {
    return switch (value) {
      case JsonArray array -> array.stream().mapToInt(item -> countNumbers(item, isInGraph)).sum();
      case JsonObject object
          when isInGraph && (object.containsKey("@value") || object.containsKey("@list")) ->
          0;
      case JsonObject object ->
          object.keySet().stream()
              .mapToInt(key -> countNumbers(object.get(key), key.equals("@graph")))
              .sum();
      default -> value.getValueType() == JsonValue.ValueType.NUMBER ? 1 : 0;
    };
  }

  private String generateContext(int depth) {
    StringJoiner context = new StringJoiner(", ", "{", "}").add("'@vocab': 'u:'");
    if (random.nextInt(5) == 0) {
      context.add("'@propagate': " + random.nextBoolean());
    }
    for (String term : TERMS) {
      if (random.nextBoolean()) {
        String scoped =
            depth > 0 && random.nextBoolean() ? ", '@context': " + generateContext(depth - 1) : "";
        context.add("'%s': {%s%s}".formatted(term, pickItem(DEFINITIONS), scoped));
      }
    }
    return context.toString();
  }

  private String pickItem(List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}

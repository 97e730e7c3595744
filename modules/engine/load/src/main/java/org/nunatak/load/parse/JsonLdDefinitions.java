package org.nunatak.load.parse;

import static org.nunatak.load.parse.JsonLdConverter.listItems;

import com.apicatalog.jsonld.lang.Keywords;
import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.nunatak.term.IriSyntax;

/**
 * The definitions in all contexts of one JSON-LD document, from which the size of its expansion is
 * bounded beforehand. A name is a term, {@code @vocab}, {@code @base}, or {@code @index} for all
 * index properties.
 */
final class JsonLdDefinitions {
  /** The IRI of {@code name} may start with that of {@code prefix}. */
  private record Extension(String name, String prefix) {}

  /** No context can define this name. */
  private static final String NO_PREFIX = "";

  /** The most characters that each extension appends. */
  private final Map<Extension, Integer> suffixLengths = new HashMap<>();

  private final Set<String> scopedNames = new HashSet<>();
  private final Set<String> termsWithContext = new HashSet<>();
  private final Set<String> wrappingTerms = new HashSet<>();
  private final Set<String> keyCopyingTerms = new HashSet<>();
  private int maxArrayLength = 1;
  private int maxBaseSlashCount;

  /** Adds the value of one {@code @context} key, without the scoped contexts within it. */
  void addContext(JsonValue context, boolean isScoped) {
    Collection<JsonValue> items = listItems(context);
    maxArrayLength = Math.max(maxArrayLength, items.size());
    int baseSlashCount = 0;
    for (JsonValue item : items) {
      if (item instanceof JsonObject definitions) {
        definitions.forEach(this::addDefinition);
        if (definitions.get(Keywords.BASE) instanceof JsonString escapedBase) {
          String base = JsonLdEscapes.restoreText(escapedBase.getString());
          baseSlashCount =
              (IriSyntax.hasScheme(base) ? 0 : baseSlashCount) + CharMatcher.is('/').countIn(base);
          maxBaseSlashCount = Math.max(maxBaseSlashCount, baseSlashCount);
        }
        if (isScoped) {
          scopedNames.addAll(definitions.keySet());
        }
      }
    }
  }

  private void addDefinition(String name, JsonValue definition) {
    if (definition instanceof JsonString reference) {
      addReference(name, reference.getString());
    } else if (definition instanceof JsonObject object) {
      JsonValue id = object.getOrDefault(Keywords.REVERSE, object.get(Keywords.ID));
      addReference(name, id instanceof JsonString reference ? reference.getString() : name);
      if (object.containsKey(Keywords.CONTEXT)) {
        termsWithContext.add(name);
      }
      if (object.get(Keywords.INDEX) instanceof JsonString indexProperty) {
        addReference(Keywords.INDEX, indexProperty.getString());
        wrappingTerms.add(name);
        keyCopyingTerms.add(name);
      }
      for (JsonValue container :
          listItems(object.getOrDefault(Keywords.CONTAINER, JsonValue.NULL))) {
        switch (container instanceof JsonString string ? string.getString() : "") {
          case Keywords.GRAPH -> wrappingTerms.add(name);
          case Keywords.ID, Keywords.LANGUAGE -> keyCopyingTerms.add(name);
          default -> {}
        }
      }
    }
  }

  /** Follows the "IRI Expansion" algorithm of JSON-LD 1.1. */
  private void addReference(String name, String reference) {
    if (name.equals(Keywords.BASE)) {
      addExtension(name, IriSyntax.hasScheme(reference) ? NO_PREFIX : name, reference.length());
      return;
    }
    if (Keywords.matchForm(reference)) {
      return;
    }
    if (!reference.equals(name)) {
      addExtension(name, reference, 0);
    }
    int colonIndex = reference.indexOf(':', 1);
    if (colonIndex > 0) {
      boolean isAbsolute = reference.startsWith("://", colonIndex);
      addExtension(
          name, isAbsolute ? NO_PREFIX : reference.substring(0, colonIndex), reference.length());
      return;
    }
    addExtension(name, Keywords.VOCAB, reference.length());
    if (name.equals(Keywords.VOCAB)) {
      addExtension(name, Keywords.BASE, reference.length());
    }
  }

  private void addExtension(String name, String prefix, int suffixLength) {
    suffixLengths.merge(new Extension(name, prefix), suffixLength, Math::max);
  }

  /**
   * Returns the terms with a graph container or a property index, which add an object to each
   * value.
   */
  Set<String> getWrappingTerms() {
    return wrappingTerms;
  }

  /**
   * Returns the terms with an ID, language or property index map, whose values each get a copy of
   * their key.
   */
  Set<String> getKeyCopyingTerms() {
    return keyCopyingTerms;
  }

  boolean hasScopedContext() {
    return !termsWithContext.isEmpty();
  }

  /** Returns the most slashes that one {@code @context} key gives the base. */
  int getMaxBaseSlashCount() {
    return maxBaseSlashCount;
  }

  /**
   * Returns an upper bound of the type-scoped contexts of any one object in {@code value}. Any key
   * could be an alias of {@code @type}, and {@code @context} could be the key of an index map.
   */
  long computeMaxScopedTypeCount(JsonValue value) {
    if (termsWithContext.isEmpty()) {
      return 0;
    }
    long maxCount = 0;
    if (value instanceof JsonArray array) {
      for (JsonValue item : array) {
        maxCount = Math.max(maxCount, computeMaxScopedTypeCount(item));
      }
    } else if (value instanceof JsonObject object) {
      long typeCount = 0;
      for (JsonValue member : object.values()) {
        typeCount += listItems(member).stream().filter(this::isTermWithContext).count();
        maxCount = Math.max(maxCount, computeMaxScopedTypeCount(member));
      }
      maxCount = Math.max(maxCount, typeCount);
    }
    return maxCount;
  }

  private boolean isTermWithContext(JsonValue value) {
    return value instanceof JsonString string && termsWithContext.contains(string.getString());
  }

  /**
   * Returns an upper bound of the length of the IRI of any name. A name in a cycle, such as a
   * relative {@code @vocab}, grows each time that its context is applied.
   *
   * @param inlineCount the most {@code @context} keys of nodes that apply to one value
   * @param scopedCount the same, with the applications of scoped contexts
   */
  long computeMaxIriLength(long inlineCount, long scopedCount) {
    ListMultimap<String, Extension> extensionsByPrefix =
        Multimaps.index(suffixLengths.keySet(), Extension::prefix);
    Multiset<String> unresolvedNames = HashMultiset.create();
    suffixLengths.keySet().forEach(extension -> unresolvedNames.add(extension.name()));
    long maxLength = resolveAcyclicNames(extensionsByPrefix, unresolvedNames);

    Map<String, Integer> growthByName = new HashMap<>();
    suffixLengths.forEach((extension, suffixLength) -> {
      if (unresolvedNames.contains(extension.prefix())) {
        growthByName.merge(extension.name(), suffixLength, Math::max);
      }
    });
    int maxLastGrowth = 0;
    for (Map.Entry<String, Integer> growth : growthByName.entrySet()) {
      if (extensionsByPrefix.containsKey(growth.getKey())) {
        long applicationCount = scopedNames.contains(growth.getKey()) ? scopedCount : inlineCount;
        long growthPerApplication = (long) growth.getValue() * maxArrayLength;
        maxLength =
            LongMath.saturatedAdd(
                maxLength, LongMath.saturatedMultiply(growthPerApplication, applicationCount));
      } else {
        maxLastGrowth = Math.max(maxLastGrowth, growth.getValue());
      }
    }
    return LongMath.saturatedAdd(maxLength, maxLastGrowth);
  }

  /**
   * Follows the extensions in topological order and returns the greatest length. Names that depend
   * on a cycle remain in {@code unresolvedNames}.
   */
  private long resolveAcyclicNames(
      ListMultimap<String, Extension> extensionsByPrefix, Multiset<String> unresolvedNames) {
    Queue<String> resolvedNames = new ArrayDeque<>(extensionsByPrefix.keySet());
    resolvedNames.removeIf(unresolvedNames::contains);
    Map<String, Long> lengths = new HashMap<>();
    long maxLength = 0;
    while (!resolvedNames.isEmpty()) {
      for (Extension extension : extensionsByPrefix.get(resolvedNames.remove())) {
        long length =
            lengths.getOrDefault(extension.prefix(), 0L) + suffixLengths.getOrDefault(extension, 0);
        lengths.merge(extension.name(), length, Math::max);
        maxLength = Math.max(maxLength, length);
        if (unresolvedNames.remove(extension.name(), 1) == 1) {
          resolvedNames.add(extension.name());
        }
      }
    }
    return maxLength;
  }
}

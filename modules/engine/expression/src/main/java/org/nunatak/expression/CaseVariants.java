package org.nunatak.expression;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Two characters are case variants in XPath if their lower-case or upper-case forms are equal. */
final class CaseVariants {
  /** No later plane has characters with case. */
  private static final int CODE_POINT_LIMIT = 0x20000;

  private static final NavigableMap<Integer, Set<Integer>> VARIANTS = computeVariants();

  private CaseVariants() {}

  /** Returns the variants of the characters {@code first} to {@code last} outside that range. */
  static Set<Integer> findVariants(int first, int last) {
    Set<Integer> variants = new TreeSet<>();
    VARIANTS.subMap(first, true, last, true).values().forEach(variants::addAll);
    variants.removeIf(variant -> variant >= first && variant <= last);
    return variants;
  }

  private static NavigableMap<Integer, Set<Integer>> computeVariants() {
    Map<String, List<Integer>> charactersByForm = new HashMap<>();
    for (int codePoint = 0; codePoint < CODE_POINT_LIMIT; codePoint++) {
      if (Character.isLowerCase(codePoint)
          || Character.isUpperCase(codePoint)
          || Character.isTitleCase(codePoint)) {
        String text = Character.toString(codePoint);
        for (String form :
            List.of("lower " + text.toLowerCase(Locale.ROOT), text.toUpperCase(Locale.ROOT))) {
          charactersByForm.computeIfAbsent(form, _ -> new ArrayList<>()).add(codePoint);
        }
      }
    }
    NavigableMap<Integer, Set<Integer>> variants = new TreeMap<>();
    for (List<Integer> characters : charactersByForm.values()) {
      for (int codePoint : characters) {
        variants.computeIfAbsent(codePoint, _ -> new TreeSet<>()).addAll(characters);
      }
    }
    return variants;
  }
}

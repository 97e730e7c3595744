package org.nunatak.bench.workload;

import com.google.common.collect.ImmutableMap;
import java.util.stream.Collectors;
import org.nunatak.bench.graph.Vocabulary;

/** The prefixed names in the text of queries. */
final class Prefixes {
  private static final ImmutableMap<String, String> NAMESPACES =
      ImmutableMap.of("ls:", Vocabulary.SCHEMA, "rdfs:", Vocabulary.RDFS, "dct:", Vocabulary.DCT);

  private Prefixes() {}

  /** Returns {@code body} after the declarations of the prefixes that it uses. */
  static String addDeclarations(String body) {
    return NAMESPACES.entrySet().stream()
            .filter(entry -> body.contains(entry.getKey()))
            .map(entry -> "PREFIX " + entry.getKey() + " <" + entry.getValue() + ">\n")
            .collect(Collectors.joining())
        + body;
  }

  static String abbreviateIri(String iri) {
    return NAMESPACES.entrySet().stream()
        .filter(entry -> iri.startsWith(entry.getValue()))
        .map(entry -> entry.getKey() + getLocalName(iri))
        .findFirst()
        .orElse("<" + iri + ">");
  }

  static String getLocalName(String iri) {
    return iri.substring(Math.max(iri.lastIndexOf('#'), iri.lastIndexOf('/')) + 1);
  }
}

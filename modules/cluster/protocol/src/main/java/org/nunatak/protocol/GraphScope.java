package org.nunatak.protocol;

import com.google.common.collect.ImmutableSortedSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of graphs, by name. Only {@link #ALL} includes the graphs that blank nodes name.
 *
 * @param prefixes each includes the graphs whose IRI starts with it, character by character
 * @param allowsStorageOrder whether responses may follow term IDs and plans, which depend on the
 *     other graphs. That lets results stream and a LIMIT end early, but reveals which guessed terms
 *     those graphs have. Set it only for users who may know that; see journal/term-order.md
 */
public record GraphScope(
    boolean includesAll,
    boolean includesDefaultGraph,
    List<String> iris,
    List<String> prefixes,
    boolean allowsStorageOrder) {
  public static final GraphScope ALL = new GraphScope(true, true, List.of(), List.of());
  public static final GraphScope NONE = new GraphScope(false, false, List.of(), List.of());

  /** Sorts the lists and removes the prefixes that others cover, for the binary searches. */
  public GraphScope {
    includesDefaultGraph |= includesAll;
    allowsStorageOrder |= includesAll;
    iris = includesAll ? List.of() : ImmutableSortedSet.copyOf(iris).asList();
    prefixes = includesAll ? List.of() : removeCoveredPrefixes(prefixes);
  }

  public GraphScope(
      boolean includesAll, boolean includesDefaultGraph, List<String> iris, List<String> prefixes) {
    this(includesAll, includesDefaultGraph, iris, prefixes, false);
  }

  public boolean isEmpty() {
    return !includesDefaultGraph && iris.isEmpty() && prefixes.isEmpty();
  }

  /** Returns whether it has neither a prefix nor all graphs. */
  public boolean hasOnlyListedGraphs() {
    return !includesAll && prefixes.isEmpty();
  }

  /** A null {@code iri} is the default graph. */
  public boolean includesGraph(@Nullable String iri) {
    return iri == null
        ? includesDefaultGraph
        : includesPrefix(iri) || Collections.binarySearch(iris, iri) >= 0;
  }

  /** Returns whether this scope includes every graph of {@code other}. */
  public boolean includesScope(GraphScope other) {
    return includesAll
        || (!other.includesAll
            && (includesDefaultGraph || !other.includesDefaultGraph)
            && other.iris.stream().allMatch(this::includesGraph)
            && other.prefixes.stream().allMatch(this::includesPrefix));
  }

  /** Returns the union of both scopes. */
  public GraphScope addScope(GraphScope other) {
    return new GraphScope(
        includesAll || other.includesAll,
        includesDefaultGraph || other.includesDefaultGraph,
        Stream.concat(iris.stream(), other.iris.stream()).toList(),
        Stream.concat(prefixes.stream(), other.prefixes.stream()).toList(),
        allowsStorageOrder || other.allowsStorageOrder);
  }

  private boolean includesPrefix(String text) {
    int index = Collections.binarySearch(prefixes, text);
    return includesAll || index >= 0 || (index < -1 && text.startsWith(prefixes.get(-index - 2)));
  }

  private static List<String> removeCoveredPrefixes(List<String> prefixes) {
    List<String> result = new ArrayList<>();
    for (String prefix : ImmutableSortedSet.copyOf(prefixes)) {
      if (result.isEmpty() || !prefix.startsWith(result.getLast())) {
        result.add(prefix);
      }
    }
    return List.copyOf(result);
  }
}

package org.nunatak.readcopy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.nunatak.gateway.context.Column;

/** Finds the holders for a query. Immutable. */
final class RouteTable {
  /** A predicate that a holder reads from the replicas outweighs this many that it has. */
  private static final int MISSING_PREDICATE_PENALTY = 2;

  private final Map<Set<Column>, List<Long>> holdersByColumns = new LinkedHashMap<>();
  private final Map<Long, List<Long>> holdersByShape = new HashMap<>();

  RouteTable(ProfileMessages.Routes routes) {
    routes
        .groups()
        .forEach(group ->
            holdersByColumns
                .computeIfAbsent(Set.copyOf(group.columns()), _ -> new ArrayList<>())
                .addAll(group.nodeIds()));
    for (ProfileMessages.Route route : routes.shapeRoutes()) {
      holdersByShape.put(
          route.shapeKey(),
          route.groupIndexes().stream()
              .flatMap(index -> routes.groups().get(index).nodeIds().stream())
              .toList());
    }
  }

  boolean isEmpty() {
    return holdersByColumns.isEmpty();
  }

  boolean hasHolder(List<Column> columns) {
    return holdersByColumns.keySet().stream().anyMatch(served -> served.containsAll(columns));
  }

  /** See {@link org.nunatak.gateway.context.ReadCopies#findHolders}. */
  List<Long> findHolders(long shapeKey, Supplier<List<Column>> expectedColumns) {
    List<Long> routed = holdersByShape.getOrDefault(shapeKey, List.of());
    if (!routed.isEmpty() || isEmpty()) {
      return routed;
    }
    List<Column> columns = expectedColumns.get();
    List<Long> best = new ArrayList<>();
    int bestScore = 1;
    for (Map.Entry<Set<Column>, List<Long>> group : holdersByColumns.entrySet()) {
      int score = computeScore(columns, group.getKey());
      if (score > bestScore) {
        bestScore = score;
        best.clear();
      }
      if (score == bestScore) {
        best.addAll(group.getValue());
      }
    }
    return best;
  }

  /** Returns a positive number if a node with {@code served} saves more calls than it costs. */
  private static int computeScore(List<Column> columns, Set<Column> served) {
    int score = 0;
    for (Column column : columns) {
      if (!column.hasTerms()) {
        score += served.contains(column) ? 1 : -MISSING_PREDICATE_PENALTY;
      } else if (column.kind() == Column.Kind.OBJECT_TERMS
          && !served.contains(column)
          && served.contains(new Column(column.predicate(), Column.Kind.BY_SUBJECT))) {
        // The holder would ask many replicas of the lexicon for what one of SPO attaches.
        return 0;
      }
    }
    return score;
  }
}

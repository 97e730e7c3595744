package org.nunatak.sequencer.admission;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * The last position at which each graph and predicate occurred. It never reports too early a one.
 */
final class ScopeHistory {
  /** In ascending order of position. */
  private SequencedMap<Key, Long> positionsByPattern = new LinkedHashMap<>();

  /** Records the graphs and predicates of {@code patterns}. Positions must not decrease. */
  void addPatterns(long[] patterns, long position) {
    Long boxedPosition = position;
    for (int offset = 0; offset < patterns.length; offset += IndexOrder.COLUMN_COUNT) {
      positionsByPattern.putLast(
          PatternSet.projectPattern(patterns, offset, PatternSet.SCOPE_COLUMNS), boxedPosition);
      if (positionsByPattern.size() > 4 * PatternSet.SCOPE_LIMIT) {
        widenPatterns();
      }
    }
  }

  /** Returns whether one of {@code patterns} may overlap what was added after {@code position}. */
  boolean overlapsAfter(long[] patterns, long position) {
    if (patterns.length == 0
        || positionsByPattern.isEmpty()
        || positionsByPattern.lastEntry().getValue() <= position) {
      return false;
    }
    PatternSet recent = new PatternSet(Integer.MAX_VALUE);
    for (Map.Entry<Key, Long> entry : positionsByPattern.reversed().entrySet()) {
      if (entry.getValue() <= position) {
        break;
      }
      recent.addPattern(entry.getKey().toArray(), 0);
    }
    return recent.overlapsPatterns(patterns);
  }

  /** Drops the graphs, and the predicates too if that frees less than half of the entries. */
  private void widenPatterns() {
    int sizeLimit = positionsByPattern.size() / 2;
    projectPatterns(PatternSet.PREDICATE);
    if (positionsByPattern.size() > sizeLimit) {
      projectPatterns(0);
    }
  }

  private void projectPatterns(int mask) {
    SequencedMap<Key, Long> projected = new LinkedHashMap<>();
    positionsByPattern.forEach((pattern, position) ->
        projected.putLast(PatternSet.projectPattern(pattern.toArray(), 0, mask), position));
    positionsByPattern = projected;
  }
}

package org.nunatak.protocol;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * A bounded set of quad patterns, which stands for all quads that match one of them. A pattern is a
 * quad that may have {@link #WILDCARD} in any column. Arrays hold patterns consecutively, so an
 * array of quads is also one of patterns. Past its limit, the set replaces whole columns by
 * wildcards, so it never loses a quad. Not thread-safe.
 */
public final class PatternSet {
  /** Matches every term and the default graph. It is neither a term ID nor a placeholder. */
  public static final long WILDCARD = Long.MAX_VALUE;

  // The bits of a mask of columns.
  public static final int SUBJECT = 1;
  public static final int PREDICATE = 2;
  public static final int OBJECT = 4;
  public static final int GRAPH = 8;
  public static final int ALL_COLUMNS = SUBJECT | PREDICATE | OBJECT | GRAPH;

  /** The columns of a scope, which summarizes any number of quads. */
  public static final int SCOPE_COLUMNS = PREDICATE | GRAPH;

  /** The most patterns in a scope. */
  public static final int SCOPE_LIMIT = 1 << 10;

  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final List<Integer> WIDENING_ORDER = List.of(OBJECT, SUBJECT, GRAPH, PREDICATE);

  private final int sizeLimit;
  private Set<Key> patterns = new LinkedHashSet<>();
  private int columnMask;

  /** Has bit m set if a pattern binds exactly the columns of mask m. */
  private int boundMasks;

  /** By mask, this set with wildcards in all other columns. */
  private final Map<Integer, PatternSet> projections = new HashMap<>();

  /** Creates an empty set of at most {@code sizeLimit} patterns. */
  public PatternSet(int sizeLimit) {
    this(sizeLimit, ALL_COLUMNS);
  }

  private PatternSet(int sizeLimit, int columnMask) {
    this.sizeLimit = sizeLimit;
    this.columnMask = columnMask;
  }

  /** Creates an empty set that keeps only graphs and predicates. */
  public static PatternSet createScope() {
    return new PatternSet(SCOPE_LIMIT, SCOPE_COLUMNS);
  }

  /** Returns the set of exactly {@code patterns}. */
  public static PatternSet of(long[] patterns) {
    return new PatternSet(Integer.MAX_VALUE).addPatterns(patterns);
  }

  /** Returns the pattern that every quad matches. */
  public static long[] createUniversalPattern() {
    return new long[] {WILDCARD, WILDCARD, WILDCARD, WILDCARD};
  }

  /** Returns the columns without a wildcard of the pattern at {@code patterns[offset]}. */
  public static int getBoundMask(long[] patterns, int offset) {
    int mask = 0;
    for (int column = 0; column < WIDTH; column++) {
      mask |= patterns[offset + column] == WILDCARD ? 0 : 1 << column;
    }
    return mask;
  }

  /** Returns the pattern at {@code patterns[offset]} with wildcards outside {@code mask}. */
  public static Key projectPattern(long[] patterns, int offset, int mask) {
    return new Key(
        (mask & SUBJECT) == 0 ? WILDCARD : patterns[offset],
        (mask & PREDICATE) == 0 ? WILDCARD : patterns[offset + 1],
        (mask & OBJECT) == 0 ? WILDCARD : patterns[offset + 2],
        (mask & GRAPH) == 0 ? WILDCARD : patterns[offset + 3]);
  }

  public PatternSet addPatterns(long[] added) {
    for (int offset = 0; offset < added.length; offset += WIDTH) {
      addPattern(added, offset);
    }
    return this;
  }

  public void addPattern(long[] added, int offset) {
    if (!patterns.add(projectPattern(added, offset, columnMask))) {
      return;
    }
    boundMasks |= 1 << (getBoundMask(added, offset) & columnMask);
    projections.clear();
    if (patterns.size() > sizeLimit) {
      widenPatterns();
    }
  }

  /** Returns whether one pattern has all quads of the pattern at {@code others[offset]}. */
  public boolean coversPattern(long[] others, int offset) {
    int otherMask = getBoundMask(others, offset);
    for (int masks = boundMasks; masks != 0; masks &= masks - 1) {
      int mask = Integer.numberOfTrailingZeros(masks);
      if ((mask & ~otherMask) == 0 && patterns.contains(projectPattern(others, offset, mask))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether some quad is in this set and matches one of {@code others}. */
  public boolean overlapsPatterns(long[] others) {
    for (int offset = 0; offset < others.length && !patterns.isEmpty(); offset += WIDTH) {
      if (getProjection(getBoundMask(others, offset)).coversPattern(others, offset)) {
        return true;
      }
    }
    return false;
  }

  public int getPatternCount() {
    return patterns.size();
  }

  /** Returns the patterns, without those that another one covers. */
  public long[] toArray() {
    PatternSet minimal = new PatternSet(sizeLimit);
    LongArrayList result = new LongArrayList(patterns.size() * WIDTH);
    // A mask precedes its supersets.
    for (int masks = boundMasks; masks != 0; masks &= masks - 1) {
      for (Key key : patterns) {
        long[] pattern = key.toArray();
        if (getBoundMask(pattern, 0) == Integer.numberOfTrailingZeros(masks)
            && !minimal.coversPattern(pattern, 0)) {
          minimal.addPattern(pattern, 0);
          result.addElements(result.size(), pattern);
        }
      }
    }
    return result.toLongArray();
  }

  private PatternSet getProjection(int mask) {
    return (columnMask & ~mask) == 0
        ? this
        : projections.computeIfAbsent(
            mask, _ -> new PatternSet(sizeLimit, mask).addPatterns(toArray()));
  }

  private void widenPatterns() {
    Set<Key> previous = patterns;
    columnMask &=
        ~WIDENING_ORDER.stream().filter(bit -> (columnMask & bit) != 0).findFirst().orElseThrow();
    patterns = new LinkedHashSet<>();
    boundMasks = 0;
    previous.forEach(pattern -> addPattern(pattern.toArray(), 0));
  }
}

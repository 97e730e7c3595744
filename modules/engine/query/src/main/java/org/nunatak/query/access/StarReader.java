package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.StarCache.Rows;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * Looks up nodes with known predicates. When it must ask another node, it fetches the whole {@link
 * Star}, so that all lookups of a subject, or many levels of a path, cost one message per node.
 */
final class StarReader implements RowReader {
  /** A larger batch amortizes its messages, and later filters may discard most of its subjects. */
  private static final int MAX_PREFIX_COUNT = 2048;

  private final ClusterReader reader;
  private final StarCache cache;

  private final IndexOrder order;
  private final Star star;
  private final int nodeColumn;
  private final int predicateColumn;
  private Prefixes prefixes = Prefixes.EMPTY_PREFIX;

  /** The rows that include those of each prefix; null while {@link #reader} serves the read. */
  private Rows @Nullable [] rowsByPrefix;

  private int prefixIndex;
  private int rowOffset;

  /** Set once a star proved too large for one page. */
  private boolean isDisabled;

  /** {@code star} includes the predicate of every prefix, and no other in the POS order. */
  StarReader(ClusterReader reader, StarCache cache, IndexOrder order, Star star) {

    this.reader = reader;
    this.cache = cache;
    this.order = order;
    this.star = star;
    nodeColumn = Star.getNodeColumn(order);
    predicateColumn = Star.getPredicateColumn(order);
  }

  @Override
  public void seekPrefixes(Prefixes newPrefixes, int firstIndex) {
    prefixes = newPrefixes;
    prefixIndex = firstIndex;
    rowOffset = 0;
    boolean isApplicable =
        !isDisabled
            && newPrefixes.length() >= Star.TARGET_COLUMN
            && newPrefixes.count() <= MAX_PREFIX_COUNT;
    rowsByPrefix = null;
    if (!isApplicable || !seekStars()) {
      reader.seekPrefixes(newPrefixes, firstIndex);
    }
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    rowsByPrefix = null;
    reader.seekIntervals(intervals);
  }

  @Override
  public void expectManyRows() {
    reader.expectManyRows();
  }

  @Override
  public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
    if (rowsByPrefix == null) {
      return reader.readRows(columns, prefixIndexes, limit);
    }
    int rowCount = 0;
    for (; prefixIndex < prefixes.count(); prefixIndex++, rowOffset = 0) {
      Rows rows = rowsByPrefix[prefixIndex];
      for (; rows.start() + rowOffset < rows.end(); rowOffset++) {
        if (rowCount == limit) {
          return rowCount;
        }
        int row = rows.start() + rowOffset;
        if (hasPrefix(rows.columns(), row)) {
          for (int column = prefixes.length(); column < columns.length; column++) {
            if (columns[column] != null) {
              columns[column][rowCount] = rows.columns()[column][row];
            }
          }
          prefixIndexes[rowCount++] = prefixIndex;
        }
      }
    }
    return rowCount;
  }

  private boolean hasPrefix(long[][] columns, int row) {
    for (int column = 0; column < prefixes.length(); column++) {
      if (column != nodeColumn && columns[column][row] != prefixes.columns()[column][prefixIndex]) {
        return false;
      }
    }
    return true;
  }

  /**
   * Starts the read from stars, and fetches those that are not cached. Returns false if they are
   * too large or all on this node.
   */
  private boolean seekStars() {
    Rows[] found = new Rows[prefixes.count()];
    long[] missingNodes = findRows(found);
    if (missingNodes.length > 0 && reader.readsDirectly(prefixes, prefixIndex)) {
      return false;
    }
    if (missingNodes.length > 0 && !fetchRows(missingNodes, found)) {
      isDisabled = true;
      // If the prefixes of the stars are the requested ones, the reader continues after its pages.
      return star.predicates().length == 1
          && prefixes.length() == Star.TARGET_COLUMN
          && missingNodes.length == prefixes.count();
    }
    rowsByPrefix = found;
    return true;
  }

  /** Fills the null elements of {@code found} from the query's cache; returns the missing nodes. */
  private long[] findRows(Rows[] found) {
    long[] nodes = prefixes.columns()[nodeColumn];
    LongArrayList missingNodes = new LongArrayList();
    for (int i = prefixIndex; i < found.length; i++) {
      if (found[i] == null) {
        found[i] = cache.findRows(nodes[i], prefixes.columns()[predicateColumn][i]);
      }
      if (found[i] == null && (missingNodes.isEmpty() || missingNodes.topLong() != nodes[i])) {
        missingNodes.add(nodes[i]);
      }
    }
    return missingNodes.toLongArray();
  }

  /** Fills the null elements of {@code found}, and returns false if one round does not suffice. */
  private boolean fetchRows(long[] missingNodes, Rows[] found) {
    List<SpanMessages.Page> pages =
        reader.readInOneRound(
            star.createPrefixes(order, missingNodes),
            level -> addStars(level.nodes(), List.of(level.page())));
    if (pages == null) {
      return false;
    }
    Rows[] fetched = addStars(missingNodes, pages);
    for (int i = prefixIndex, next = 0; i < found.length; i++) {
      if (found[i] == null) {
        while (missingNodes[next] != prefixes.columns()[nodeColumn][i]) {
          next++;
        }
        found[i] = fetched[next];
      }
    }
    return true;
  }

  private Rows[] addStars(long[] nodes, List<SpanMessages.Page> pages) {
    return cache.addPages(order, star, nodes, pages);
  }
}

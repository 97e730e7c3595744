package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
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

  private final ClusterSource source;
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
  StarReader(ClusterSource source, ClusterReader reader, IndexOrder order, Star star) {
    this.source = source;

    this.reader = reader;
    this.cache = source.getStars().getCache(order);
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
            && newPrefixes.count() > firstIndex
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
    long predicate = prefixes.columns()[predicateColumn][0];
    int uncachedCount = missingNodes.length;
    if (uncachedCount > 0 && source.getStars().awaitAnnouncedRows(order, predicate, missingNodes)) {
      missingNodes = findRows(found);
    }
    if (missingNodes.length > 0) {
      long[] nodes = source.getOperations().pathHints.addLikelyNodes(order, star, missingNodes);
      if (!fetchRows(nodes, found)) {
        isDisabled = true;
        // If the stars have exactly the requested prefixes, the reader continues after its pages.
        return star.predicates().length == 1
            && prefixes.length() == Star.TARGET_COLUMN
            && missingNodes.length == prefixes.count()
            && nodes.length == missingNodes.length;
      }
    }
    rowsByPrefix = found;
    inspectRows(found);
    return true;
  }

  /** Traces the rows of a read, learns its path edges, and starts the lookups that follow it. */
  private void inspectRows(Rows[] found) {
    int arrivalHop = 0;
    for (int i = prefixIndex; i < found.length; i++) {
      arrivalHop = Math.max(arrivalHop, found[i].arrivalHop());
    }
    source.getStars().traceArrival(arrivalHop);
    if (prefixIndex == 0 && PathHints.isApplicable(order, star, found.length)) {
      StarTargets targets = new StarTargets(order, star);
      for (int i = 0; i < found.length; i++) {
        found[i].addTargetsTo(targets);
        source
            .getOperations()
            .pathHints
            .recordEdges(
                prefixes.columns()[nodeColumn][i],
                star,
                targets.takePathNodes(new LongOpenHashSet(1)));
      }
    }
    // The next lookup reads one link by itself. Several would take one round each.
    if (prefixIndex == 0 && star.links().size() > 1) {
      StarTargets targets = new StarTargets(order, star);
      for (Rows rows : found) {
        rows.addTargetsTo(targets);
      }
      for (Star.Link link : star.links()) {
        source
            .getStars()
            .prefetchStars(
                link,
                source.getLocalData().selectRemoteNodes(link, targets.getLinkedNodes(link)),
                source.needsTerms());
      }
    }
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
  private boolean fetchRows(long[] nodes, Rows[] found) {
    List<SpanMessages.Page> pages =
        reader.readInOneRound(star.createPrefixes(order, nodes), star.hasSuccessors());
    if (pages == null) {
      return false;
    }
    Rows[] fetched = cache.addPages(order, star.predicates(), nodes, pages, 0);
    for (int i = prefixIndex; i < found.length; i++) {
      if (found[i] == null) {
        found[i] = fetched[Arrays.binarySearch(nodes, prefixes.columns()[nodeColumn][i])];
      }
    }
    return true;
  }
}

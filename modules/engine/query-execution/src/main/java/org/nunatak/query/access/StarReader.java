package org.nunatak.query.access;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.StarCache.Rows;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Looks up nodes in the stars that the query has fetched or is fetching. For the others it starts
 * the {@link FetchTree}s of those nodes, or reads their whole {@link Star} if no lookup follows.
 */
final class StarReader implements RowReader {
  /** A larger batch amortizes its messages, and later filters may discard most of its subjects. */
  private static final int MAX_PREFIX_COUNT = 2048;

  /** The statements of more nodes may exceed one reply, which would then be wasted. */
  private static final int MAX_REUSED_NODE_COUNT = 16;

  private final ClusterSource source;
  private final ClusterReader reader;
  private final StarCache cache;

  private final IndexOrder order;
  private final Star star;
  private final Supplier<List<FetchTree>> trees;
  private final int nodeColumn;
  private final int predicateColumn;
  private Prefixes prefixes = Prefixes.EMPTY_PREFIX;

  /** The rows that include those of each prefix; null while {@link #reader} serves the read. */
  private Rows @Nullable [] rowsByPrefix;

  /** The intervals within the only prefix that the read is limited to. */
  private @Nullable List<KeyInterval> intervals;

  private int intervalIndex;
  private int prefixIndex;
  private int rowOffset;

  /** Set once a star proved too large for one page, or is expected to be. */
  private boolean isDisabled;

  /**
   * {@code star} includes the predicate of every prefix, and no other in the POS order. {@code
   * trees} supplies what the query reads from the same nodes.
   */
  StarReader(
      ClusterSource source,
      ClusterReader reader,
      IndexOrder order,
      Star star,
      Supplier<List<FetchTree>> trees) {
    this.trees = trees;
    this.source = source;

    this.reader = reader;
    this.cache = source.getStars().getCache();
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
    intervals = null;
    boolean isApplicable =
        !isDisabled
            && newPrefixes.length() >= (star.hasAllPredicates() ? 1 : Star.PREFIX_LENGTH)
            && newPrefixes.count() > firstIndex
            && newPrefixes.count() <= MAX_PREFIX_COUNT;
    rowsByPrefix = null;
    if (!isApplicable || !seekStars()) {
      reader.seekPrefixes(newPrefixes, firstIndex);
    }
  }

  @Override
  public void seekIntervals(List<KeyInterval> newIntervals) {
    rowsByPrefix = null;
    Prefixes prefix = isDisabled ? null : findSubjectPrefix(newIntervals);
    if (prefix != null) {
      prefixes = prefix;
      prefixIndex = 0;
      rowOffset = 0;
      intervals = newIntervals;
      intervalIndex = 0;
      var _ = seekStars();
    }
    if (rowsByPrefix == null) {
      reader.seekIntervals(newIntervals);
    }
  }

  /** Returns the subject and the predicate of the star that all {@code keys} have, or null. */
  private @Nullable Prefixes findSubjectPrefix(List<KeyInterval> keys) {
    if (order != IndexOrder.SPO || keys.isEmpty() || star.hasAllPredicates()) {
      return null;
    }
    Key start = keys.getFirst().start();
    Prefixes prefix =
        new Prefixes(new long[][] {{start.first()}, {start.second()}}, Star.PREFIX_LENGTH, 1);
    return Star.includesPredicate(star.predicates(), start.second())
            && prefix.getInterval(0).encloses(keys.getLast())
        ? prefix
        : null;
  }

  /** An object may have millions of statements, of which the replicas then skip most. */
  @Override
  public boolean setRunFilter(RunFilter filter) {
    isDisabled |= order == IndexOrder.OSP;
    return isDisabled && reader.setRunFilter(filter);
  }

  @Override
  public void setFilterHint(long value) {
    reader.setFilterHint(value);
  }

  @Override
  public void expectManyRows() {
    isDisabled = true;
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
        if (hasPrefix(rows.columns(), row) && isInIntervals(rows.columns(), row)) {
          for (int column = 0; intervals != null && column < prefixes.length(); column++) {
            if (columns[column] != null) {
              columns[column][rowCount] = prefixes.columns()[column][0];
            }
          }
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

  /** The rows of a prefix ascend, so each call skips the intervals before its row. */
  private boolean isInIntervals(long[][] columns, int row) {
    if (intervals == null) {
      return true;
    }
    Key key =
        new Key(
            prefixes.columns()[0][0], prefixes.columns()[1][0], columns[2][row], columns[3][row]);
    while (intervalIndex < intervals.size()
        && intervals.get(intervalIndex).end().compareTo(key) <= 0) {
      intervalIndex++;
    }
    return intervalIndex < intervals.size()
        && intervals.get(intervalIndex).start().compareTo(key) <= 0;
  }

  /**
   * Starts the read from stars, and fetches those that are not cached. Returns false if {@link
   * #reader} must read the prefixes from their start.
   */
  private boolean seekStars() {
    Rows[] found = new Rows[prefixes.count()];
    long[] missingNodes = findRows(found);
    boolean isLocal = missingNodes.length > 0 && reader.readsDirectly(prefixes, prefixIndex);
    if (missingNodes.length > 0 && !isLocal) {
      startTrees(missingNodes);
    }
    // A fetch of local nodes brings the announcements of the later lookups.
    if (missingNodes.length > 0
        && source.getStars().awaitFetches(order, getPredicate(prefixIndex), missingNodes)) {
      missingNodes = findRows(found);
    }
    traceRows(found);
    if (missingNodes.length > 0 && (isLocal || star.hasAllPredicates())) {
      return false;
    }
    for (int index = prefixIndex; index < found.length; index++) {
      SpanMessages.Page firstPage = found[index] == null ? null : found[index].firstPage();
      if (firstPage != null) {
        return tryResumeRead(found[index], firstPage);
      }
    }
    if (missingNodes.length > 0 && !fetchRows(missingNodes, found)) {
      isDisabled = true;
      // If the stars have exactly the requested prefixes, the reader continues after its pages.
      return star.predicates().length == 1
          && prefixes.length() == Star.PREFIX_LENGTH
          && missingNodes.length == prefixes.count();
    }
    rowsByPrefix = found;
    recordPathEdges(found);
    return true;
  }

  /** Returns the predicate of a prefix, which stands for all if the star has all. */
  private long getPredicate(int index) {
    return star.hasAllPredicates() ? Star.NO_PREDICATE : prefixes.columns()[predicateColumn][index];
  }

  /** Starts the trees of the sorted {@code nodes}, unless one plain read does the same. */
  private void startTrees(long[] nodes) {
    long predicate = getPredicate(prefixIndex);
    if (source.getStars().hasRequested(order, predicate, nodes)) {
      return;
    }
    source.startFetch(source.getStars().takeDeferredTasks(order, predicate));
    // A lookup of a subject and an object needs few of that object's statements.
    if (nodes.length > TreeRead.MAX_NODE_COUNT
        || (order == IndexOrder.OSP && prefixes.length() > 1)
        || source.getStars().hasRequested(order, predicate, nodes)) {
      return;
    }
    FetchTree ownTree = FetchTree.of(order, star);
    List<FetchTree.Task> tasks = new ArrayList<>();
    for (FetchTree tree : trees.get()) {
      if (tree.order() == order
          && !tree.star().isPath()
          && !star.isPath()
          && (order != IndexOrder.POS
              || Arrays.equals(tree.star().predicates(), star.predicates()))) {
        ownTree = ownTree.mergeTree(tree);
      } else {
        tasks.add(new FetchTree.Task(tree, nodes));
      }
    }
    // A plain read of all predicates is not cached, and inference repeats it in many branches.
    boolean isReusable = star.hasAllPredicates() && nodes.length <= MAX_REUSED_NODE_COUNT;
    if (ownTree.hasSuccessors() || !tasks.isEmpty() || isReusable) {
      tasks.addFirst(new FetchTree.Task(ownTree, nodes));
      source.getStars().startTasks(tasks, source.needsTerms());
    }
  }

  /** Lets {@link #reader} continue after {@code firstPage}, if that is of the only prefix. */
  private boolean tryResumeRead(Rows rows, SpanMessages.Page firstPage) {
    boolean isSamePrefix =
        prefixes.count() == 1
            && prefixes.length() == (rows.predicates().length == 0 ? 1 : Star.PREFIX_LENGTH);
    if (isSamePrefix) {
      reader.resumeRead(prefixes, firstPage);
    }
    return isSamePrefix;
  }

  private void traceRows(Rows[] found) {
    int arrivalHop = 0;
    for (Rows rows : found) {
      arrivalHop = rows == null ? arrivalHop : Math.max(arrivalHop, rows.arrivalHop());
    }
    source.getStars().traceArrival(arrivalHop);
  }

  private void recordPathEdges(Rows[] found) {
    if (prefixIndex > 0 || !PathHints.isApplicable(order, star, found.length)) {
      return;
    }
    for (int index = 0; index < found.length; index++) {
      Rows rows = found[index];
      LongArrayList targets = new LongArrayList();
      for (int row = rows.start(); row < rows.end(); row++) {
        if (Longs.contains(star.followedPredicates(), rows.columns()[predicateColumn][row])) {
          targets.add(rows.columns()[Star.getTargetColumn(order)][row]);
        }
      }
      source
          .getOperations()
          .pathHints
          .recordEdges(
              prefixes.columns()[nodeColumn][index],
              star,
              Star.sortDistinct(targets.toLongArray()));
    }
  }

  /** Fills the null elements of {@code found} from the query's cache; returns the missing nodes. */
  private long[] findRows(Rows[] found) {
    long[] nodes = prefixes.columns()[nodeColumn];
    LongArrayList missingNodes = new LongArrayList();
    for (int i = prefixIndex; i < found.length; i++) {
      if (found[i] == null) {
        found[i] =
            order == IndexOrder.SPO && !Star.canBeSubject(nodes[i])
                ? StarCache.NO_ROWS
                : cache.findRows(order, nodes[i], getPredicate(i));
      }
      if (found[i] == null && (missingNodes.isEmpty() || missingNodes.topLong() != nodes[i])) {
        missingNodes.add(nodes[i]);
      }
    }
    return missingNodes.toLongArray();
  }

  /** Fills the null elements of {@code found}, and returns false if one round does not suffice. */
  private boolean fetchRows(long[] nodes, Rows[] found) {
    List<SpanMessages.Page> pages = reader.readInOneRound(star.createPrefixes(order, nodes));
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

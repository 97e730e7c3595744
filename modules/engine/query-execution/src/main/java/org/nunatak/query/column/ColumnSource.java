package org.nunatak.query.column;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.query.access.FetchTree;
import org.nunatak.query.access.LocalSource;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.Star;
import org.nunatak.query.access.StatementSource;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermIds;

/**
 * Reads from this node's copies whatever they have as a whole column, and everything else from
 * {@code base}. It notes the columns that one query looks up.
 */
public final class ColumnSource implements StatementSource {
  private final StatementSource base;
  private final @Nullable LocalRead copyRead;
  private final LongPredicate isFixedConstant;
  private final Consumer<Column> columnListener;
  private final Map<Column, Boolean> isServedByColumn = new ConcurrentHashMap<>();

  /**
   * Creates the source of one run.
   *
   * @param isFixedConstant tests for the IDs that all queries of the shape have, such as classes
   * @param columnListener receives each column at its first lookup
   */
  public ColumnSource(
      StatementSource base,
      @Nullable LocalRead copyRead,
      LongPredicate isFixedConstant,
      Consumer<Column> columnListener) {
    this.isFixedConstant = isFixedConstant;
    this.base = base;
    this.copyRead = copyRead;
    this.columnListener = columnListener;
  }

  /** Returns {@code source} without this decorator. */
  public static StatementSource unwrapSource(StatementSource source) {
    return source instanceof ColumnSource columns ? columns.base : source;
  }

  @Override
  public boolean isLocal() {
    return base.isLocal();
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    return order == IndexOrder.SPO || order == IndexOrder.POS
        ? new ColumnReader(this, order, () -> base.openReader(order))
        : base.openReader(order);
  }

  @Override
  public RowReader openStarReader(IndexOrder order, Star star, Supplier<List<FetchTree>> trees) {
    if (order == IndexOrder.OSP) {
      return base.openStarReader(order, star, () -> selectRemoteTrees(trees.get()));
    }
    return new ColumnReader(
        this, order, () -> base.openStarReader(order, star, () -> selectRemoteTrees(trees.get())));
  }

  @Override
  public void startFetch(List<FetchTree.Task> tasks) {
    base.startFetch(
        selectRemoteTasks(tasks).stream()
            .map(task ->
                new FetchTree.Task(task.tree(), selectRemoteNodes(task.tree(), task.nodes())))
            .toList());
  }

  /** Returns {@code tasks} without the subtrees whose predicates the copies serve. */
  public List<FetchTree.Task> selectRemoteTasks(List<FetchTree.Task> tasks) {
    List<FetchTree.Task> remoteTasks = new ArrayList<>();
    for (FetchTree.Task task : tasks) {
      selectRemoteTrees(List.of(task.tree()))
          .forEach(tree -> remoteTasks.add(new FetchTree.Task(tree, task.nodes())));
    }
    return remoteTasks;
  }

  private List<FetchTree> selectRemoteTrees(List<FetchTree> trees) {
    return copyRead == null
        ? trees
        : trees.stream()
            .filter(this::isRemote)
            .map(tree -> tree.retainBranches(this::isRemote))
            .toList();
  }

  private long[] selectRemoteNodes(FetchTree tree, long[] nodes) {
    return copyRead == null || tree.order() != IndexOrder.POS
        ? nodes
        : Arrays.stream(nodes)
            .filter(node ->
                !servesObjectColumn(
                    new Column(tree.star().predicates()[0], Column.Kind.ONE_OBJECT, node)))
            .toArray();
  }

  @Override
  public long[] estimateRowCounts(IndexOrder order, Prefixes prefixes) {
    if (order != IndexOrder.SPO || !servesSubjects(ColumnReader.findPredicate(order, prefixes))) {
      return base.estimateRowCounts(order, prefixes);
    }
    return getCopySource()
        .estimateRowCounts(ColumnRead.PSO_ORDER, ColumnReader.swapColumns(prefixes));
  }

  @Override
  public long estimateRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return Futures.await(requestRowCount(order, intervals));
  }

  @Override
  public CompletableFuture<Long> requestRowCount(IndexOrder order, List<KeyInterval> intervals) {
    if (order != IndexOrder.SPO || !servesSubjects(ColumnReader.findPredicate(order, intervals))) {
      return base.requestRowCount(order, intervals);
    }
    return getCopySource()
        .requestRowCount(ColumnRead.PSO_ORDER, ColumnReader.swapColumns(intervals));
  }

  @Override
  public long estimateObjectCount(long predicate) {
    return base.estimateObjectCount(predicate);
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return base.sampleKeys(order, intervals, count);
  }

  /**
   * Notes a lookup of {@code predicate} in the SPO or POS order, and returns whether the copies
   * serve it.
   */
  boolean lookUpColumn(IndexOrder order, long predicate) {
    if (!isStored(predicate)) {
      return false;
    }
    return isServedByColumn.computeIfAbsent(
        new Column(
            predicate, order == IndexOrder.SPO ? Column.Kind.BY_SUBJECT : Column.Kind.BY_OBJECT),
        column -> {
          columnListener.accept(column);
          return servesColumn(order, predicate);
        });
  }

  /**
   * Returns the column of the one fixed object that all of {@code prefixes} have with {@code
   * predicate}, or null.
   */
  @Nullable Column findObjectColumn(IndexOrder order, long predicate, Prefixes prefixes) {
    long object = ColumnReader.findCommonValue(prefixes, order == IndexOrder.SPO ? 2 : 1);
    return isStored(predicate) && isStored(object) && isFixedConstant.test(object)
        ? new Column(predicate, Column.Kind.ONE_OBJECT, object)
        : null;
  }

  /** Like {@link #lookUpColumn}, for a result of {@link #findObjectColumn}. */
  boolean lookUpObjectColumn(Column column) {
    return isServedByColumn.computeIfAbsent(
        column,
        _ -> {
          columnListener.accept(column);
          return servesObjectColumn(column);
        });
  }

  private boolean servesObjectColumn(Column column) {
    return copyRead != null && copyRead.getServedSpans().contains(column.getObjectSpan());
  }

  private static boolean isStored(long id) {
    return id != TermIds.UNBOUND && !TermIds.isLocal(id);
  }

  LocalSource getCopySource() {
    return new LocalSource(requireNonNull(copyRead));
  }

  private boolean isRemote(FetchTree tree) {
    long[] predicates = tree.star().predicates();
    return predicates.length == 0
        || !Arrays.stream(predicates).allMatch(predicate -> servesColumn(tree.order(), predicate));
  }

  boolean servesColumn(IndexOrder order, long predicate) {
    return order == IndexOrder.SPO
        ? servesSubjects(predicate)
        : copyRead != null
            && copyRead.getServedSpans().contains(Column.createSpan(Keyspace.POS, predicate));
  }

  private boolean servesSubjects(long predicate) {
    return copyRead instanceof ColumnRead read && read.subjectPredicates().contains(predicate);
  }
}

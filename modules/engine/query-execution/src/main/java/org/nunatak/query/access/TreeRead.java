package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.protocol.SpanSet;
import org.nunatak.query.access.FetchMessages.Level;
import org.nunatak.query.access.FetchMessages.Options;
import org.nunatak.query.access.FetchMessages.Reply;
import org.nunatak.query.access.FetchMessages.Request;
import org.nunatak.query.access.FetchTree.Task;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.table.Buffers;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * Answers one fetch request on a replica. It reads the trees breadth-first as far as it serves
 * their keys, and forwards the rest.
 */
final class TreeRead {
  /** More nodes amortize their round, and a LIMIT may end the query before it needs them. */
  static final int MAX_NODE_COUNT = 512;

  /** The bound on the rows and prefixes of one reply, which is read on the network thread. */
  private static final int MAX_WORK = 8192;

  /** The nodes of a path that one chain of replicas follows. */
  private static final int MAX_PATH_NODE_COUNT = 512;

  /** The nodes that have reached one tree. */
  private static final class Frontier {
    final FetchTree tree;
    final LongSet seenNodes = new LongOpenHashSet();
    final LongArrayList remoteNodes = new LongArrayList();

    Frontier(FetchTree tree) {
      this.tree = tree;
    }
  }

  private final SpanOperations operations;
  private final SpanSet servedSpans;
  private final ReplyAddress address;
  private final Options options;
  private final PageRead pages;
  private final IdentityHashMap<FetchTree, Frontier> frontiersByTree = new IdentityHashMap<>(8);
  private final List<Frontier> frontiers = new ArrayList<>();
  private final ArrayDeque<Task> queue = new ArrayDeque<>();
  private final List<Level> levels = new ArrayList<>();
  private int remainingWork = MAX_WORK;

  private TreeRead(
      SpanOperations operations, LocalRead read, ReplyAddress address, Options options) {
    this.operations = operations;
    this.address = address;
    this.options = options;
    servedSpans = read.getServedSpans();
    pages = new PageRead(operations, read, options.needsTerms());
  }

  static Reply answerRequest(
      SpanOperations operations, LocalRead read, ReplyAddress address, Request request) {
    return new TreeRead(operations, read, address, request.options()).readTasks(request.tasks());
  }

  private Reply readTasks(List<Task> tasks) {
    for (Task task : tasks) {
      Frontier frontier = getFrontier(task.tree());
      addNodes(frontier, task.nodes());
      frontier.seenNodes.addAll(LongArrayList.wrap(task.visitedNodes()));
      // The sender had an outdated route, and forwarding those nodes again could form a cycle.
      frontier.remoteNodes.clear();
    }
    while (!queue.isEmpty()) {
      readLevel(queue.remove());
    }
    List<Task> remoteTasks = new ArrayList<>();
    for (Frontier frontier : frontiers) {
      if (!frontier.remoteNodes.isEmpty() && frontier.remoteNodes.size() <= MAX_NODE_COUNT) {
        remoteTasks.add(
            new Task(
                frontier.tree,
                Star.sortDistinct(frontier.remoteNodes.toLongArray()),
                frontier.tree.star().isPath()
                    ? Star.sortDistinct(frontier.seenNodes.toLongArray())
                    : Buffers.NO_LONGS));
      }
    }
    return operations.taskRouter.finishReply(
        levels, pages.buildAttachment(), remoteTasks, address, options);
  }

  private Frontier getFrontier(FetchTree tree) {
    return frontiersByTree.computeIfAbsent(
        tree,
        _ -> {
          frontiers.add(new Frontier(tree));
          return frontiers.getLast();
        });
  }

  /** Queues those of the sorted {@code nodes} that are new and served here. */
  private void addNodes(Frontier frontier, long[] nodes) {
    FetchTree tree = frontier.tree;
    LongArrayList servedNodes = new LongArrayList();
    for (long node : nodes) {
      if ((tree.order() != IndexOrder.SPO || Star.canBeSubject(node))
          && frontier.seenNodes.add(node)) {
        boolean isServed = servedSpans.contains(tree.star().createSpan(tree.order(), node));
        (isServed ? servedNodes : frontier.remoteNodes).add(node);
      }
    }
    if (!servedNodes.isEmpty()) {
      queue.add(new Task(tree, servedNodes.toLongArray()));
    }
  }

  private void readLevel(Task task) {
    FetchTree tree = task.tree();
    Star star = tree.star();
    Prefixes prefixes = star.createPrefixes(tree.order(), task.nodes());
    int rowLimit = remainingWork - prefixes.count();
    if (rowLimit <= 0) {
      return;
    }
    boolean isResumable = prefixes.count() == 1;
    PageBuilder rows =
        pages.createBuilder(
            tree.order(),
            new Probe(0, prefixes),
            isResumable ? Math.min(rowLimit, ClusterReader.FIRST_PAGE_ROW_COUNT) : rowLimit);
    Page page = rows.readPage(KeyInterval.ALL, star.getColumnMask());
    remainingWork -= prefixes.count() + page.rowCount();
    if (page.resumeKey() == null || isResumable) {
      pages.attachTerms(tree.order(), star, rows, star.getColumnMask());
      levels.add(new Level(tree.order(), star.predicates(), task.nodes(), page));
    }
    if (page.resumeKey() == null && tree.hasSuccessors()) {
      followRows(tree, rows);
    }
  }

  private void followRows(FetchTree tree, PageBuilder rows) {
    Frontier frontier = getFrontier(tree);
    if (tree.star().isPath() && frontier.seenNodes.size() < MAX_PATH_NODE_COUNT) {
      addNodes(frontier, selectTargets(tree.order(), rows, null, tree.star().followedPredicates()));
    }
    LongSet acceptedNodes = findAcceptedNodes(tree, rows);
    for (FetchTree.Branch branch : tree.branches()) {
      long[] predicates =
          branch.predicate() == Star.NO_PREDICATE
              ? Buffers.NO_LONGS
              : new long[] {branch.predicate()};
      addNodes(
          getFrontier(branch.tree()), selectTargets(tree.order(), rows, acceptedNodes, predicates));
    }
  }

  /** Returns the nodes that satisfy all requirements, or null if there is no requirement. */
  private static @Nullable LongSet findAcceptedNodes(FetchTree tree, PageBuilder rows) {
    IndexOrder order = tree.order();
    LongSet acceptedNodes = null;
    for (FetchTree.Requirement requirement : tree.requirements()) {
      LongSet candidates = acceptedNodes;
      acceptedNodes = new LongOpenHashSet();
      for (int row = 0; row < rows.getRowCount(); row++) {
        long node = rows.getValue(row, Star.getNodeColumn(order));
        if (rows.getValue(row, Star.getPredicateColumn(order)) == requirement.predicate()
            && requirement.acceptsTarget(rows.getValue(row, Star.getTargetColumn(order)))
            && (candidates == null || candidates.contains(node))) {
          acceptedNodes.add(node);
        }
      }
    }
    return acceptedNodes;
  }

  /** Returns the sorted targets of {@code nodes}, or of all nodes; none if they are too many. */
  private static long[] selectTargets(
      IndexOrder order, PageBuilder rows, @Nullable LongSet nodes, long[] predicates) {
    LongArrayList targets = new LongArrayList();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (Star.includesPredicate(predicates, rows.getValue(row, Star.getPredicateColumn(order)))
          && (nodes == null || nodes.contains(rows.getValue(row, Star.getNodeColumn(order))))) {
        targets.add(rows.getValue(row, Star.getTargetColumn(order)));
      }
    }
    long[] distinctTargets = Star.sortDistinct(targets.toLongArray());
    return distinctTargets.length <= MAX_NODE_COUNT ? distinctTargets : Buffers.NO_LONGS;
  }
}

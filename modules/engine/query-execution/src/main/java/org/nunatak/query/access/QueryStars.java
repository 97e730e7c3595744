package org.nunatak.query.access;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.gateway.read.ReplyAddress;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.protocol.Futures;
import org.nunatak.query.access.FetchMessages.Announcement;
import org.nunatak.query.access.FetchMessages.Level;
import org.nunatak.query.access.FetchMessages.Options;
import org.nunatak.query.access.FetchMessages.Reply;
import org.nunatak.query.access.FetchMessages.Request;
import org.nunatak.query.access.FetchMessages.RootRequest;
import org.nunatak.query.access.FetchTree.Task;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/**
 * The stars that one query has received, and the fetches that will bring more. A waiting reader
 * repeats each late fetch, with its subtrees, on another replica. Thread-safe.
 */
final class QueryStars implements ForwardedReads.Mailbox<Reply> {

  /** A query with more fetches is long, and their latency does not matter. */
  private static final int MAX_FETCH_COUNT = 256;

  /**
   * The trees that different replicas defer with equal keys are copies of one tree, or nearly so.
   */
  private record StarKey(IndexOrder order, List<Long> predicates, int branchCount) {}

  /** The request of one replica. */
  private static final class Fetch {
    final Request request;
    final long replicaId;

    final CompletableFuture<Void> completion;
    final long startNanos = System.nanoTime();

    /** Whether a call of the coordinator, which has its own hedges, is reading the tasks. */
    boolean isCalled;

    Fetch(Request request, long replicaId, CompletableFuture<Void> completion, boolean isCalled) {
      this.request = request;
      this.replicaId = replicaId;
      this.completion = completion;
      this.isCalled = isCalled;
    }
  }

  private final SpanOperations operations;
  private final TaskRouter router;
  private final long snapshot;
  private final StarCache cache = new StarCache();

  // Guarded by this.
  private final List<Fetch> fetches = new ArrayList<>();
  private final Map<Long, CompletableFuture<Boolean>> answersByTicket = new HashMap<>();
  private final Map<StarKey, Task> deferredTasks = new LinkedHashMap<>();
  private int untracedCallCount;
  private @Nullable ReplyAddress address;

  QueryStars(SpanOperations operations, long snapshot) {
    this.operations = operations;
    this.router = operations.taskRouter;
    this.snapshot = snapshot;
  }

  StarCache getCache() {
    return cache;
  }

  /** Starts those parts of {@code tasks} whose stars are neither cached nor requested. */
  void startTasks(List<Task> tasks, boolean needsTerms) {
    List<Task> newTasks = selectNewTasks(tasks);
    if (!newTasks.isEmpty() && router.isEnabled()) {
      callReplicas(new Request(newTasks, createOptions(needsTerms)), null);
    }
  }

  /** See {@link ClusterSource#findIds}. */
  CompletableFuture<long[]> findIds(
      TermBatch terms, List<Task> tasks, boolean needsTerms, Duration timeout) {
    RootRequest root =
        new RootRequest(openAddress(), new Request(tasks, createOptions(needsTerms)));
    return operations.termFetcher.findIds(terms, root, this::addReply, timeout);
  }

  private static Options createOptions(boolean needsTerms) {
    return new Options(needsTerms, 1, RoundTrace.getCurrentHopCount());
  }

  private synchronized List<Task> selectNewTasks(List<Task> tasks) {
    List<Task> newTasks = new ArrayList<>();
    for (Task task : fetches.size() < MAX_FETCH_COUNT ? tasks : List.<Task>of()) {
      long[] nodes = selectNewNodes(task.tree().order(), task.tree().star(), task.nodes());
      if (nodes.length > 0) {
        newTasks.add(task.withNodes(nodes));
      }
    }
    return newTasks;
  }

  private long[] selectNewNodes(IndexOrder order, Star star, long[] nodes) {
    LongArrayList newNodes = new LongArrayList();
    for (long predicate :
        star.hasAllPredicates() ? new long[] {Star.NO_PREDICATE} : star.predicates()) {
      LongSet requestedNodes = findRequestedNodes(order, predicate);
      for (long node : nodes) {
        if ((order != IndexOrder.SPO || Star.canBeSubject(node))
            && !requestedNodes.contains(node)
            && cache.findRows(order, node, predicate) == null) {
          newNodes.add(node);
        }
      }
    }
    return Star.sortDistinct(newNodes.toLongArray());
  }

  /** {@code original} is the fetch that the calls repeat, if any; it ends with the last of them. */
  private void callReplicas(Request request, @Nullable Fetch original) {
    ReplyAddress replyAddress = openAddress();
    List<TaskRouter.Group> groups = router.groupTasks(request.tasks(), replyAddress);
    List<CompletableFuture<Void>> completions = new ArrayList<>(groups.size());
    for (TaskRouter.Group group : groups) {
      Options options = router.createOptions(request.options(), groups, group);
      CompletableFuture<Void> completion = new CompletableFuture<>();
      if (original == null) {
        addFetch(
            new Fetch(
                new Request(group.tasks(), options), group.peer().nodeId(), completion, true));
      }
      completions.add(completion);
      var _ =
          router
              .callReplica(group, replyAddress, options)
              .thenAccept(replies -> replies.forEach(this::addReply))
              .whenComplete((_, _) -> completion.complete(null));
    }
    if (original != null) {
      var _ = Futures.collect(completions).thenRun(() -> original.completion.complete(null));
    }
  }

  private synchronized ReplyAddress openAddress() {
    if (address == null) {
      address = router.getForwardedReads().openMailbox(snapshot, this);
    }
    return address;
  }

  private synchronized void addFetch(Fetch fetch) {
    fetches.add(fetch);
    untracedCallCount += router.countHops(fetch.replicaId);
  }

  @Override
  public void acceptReply(long ticket, @Nullable Reply reply) {
    if (reply != null) {
      addReply(reply);
    }
    getAnswer(ticket).complete(reply != null);
  }

  /** Has false after a refusal. A reply may overtake the one that announces it. */
  private synchronized CompletableFuture<Boolean> getAnswer(long ticket) {
    return answersByTicket.computeIfAbsent(ticket, _ -> new CompletableFuture<>());
  }

  private void addReply(Reply reply) {
    operations.termAttachments.acceptAttachment(reply.terms());
    for (Announcement announcement : reply.announcements()) {
      Fetch fetch =
          new Fetch(
              announcement.request(), announcement.replicaId(), new CompletableFuture<>(), false);
      var _ =
          getAnswer(announcement.ticket())
              .thenAccept(isAnswered -> {
                if (isAnswered) {
                  fetch.completion.complete(null);
                } else {
                  repeatFetch(fetch);
                }
              });
      addFetch(fetch);
    }
    reply.deferredTasks().forEach(this::deferTask);
    // The query may use a level at once, and must then find those that follow from it.
    for (Level level : reply.levels().reversed()) {
      cache.addLevel(level, reply.arrivalHop());
    }
  }

  private synchronized void deferTask(Task task) {
    FetchTree tree = task.tree();
    deferredTasks.merge(
        new StarKey(tree.order(), Longs.asList(tree.star().predicates()), tree.branches().size()),
        task,
        (first, _) ->
            new Task(
                first.tree(),
                Star.sortDistinct(Longs.concat(first.nodes(), task.nodes())),
                Star.sortDistinct(Longs.concat(first.visitedNodes(), task.visitedNodes()))));
  }

  /**
   * Removes and returns the deferred tasks that are not too wide, if one has the stars that the
   * query needs now. Their level is then complete, so the other branches of that level share the
   * round.
   */
  synchronized List<Task> takeDeferredTasks(IndexOrder order, long predicate) {
    List<Task> tasks = new ArrayList<>();
    if (deferredTasks.values().stream().anyMatch(task -> readsPredicate(task, order, predicate))) {
      tasks.addAll(deferredTasks.values());
      tasks.removeIf(task -> task.nodes().length > TreeRead.MAX_NODE_COUNT);
      deferredTasks.clear();
    }
    return tasks;
  }

  /** Returns whether fetches have all stars of {@code predicate} of the sorted {@code nodes}. */
  synchronized boolean hasRequested(IndexOrder order, long predicate, long[] nodes) {
    return findRequestedNodes(order, predicate).containsAll(LongArrayList.wrap(nodes));
  }

  private LongSet findRequestedNodes(IndexOrder order, long predicate) {
    LongSet nodes = new LongOpenHashSet();
    for (Fetch fetch : fetches) {
      for (Task task : fetch.request.tasks()) {
        if (readsPredicate(task, order, predicate)) {
          nodes.addAll(LongArrayList.wrap(task.nodes()));
        }
      }
    }
    return nodes;
  }

  private static boolean readsPredicate(Task task, IndexOrder order, long predicate) {
    return task.tree().order() == order
        && Star.includesPredicate(task.tree().star().predicates(), predicate);
  }

  /**
   * Waits for the fetches of the stars of the sorted {@code nodes}; returns false if there is none.
   */
  boolean awaitFetches(IndexOrder order, long predicate, long[] nodes) {
    List<Fetch> awaited = findFetches(order, predicate, nodes);
    if (awaited.isEmpty()) {
      return false;
    }
    // The query wakes once for all replies.
    CountDownLatch completions = new CountDownLatch(awaited.size());
    awaited.forEach(fetch -> fetch.completion.thenRun(completions::countDown));
    long timeoutNanos = router.getForwardedReads().getReplyTimeout().toNanos();
    // The fetches are in the order of their starts.
    for (Fetch fetch : awaited) {
      Duration remaining = Duration.ofNanos(fetch.startNanos + timeoutNanos - System.nanoTime());
      if (!fetch.completion.isDone()
          && !Uninterruptibles.awaitUninterruptibly(completions, remaining)) {
        repeatFetch(fetch);
      }
    }
    Uninterruptibles.awaitUninterruptibly(completions);
    return true;
  }

  private void repeatFetch(Fetch fetch) {
    synchronized (this) {
      if (fetch.isCalled || fetch.completion.isDone()) {
        return;
      }
      fetch.isCalled = true;
    }
    router.recordLateReply(fetch.replicaId);
    callReplicas(fetch.request, fetch);
  }

  /** Adds the fetches so far to the trace of a query that uses rows of {@code arrivalHop}. */
  synchronized void traceArrival(int arrivalHop) {
    RoundTrace.recordArrival(TaskRouter.METHOD_NAME, arrivalHop, untracedCallCount);
    untracedCallCount = 0;
  }

  /** Returns, for each of the sorted {@code nodes}, the first fetch that has its star. */
  private synchronized List<Fetch> findFetches(IndexOrder order, long predicate, long[] nodes) {
    List<Fetch> matches = new ArrayList<>();
    BitSet coveredIndexes = new BitSet(nodes.length);
    for (Fetch fetch : fetches) {
      int coveredCount = coveredIndexes.cardinality();
      for (Task task : fetch.request.tasks()) {
        for (long node : readsPredicate(task, order, predicate) ? task.nodes() : Buffers.NO_LONGS) {
          int index = Arrays.binarySearch(nodes, node);
          if (index >= 0) {
            coveredIndexes.set(index);
          }
        }
      }
      if (coveredIndexes.cardinality() > coveredCount) {
        matches.add(fetch);
      }
    }
    return matches;
  }
}

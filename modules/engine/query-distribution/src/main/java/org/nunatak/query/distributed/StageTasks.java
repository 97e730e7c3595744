package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.distributed.StageMessages.TaskResult;

/**
 * Hands the pieces of one stage to nodes as these become free, so that each gets work in proportion
 * to its speed. An idle replica takes over a waiting piece, or repeats a late one. The first task
 * to finish a piece supplies all its rows, and no other task supplies any. Performs no I/O. See
 * journal/stage-pieces.md.
 */
final class StageTasks {
  /** The second task uses the cores while the first waits for messages or runs on one thread. */
  private static final int MAX_TASKS_PER_NODE = 2;

  /** A task is late after this multiple of the usual time, and {@link #MIN_DELAY_NANOS}. */
  private static final double LATE_FACTOR = 1.25;

  /**
   * A node that is idle in this stage may have work of other queries, so few pieces are repeated.
   */
  private static final int PIECES_PER_REPEAT = 6;

  /**
   * A task that takes this multiple of the longest finished one, and {@link #MIN_STALLED_NANOS}, is
   * repeated however many others are. Its node may answer pings and yet never finish it.
   */
  private static final double STALLED_FACTOR = 8;

  private static final long MIN_STALLED_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A few round trips, which is what a further node costs. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** One run of the piece {@code pieceIndex} on {@code node}. */
  record Task(int index, int pieceIndex, int node, long startNanos) {}

  /** A task whose rows count, and the time from the start of the stage to its result. */
  record Output(Task task, TaskResult result, long endNanos) {}

  private static final class PieceState {
    final int index;
    final Piece piece;
    final PieceQueue queue;

    /** The running tasks that are expected to finish the piece. */
    final List<Task> awaitedTasks = new ArrayList<>();

    /** The running tasks that may still finish it, but are not waited for. */
    final List<Task> abandonedTasks = new ArrayList<>();

    @Nullable Task firstTask;
    @Nullable Output output;
    boolean hasFailed;

    PieceState(int index, Piece piece, PieceQueue queue) {
      this.index = index;
      this.piece = piece;
      this.queue = queue;
    }
  }

  /** The pieces that have the same nodes. */
  private static final class PieceQueue {
    final BitSet owners;
    final BitSet replicas;

    /** The pieces that have neither an output nor an awaited task, largest first. */
    final Queue<PieceState> waitingPieces =
        new PriorityQueue<>(
            Comparator.comparingDouble((PieceState state) -> -state.piece.size())
                .thenComparingInt(state -> state.index));

    final TaskTimes times = new TaskTimes();

    PieceQueue(Partition partition) {
      owners = partition.owners();
      replicas = partition.replicas();
    }
  }

  /** The times of finished tasks, scaled to a piece of the usual size. */
  private static final class TaskTimes {
    final LongArrayList sortedNanos = new LongArrayList();

    void addTime(long nanos) {
      int index = Collections.binarySearch(sortedNanos, nanos);
      sortedNanos.add(index < 0 ? -index - 1 : index, nanos);
    }

    long getMedianNanos() {
      return sortedNanos.getLong(sortedNanos.size() / 2);
    }

    long getMaxNanos() {
      return sortedNanos.getLong(sortedNanos.size() - 1);
    }
  }

  private final long startNanos;
  private final boolean forcesRepeats;
  private final List<PieceState> pieces = new ArrayList<>();
  private final Map<List<BitSet>, PieceQueue> queuesByNodes = new LinkedHashMap<>();
  private final Set<Task> awaitedTasks = new LinkedHashSet<>();
  private final Multiset<Integer> awaitedTaskCounts = HashMultiset.create();

  /** Includes the tasks that are no longer needed, so that a paused node does not look idle. */
  private final Multiset<Integer> unansweredTaskCounts = HashMultiset.create();

  private final Multiset<Integer> finishedTaskCounts = HashMultiset.create();
  private final TaskTimes times = new TaskTimes();

  /** The nodes that have had a task. */
  private final BitSet usedNodes = new BitSet();

  /** The nodes that have failed a task or lost rows. */
  private final BitSet failedNodes = new BitSet();

  /** The nodes whose task a later one has overtaken. */
  private final BitSet lateNodes = new BitSet();

  private int taskCount;
  private int repeatCount;
  private int openPieceCount;
  private long elapsedNanos;

  /** With {@code forcesRepeats}, every task is late from its start. */
  StageTasks(List<Piece> stagePieces, boolean forcesRepeats, long startNanos) {
    this.startNanos = startNanos;
    this.forcesRepeats = forcesRepeats;
    for (Piece piece : stagePieces) {
      Partition partition = piece.partition();
      PieceQueue queue =
          queuesByNodes.computeIfAbsent(
              List.of(partition.owners(), partition.replicas()), _ -> new PieceQueue(partition));
      pieces.add(new PieceState(pieces.size(), piece, queue));
      queue.waitingPieces.add(pieces.getLast());
    }
    openPieceCount = pieces.size();
  }

  /** Returns the tasks that should start now. */
  List<Task> createTasks(long nowNanos) {
    List<Task> tasks = new ArrayList<>();
    Map<PieceQueue, BitSet> ownersByQueue = findNodesOfWaitingPieces(this::findUsableOwners);
    for (int taskLimit = 1; taskLimit <= MAX_TASKS_PER_NODE; taskLimit++) {
      int limit = taskLimit;
      // The last pieces wait for the first node that is idle, which is rarely a slow one.
      assignPieces(
          ownersByQueue,
          node -> awaitedTaskCounts.count(node) < limit,
          limit > 1 ? 1 : 0,
          tasks,
          nowNanos);
    }
    if (forcesRepeats || nowNanos - startNanos > MIN_DELAY_NANOS) {
      assignPieces(
          findNodesOfWaitingPieces(queue -> queue.replicas), this::isIdle, 0, tasks, nowNanos);
      repeatLatePieces(tasks, nowNanos);
    }
    return tasks;
  }

  private Map<PieceQueue, BitSet> findNodesOfWaitingPieces(Function<PieceQueue, BitSet> finder) {
    return Maps.toMap(
        Iterables.filter(queuesByNodes.values(), queue -> !queue.waitingPieces.isEmpty()),
        finder::apply);
  }

  /** A piece goes to a node that must read remotely only if no replica can take it. */
  private BitSet findUsableOwners(PieceQueue queue) {
    return Stream.of(queue.owners, queue.replicas, usedNodes)
        .map(nodes -> BitSets.subtract(nodes, failedNodes))
        .filter(nodes -> !nodes.isEmpty())
        .findFirst()
        .orElseGet(BitSet::new);
  }

  /**
   * Gives each free node one piece, from the queue with the most waiting pieces per node, provided
   * that those are at least {@code minBacklog}.
   */
  private void assignPieces(
      Map<PieceQueue, BitSet> nodesByQueue,
      IntPredicate isFree,
      double minBacklog,
      List<Task> tasks,
      long nowNanos) {
    BitSet nodes = new BitSet();
    nodesByQueue.values().forEach(nodes::or);
    for (int node : nodes.stream().filter(isFree).toArray()) {
      PieceQueue longestQueue = null;
      double maxBacklog = 0;
      for (Map.Entry<PieceQueue, BitSet> entry : nodesByQueue.entrySet()) {
        double backlog =
            entry.getValue().get(node)
                ? (double) entry.getKey().waitingPieces.size() / entry.getValue().cardinality()
                : 0;
        if (backlog > maxBacklog) {
          maxBacklog = backlog;
          longestQueue = entry.getKey();
        }
      }
      if (longestQueue != null && maxBacklog >= minBacklog) {
        tasks.add(startTask(longestQueue.waitingPieces.remove(), node, nowNanos));
      }
    }
  }

  private boolean isIdle(int node) {
    return !unansweredTaskCounts.contains(node) && !failedNodes.get(node);
  }

  private void repeatLatePieces(List<Task> tasks, long nowNanos) {
    for (Task task : List.copyOf(awaitedTasks)) {
      PieceState state = pieces.get(task.pieceIndex);
      if (state.awaitedTasks.size() == 1 && isLate(state, nowNanos - task.startNanos)) {
        state.queue.replicas.stream()
            .filter(this::isIdle)
            .boxed()
            .max(Comparator.comparingInt(finishedTaskCounts::count))
            .ifPresent(node -> {
              repeatCount++;
              tasks.add(startTask(state, node, nowNanos));
            });
      }
    }
  }

  /** Only pieces on the same nodes have similar sizes, and most others may be empty. */
  private boolean isLate(PieceState state, long runningNanos) {
    if (!times.sortedNanos.isEmpty()
        && runningNanos
            > STALLED_FACTOR * times.getMaxNanos() * state.piece.size() + MIN_STALLED_NANOS) {
      return true;
    }
    if (forcesRepeats
        || 2 * openPieceCount > pieces.size()
        || repeatCount * PIECES_PER_REPEAT >= pieces.size()) {
      return forcesRepeats;
    }
    TaskTimes queueTimes = state.queue.times;
    long usualNanos =
        queueTimes.sortedNanos.isEmpty()
            ? times.getMaxNanos()
            : Math.max(times.getMedianNanos(), queueTimes.getMedianNanos());
    return runningNanos > LATE_FACTOR * usualNanos * state.piece.size() + MIN_DELAY_NANOS;
  }

  private Task startTask(PieceState state, int node, long nowNanos) {
    Task task = new Task(taskCount++, state.index, node, nowNanos);
    state.firstTask = Objects.requireNonNullElse(state.firstTask, task);
    state.awaitedTasks.add(task);
    awaitedTasks.add(task);
    awaitedTaskCounts.add(node);
    unansweredTaskCounts.add(node);
    usedNodes.set(node);
    return task;
  }

  /** Records that {@code task} has ended in any way. */
  void recordReply(Task task) {
    unansweredTaskCounts.remove(task.node);
  }

  /**
   * Accepts the rows of {@code task}, unless another task has finished its piece since it started.
   * Returns the other tasks of the piece, whose results are ignored from now on.
   */
  List<Task> recordResult(Task task, TaskResult result, long nowNanos) {
    PieceState state = pieces.get(task.pieceIndex);
    List<Task> otherTasks = new ArrayList<>(state.awaitedTasks);
    otherTasks.addAll(state.abandonedTasks);
    if (!otherTasks.remove(task)) {
      return List.of();
    }
    if (state.awaitedTasks.isEmpty()) {
      state.queue.waitingPieces.remove(state);
    }
    for (Task awaited : List.copyOf(state.awaitedTasks)) {
      lateNodes.set(awaited.node, lateNodes.get(awaited.node) || awaited.index < task.index);
      stopAwaiting(awaited);
    }
    state.abandonedTasks.clear();
    elapsedNanos = nowNanos - startNanos;
    state.output = new Output(task, result, elapsedNanos);
    openPieceCount--;
    long usualNanos = (long) ((nowNanos - task.startNanos) / state.piece.size());
    times.addTime(usualNanos);
    state.queue.times.addTime(usualNanos);
    finishedTaskCounts.add(task.node);
    return List.copyOf(otherTasks);
  }

  private void stopAwaiting(Task task) {
    awaitedTasks.remove(task);
    awaitedTaskCounts.remove(task.node);
    pieces.get(task.pieceIndex).awaitedTasks.remove(task);
  }

  /**
   * Returns whether the stage can finish without {@code task}, and changes nothing otherwise. A
   * piece survives one failed task, if another node can repeat it.
   */
  boolean recordFailure(Task task) {
    if (!isAwaited(task)) {
      return true;
    }
    PieceState state = pieces.get(task.pieceIndex);
    BitSet nodes = (BitSet) failedNodes.clone();
    nodes.set(task.node);
    // With more failures, a new attempt on the remaining nodes divides the work better.
    if (state.hasFailed
        || !canFinishWithout(nodes)
        || ((nodes.cardinality() > 1 || state.queue.replicas.isEmpty())
            && 2 * nodes.cardinality() >= usedNodes.cardinality())) {
      return false;
    }
    state.hasFailed = true;
    failedNodes.set(task.node);
    abandonTask(task);
    return true;
  }

  /**
   * Returns whether a node is left for each piece that is open or has rows on {@code
   * excludedNodes}. A piece runs only on its own nodes and on those that have had a task.
   */
  boolean canFinishWithout(BitSet excludedNodes) {
    IntPredicate isUsable = node -> !failedNodes.get(node) && !excludedNodes.get(node);
    return usedNodes.stream().anyMatch(isUsable)
        || pieces.stream()
            .filter(state -> state.output == null || isHeldBy(state.output, excludedNodes))
            .allMatch(state ->
                IntStream.concat(state.queue.owners.stream(), state.queue.replicas.stream())
                    .anyMatch(isUsable));
  }

  /** Repeats {@code task} through no fault of its node. */
  void abandonTask(Task task) {
    if (isAwaited(task)) {
      PieceState state = pieces.get(task.pieceIndex);
      stopAwaiting(task);
      state.abandonedTasks.add(task);
      if (state.awaitedTasks.isEmpty()) {
        state.queue.waitingPieces.add(state);
      }
    }
  }

  /** Repeats the running tasks, because they may be waiting for rows that are lost. */
  void abandonRunningTasks() {
    listAwaitedTasks().forEach(this::abandonTask);
  }

  /** Computes the pieces again of which one of {@code lostNodes} holds the rows. */
  void discardOutputs(BitSet lostNodes) {
    failedNodes.or(lostNodes);
    for (PieceState state : pieces) {
      if (state.output != null && isHeldBy(state.output, lostNodes)) {
        state.output = null;
        openPieceCount++;
        state.queue.waitingPieces.add(state);
      }
    }
  }

  private static boolean isHeldBy(Output output, BitSet nodes) {
    return !output.result.isInline() && nodes.get(output.task.node);
  }

  /** Returns the nodes from which rows of the stage must be pulled. */
  BitSet findHolders() {
    return BitSets.collect(
        streamOutputs()
            .filter(output -> !output.result.isInline())
            .mapToInt(output -> output.task.node));
  }

  /** Returns whether some piece is unfinished, but no task is running. */
  boolean isBlocked() {
    return !isFinished() && awaitedTasks.isEmpty();
  }

  /** Returns the running tasks that are expected to finish a piece. */
  List<Task> listAwaitedTasks() {
    return List.copyOf(awaitedTasks);
  }

  boolean isAwaited(Task task) {
    return awaitedTasks.contains(task);
  }

  Piece getPiece(Task task) {
    return pieces.get(task.pieceIndex).piece;
  }

  /** Returns the task that first ran the piece of {@code task}, which may be itself. */
  Task getFirstTask(Task task) {
    return requireNonNull(pieces.get(task.pieceIndex).firstTask);
  }

  boolean isFinished() {
    return openPieceCount == 0;
  }

  /** Returns the output of each finished piece. */
  Stream<Output> streamOutputs() {
    return pieces.stream().flatMap(state -> Stream.ofNullable(state.output));
  }

  /** Returns the nodes that have failed a task, lost rows, or been overtaken. */
  IntStream streamReplacedNodes() {
    return usedNodes.stream().filter(node -> failedNodes.get(node) || lateNodes.get(node));
  }

  int getPieceCount() {
    return pieces.size();
  }

  int getFinishedPieceCount() {
    return pieces.size() - openPieceCount;
  }

  int getTaskCount() {
    return taskCount;
  }

  /** Returns the number of nodes that have had a task. */
  int getNodeCount() {
    return usedNodes.cardinality();
  }

  long getElapsedNanos() {
    return elapsedNanos;
  }
}

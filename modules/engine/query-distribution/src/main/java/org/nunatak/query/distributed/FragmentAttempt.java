package org.nunatak.query.distributed;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.distributed.StageTasks.Task;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.stage.StageKey;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

/**
 * Starts each stage of a fragment once its inputs are complete, and computes the rows of a lost
 * node again. It either finishes all stages or fails, so a repetition can neither lose nor repeat a
 * row. Never blocks; confined to its executor.
 */
final class FragmentAttempt {
  /** A result of this size per node, 64 KiB, is always part of the replies to the last tasks. */
  private static final int MIN_GATHERED_INLINE_WORD_COUNT = 8192;

  /** Passing on 2 KiB costs the coordinator a tenth of the call that would pull them. */
  private static final long INLINE_WORDS_PER_NODE_PAIR = 256;

  /** A check visits every task, so one after each reply would take quadratic time. */
  private static final long NODE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /**
   * Consumed outputs up to this size per node stay, as the input of tasks that may have to be
   * repeated.
   */
  private static final long MAX_RETAINED_NODE_BYTES = 16 << 20;

  /** After further losses, a new attempt on the remaining nodes divides the work better. */
  private static final int MAX_LOST_NODE_COUNT = 2;

  private final Participants participants;
  private final SessionContext context;
  private final int pageWordCount;
  private final Executor executor;
  private final LongSupplier nanoClock;

  /** The stages of the current fragment and of earlier ones, by ID. */
  private final List<StageRun> allRuns = new ArrayList<>();

  /** The nodes whose rows cannot be pulled. */
  private final BitSet lostNodes = new BitSet();

  private List<StageRun> stages = List.of();
  private @Nullable StoreException failure;
  private @Nullable StoreException lastTaskFailure;
  private long nodeCheckNanos;
  private long inlineBytes;

  /**
   * Creates an attempt that handles replies on the serial {@code executor}, and has no stages yet.
   */
  FragmentAttempt(
      Participants participants,
      SessionContext context,
      int pageWordCount,
      Executor executor,
      LongSupplier nanoClock) {
    this.participants = participants;
    this.context = context;
    this.pageWordCount = pageWordCount;
    this.executor = executor;
    this.nanoClock = nanoClock;
    this.nodeCheckNanos = nanoClock.getAsLong();
  }

  /** Sets the stages to finish. Started ones continue if they have a key and a routing of these. */
  void setStages(FragmentId fragment, List<StagePlacement> placements) {
    List<StageRun> reusableRuns = new ArrayList<>(stages);
    reusableRuns.removeIf(run -> !run.isStarted() || run.isReleased());
    StageRun[] runs = new StageRun[placements.size()];
    listRuns(
        createRun(fragment, placements, placements.size() - 1, reusableRuns),
        placements,
        placements.size() - 1,
        runs);
    stages = List.of(runs);
    allRuns.stream().filter(run -> !stages.contains(run)).forEach(StageRun::releaseOutputs);
  }

  private StageRun createRun(
      FragmentId fragment,
      List<StagePlacement> placements,
      int index,
      List<StageRun> reusableRuns) {
    StagePlacement placement = placements.get(index);
    for (StageRun run : reusableRuns) {
      if (run.placement.key().equals(placement.key())
          && run.placement.outputRouting().equals(placement.outputRouting())) {
        reusableRuns.remove(run);
        return run;
      }
    }
    List<StageRun> inputs =
        placement.inputStages().stream()
            .map(input -> createRun(fragment, placements, input, reusableRuns))
            .toList();
    allRuns.add(new StageRun(allRuns.size(), fragment, index, placement, inputs));
    return allRuns.getLast();
  }

  /** Stages with equal keys have their inputs in the same order. */
  private static void listRuns(
      StageRun run, List<StagePlacement> placements, int index, StageRun[] target) {
    target[index] = run;
    Streams.forEachPair(
        run.inputs.stream(),
        placements.get(index).inputStages().stream(),
        (input, inputIndex) -> listRuns(input, placements, inputIndex, target));
  }

  /** Returns whether a stage with {@code key} has started, and could supply a new consumer. */
  boolean isStageStarted(StageKey key) {
    return stages.stream()
        .anyMatch(run -> run.isStarted() && !run.isReleased() && run.placement.key().equals(key));
  }

  /** Returns the stages in the order of the last {@link #setStages}. */
  List<StageRun> getStages() {
    return stages;
  }

  /**
   * Sends the tasks and probes that are due, or throws the failure of the attempt. Call it after
   * each task of the executor and every few milliseconds, until the last rows have been pulled.
   */
  void advanceStages() {
    if (failure != null) {
      throw failure;
    }
    if (nanoClock.getAsLong() - nodeCheckNanos >= NODE_CHECK_INTERVAL_NANOS) {
      nodeCheckNanos = nanoClock.getAsLong();
      checkNodes();
    }
    advanceStage(stages.getLast());
  }

  /** Returns whether all rows of {@code run} can be pulled. */
  private boolean advanceStage(StageRun run) {
    if (!lostNodes.isEmpty() && run.isStarted()) {
      if (!canRecompute(run, lostNodes)) {
        throw createLossFailure();
      }
      run.getTasks().discardOutputs(lostNodes);
    }
    if (!run.isFinished()) {
      boolean hasInputs = true;
      for (StageRun supplier : run.listSuppliers()) {
        hasInputs &= advanceStage(supplier) && advanceNewRelay(run, supplier);
      }
      if (hasInputs) {
        startTasks(run);
      } else if (run.isStarted()) {
        run.getTasks().abandonRunningTasks();
      }
    }
    return run.isFinished();
  }

  /** Returns false if the rows of the finished {@code supplier} must first pass a new relay. */
  private boolean advanceNewRelay(StageRun consumer, StageRun supplier) {
    StageRun relay = supplier.isRelay() ? null : consumer.chooseSupplier(supplier, allRuns.size());
    if (relay == null) {
      return true;
    }
    allRuns.add(relay);
    return advanceStage(relay);
  }

  /**
   * Other nodes may have consumed some rows of a lost task, so its repetition must return the same.
   * Only the last stage has a single consumer.
   */
  private boolean canRecompute(StageRun run, BitSet nodes) {
    boolean hasLostRows = findHolders(run).intersects(nodes);
    if (run.isReleased() || (hasLostRows && !run.isRepeatable() && !run.equals(stages.getLast()))) {
      return false;
    }
    return (run.isFinished() && !hasLostRows)
        || run.listSuppliers().stream().allMatch(input -> canRecompute(input, nodes));
  }

  /** Returns whether each stage that {@code run} needs has nodes besides {@code excludedNodes}. */
  private static boolean hasRemainingNodes(StageRun run, BitSet excludedNodes) {
    if (run.isFinished() && !findHolders(run).intersects(excludedNodes)) {
      return true;
    }
    return (!run.isStarted() || run.getTasks().canFinishWithout(excludedNodes))
        && run.listSuppliers().stream().allMatch(input -> hasRemainingNodes(input, excludedNodes));
  }

  private static BitSet findHolders(StageRun run) {
    return run.isStarted() ? run.getTasks().findHolders() : new BitSet();
  }

  /** Returns {@code run} and the stages below it whose rows are still needed. */
  private static Stream<StageRun> streamNeededStages(StageRun run) {
    return Stream.concat(
            Stream.of(run),
            run.isFinished()
                ? Stream.empty()
                : run.listSuppliers().stream().flatMap(FragmentAttempt::streamNeededStages))
        .filter(StageRun::isStarted);
  }

  private void checkNodes() {
    BitSet requiredNodes = new BitSet();
    streamNeededStages(stages.getLast())
        .forEach(run -> {
          requiredNodes.or(findHolders(run));
          run.getTasks().listAwaitedTasks().forEach(task -> requiredNodes.set(task.node()));
        });
    participants.checkNodes(requiredNodes, this::replaceNode);
  }

  /** Returns the finished stages, and the finished pieces of the running ones, as text. */
  String describeProgress() {
    List<StageTasks> running =
        stages.stream()
            .filter(run -> run.isStarted() && !run.isFinished())
            .map(StageRun::getTasks)
            .toList();
    String text =
        "stages %d/%d"
            .formatted(stages.stream().filter(StageRun::isFinished).count(), stages.size());
    return running.isEmpty()
        ? text
        : "%s, pieces %d/%d"
            .formatted(
                text,
                running.stream().mapToInt(StageTasks::getFinishedPieceCount).sum(),
                running.stream().mapToInt(StageTasks::getPieceCount).sum());
  }

  /** Returns the size of the rows that have arrived in replies, which the attempt retains. */
  long getInlineBytes() {
    return inlineBytes;
  }

  /** Returns whether the result is complete. The loss of a node can make it incomplete again. */
  boolean isFinished() {
    return stages.getLast().isFinished();
  }

  /** Returns the rows of the last stage of a finished attempt. */
  TaskInput getResult() {
    return stages
        .getLast()
        .describeOutput(
            context.sessionId(), participants::getPeer, RowSelection.SINGLE_DESTINATION, 0);
  }

  /** Records that rows could not be pulled from {@code source}. */
  void recordLostSource(Peer source) {
    if (!tryDiscardRows(participants.findNode(source))
        || !replaceNode(participants.findNode(source))) {
      failure = failure == null ? createLossFailure() : failure;
    }
  }

  private static StoreException createLossFailure() {
    return new StoreException(
        StoreException.Code.UNAVAILABLE, "a node has lost rows that cannot be computed again");
  }

  /** Fails the tasks of a silent node, and returns whether others can make up for all its rows. */
  private boolean replaceNode(int node) {
    participants.recordRefusal(node);
    List<StageRun> runs = streamNeededStages(stages.getLast()).toList();
    if (runs.stream().anyMatch(run -> findHolders(run).get(node)) && !tryDiscardRows(node)) {
      return false;
    }
    return runs.stream()
        .map(StageRun::getTasks)
        .allMatch(tasks ->
            tasks.listAwaitedTasks().stream()
                .filter(task -> task.node() == node)
                .allMatch(tasks::recordFailure));
  }

  private boolean tryDiscardRows(int node) {
    BitSet nodes = (BitSet) lostNodes.clone();
    nodes.set(node);
    if (nodes.cardinality() > Math.min(MAX_LOST_NODE_COUNT, (participants.getNodeCount() - 1) / 2)
        || !canRecompute(stages.getLast(), nodes)
        || !hasRemainingNodes(stages.getLast(), nodes)) {
      return false;
    }
    lostNodes.set(node);
    return true;
  }

  private void startTasks(StageRun run) {
    if (!run.isStarted()) {
      run.startStage(findAvoidedNodes(), nanoClock.getAsLong());
    }
    StageTasks tasks = run.getTasks();
    List<Task> newTasks = tasks.createTasks(nanoClock.getAsLong());
    if (tasks.isBlocked()) {
      throw lastTaskFailure != null
          ? lastTaskFailure
          : new StoreException(
              StoreException.Code.UNAVAILABLE,
              "no node is left to repeat a failed task of stage %d".formatted(run.stageIndex));
    }
    for (Task task : newTasks) {
      startTask(run, task);
      Task firstTask = tasks.getFirstTask(task);
      if (!firstTask.equals(task) && tasks.isAwaited(firstTask)) {
        // Later stages and queries omit a late node that does not answer.
        participants.probeNode(firstTask.node());
      }
    }
  }

  /**
   * A node that has answered since it was late is probably no slower than a second task elsewhere.
   */
  private BitSet findAvoidedNodes() {
    BitSet nodes = (BitSet) lostNodes.clone();
    allRuns.stream()
        .filter(StageRun::isStarted)
        .flatMapToInt(run -> run.getTasks().streamReplacedNodes())
        .filter(node -> !participants.isResponsive(node))
        .forEach(nodes::set);
    return nodes;
  }

  private void startTask(StageRun run, Task task) {
    TaskRequest request =
        new TaskRequest(
            context,
            run.fragment,
            run.stageIndex,
            new TaskId(run.id, task.index()),
            run.getTasks().getPiece(task).partition().keys().scans(),
            run.createInputs(task, context.sessionId(), participants::getPeer),
            run.getTasks().getPiece(task).keyShare(),
            run.getInputRouting(task),
            run.getOutputRouting(task),
            getInlineWordLimit(run.placement.output(), run.getTasks().getPieceCount()),
            listStageIds(other -> other.isFinished() || other.isReleased()),
            listStageIds(StageRun::isReleased),
            allRuns.size() == 1 && run.getTasks().getPieceCount() <= run.getTasks().getNodeCount(),
            participants.getRemainingTime());
    participants
        .startTask(task.node(), request)
        .whenCompleteAsync(
            (result, cause) -> {
              run.getTasks().recordReply(task);
              if (cause == null) {
                participants.recordReply(task.node(), request.isOnlyStage() && result.isInline());
                handleResult(run, task, result);
              } else {
                handleFailure(run, task, StoreException.from(cause));
              }
            },
            executor);
  }

  private List<Integer> listStageIds(Predicate<StageRun> isListed) {
    return allRuns.stream().filter(isListed).map(run -> run.id).toList();
  }

  private void handleResult(StageRun run, Task task, TaskResult result) {
    StageTasks tasks = run.getTasks();
    Peer lostSource = result.lostSource();
    if (lostSource != null && isAwaited(run, task)) {
      recordLostSource(lostSource);
    }
    if (lostSource != null || (lostNodes.get(task.node()) && !result.isInline())) {
      tasks.abandonTask(task);
      return;
    }
    inlineBytes += result.isInline() ? result.countBytes() : 0;
    boolean wasFinished = tasks.isFinished();
    for (Task obsolete : tasks.recordResult(task, result, nanoClock.getAsLong())) {
      participants.cancelTask(obsolete.node(), new TaskId(run.id, obsolete.index()));
    }
    if (!wasFinished && tasks.isFinished() && !run.isReleased() && !run.isRelay()) {
      run.inputs.stream()
          .filter(input ->
              input.streamResults().mapToLong(TaskResult::countBytes).sum()
                  > MAX_RETAINED_NODE_BYTES * input.getTasks().getNodeCount())
          .forEach(StageRun::releaseOutputs);
    }
  }

  private static boolean isAwaited(StageRun run, Task task) {
    return !run.isReleased() && run.getTasks().isAwaited(task);
  }

  private void handleFailure(StageRun run, Task task, StoreException cause) {
    if (isAwaited(run, task)) {
      lastTaskFailure = cause;
      participants.recordRefusal(task.node());
      if (!run.getTasks().recordFailure(task) && failure == null) {
        failure = cause;
      }
    }
  }

  /**
   * Small outputs pass through the coordinator, in the replies and the next requests. That saves a
   * round and a call for each pair of nodes.
   */
  private int getInlineWordLimit(Exchange exchange, int pieceCount) {
    int nodeCount = Math.min(pieceCount, participants.getNodeCount());
    int wordLimit =
        Math.clamp(
                INLINE_WORDS_PER_NODE_PAIR * nodeCount * nodeCount,
                pageWordCount,
                BlockBuffer.PAGE_WORD_COUNT)
            / pieceCount;
    return switch (exchange) {
      case Exchange.Gather _ ->
          Math.max(MIN_GATHERED_INLINE_WORD_COUNT * nodeCount / pieceCount, wordLimit);
      case Exchange.Broadcast _ -> wordLimit / participants.getNodeCount();
      default -> wordLimit;
    };
  }
}

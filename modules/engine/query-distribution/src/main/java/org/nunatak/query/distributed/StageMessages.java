package org.nunatak.query.distributed;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Lineage;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.KeyShare;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.table.Buffers;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.term.TermBatch;

/** The messages between the coordinator of a query and the nodes that run its stages. */
final class StageMessages {
  static final RpcMethod<TaskRequest, TaskResult> RUN_TASK =
      RpcMethod.of("query.runPiece", TaskRequest.class, TaskResult.class);
  static final RpcMethod<PageRequest, long[]> READ_PAGE =
      RpcMethod.ofBulk("query.readOutput", PageRequest.class, long[].class);
  static final RpcMethod<CancelRequest, Empty> CANCEL_TASK =
      RpcMethod.of("query.cancelTask", CancelRequest.class, Empty.class);
  static final RpcMethod<Long, Empty> RENEW_SESSION =
      RpcMethod.of("query.renewSession", Long.class, Empty.class);
  static final RpcMethod<Long, Empty> CLOSE_SESSION =
      RpcMethod.of("query.closeSession", Long.class, Empty.class);

  /** Also tells the node that large queries could use copies of all statements. */
  static final RpcMethod<Empty, NodeStatus> POLL_NODE =
      RpcMethod.of("query.pollNode", Empty.class, NodeStatus.class);

  private StageMessages() {}

  /**
   * What a node can do for stages.
   *
   * @param isReserved whether it should get no task, because that would delay short requests
   */
  record NodeStatus(boolean hasAllStatements, boolean isReserved) {}

  /**
   * One attempt at one fragment of a query.
   *
   * @param userName whose share of each node the stages use
   * @param plan an encoded {@link PlanDescription}
   * @param senderPoint the end of the history that the coordinator knows
   * @param constants the terms of the constant operands, since nodes can disagree on their IDs
   * @param defaultGraphs the names of the dataset's graphs, or null for all
   * @param isDelegated whether the receiver coordinates the fragment and returns its rows
   */
  record SessionContext(
      long sessionId,
      String userName,
      byte[] plan,
      int pipelineIndex,
      Lineage.Point senderPoint,
      long snapshot,
      TermBatch constants,
      @Nullable TermBatch defaultGraphs,
      @Nullable TermBatch namedGraphs,
      GraphScope readableGraphs,
      Map<Integer, long[]> textCandidates,
      boolean isProfiled,
      boolean isDelegated) {
    SessionContext startAttempt(long newSessionId, boolean delegates) {
      return new SessionContext(
          newSessionId,
          userName,
          plan,
          pipelineIndex,
          senderPoint,
          snapshot,
          constants,
          defaultGraphs,
          namedGraphs,
          readableGraphs,
          textCandidates,
          isProfiled,
          delegates);
    }
  }

  /** Identifies a task within its session. */
  record TaskId(int stageId, int taskIndex) {}

  /** Names a task whose piece another one has finished. */
  record CancelRequest(long sessionId, TaskId taskId) {}

  /** The rows that {@code peer} holds for one piece, in the outputs of its tasks of one stage. */
  record Source(Peer peer, int stageId, List<Integer> taskIndexes, long wordCount) {}

  /**
   * The rows of one exchange for the partitions from {@code destination} to {@code
   * destinationLimit}, exclusive.
   *
   * @param inlineBlocks the rows that their sources have sent to the coordinator
   * @param sources the nodes from which the other rows are pulled
   */
  record TaskInput(
      long sessionId,
      int destination,
      int destinationLimit,
      long rowCount,
      long[] inlineBlocks,
      List<Source> sources) {
    /** Returns the calls that pull the rows in full pages. */
    long countPages() {
      return sources.stream()
          .mapToLong(source -> Math.ceilDiv(source.wordCount(), BlockBuffer.PAGE_WORD_COUNT))
          .sum();
    }
  }

  /**
   * One piece of a stage.
   *
   * @param scanKeys the keys of each scan of the stage
   * @param inputs the rows of each input of the stage
   * @param keyShare the rows that the task keeps of each divided input
   * @param inputRouting the routing of its source
   * @param inlineWordLimit the size up to which the output is part of the reply
   * @param finishedStages the IDs of the stages that are not expected to have further tasks
   * @param releasedStages the IDs of the stages whose rows no node needs any more
   * @param isOnlyStage whether the session ends with a reply that holds the whole output
   */
  record TaskRequest(
      SessionContext context,
      FragmentId fragment,
      int stageIndex,
      TaskId taskId,
      List<ScanKeys> scanKeys,
      List<TaskInput> inputs,
      KeyShare keyShare,
      Routing inputRouting,
      Routing outputRouting,
      int inlineWordLimit,
      List<Integer> finishedStages,
      List<Integer> releasedStages,
      boolean isOnlyStage,
      Duration timeout) {
    /** The stage index of a relay task, whose output is the blocks of its only input. */
    static final int RELAY_STAGE_INDEX = -1;
  }

  /**
   * The size of a task's output, by destination.
   *
   * @param inlineBlocks the whole output if it is within the inline limit; otherwise empty
   * @param stepTotals the rows and nanoseconds of each step, if the query is profiled
   * @param sourcePoints the ends of the commits whose term IDs the rows may hold
   * @param delegatedFragment the fragment with which a delegate has finished
   * @param lostSource if not null, the task has no output because it could not pull its input from
   *     this node
   */
  record TaskResult(
      long[] rowCounts,
      long[] wordCounts,
      List<long[]> inlineBlocks,
      long[] stepTotals,
      TaskUsage usage,
      List<Lineage.Point> sourcePoints,
      @Nullable FragmentId delegatedFragment,
      @Nullable Peer lostSource) {

    static TaskResult fromLostSource(Peer source) {
      return new TaskResult(
          Buffers.NO_LONGS,
          Buffers.NO_LONGS,
          List.of(),
          Buffers.NO_LONGS,
          TaskUsage.NONE,
          List.of(),
          null,
          source);
    }

    long countBytes() {
      return Long.BYTES * Arrays.stream(wordCounts).sum();
    }

    boolean isInline() {
      return !inlineBlocks.isEmpty();
    }

    long getRowCount(int destination) {
      return destination < rowCounts.length ? rowCounts[destination] : 0;
    }
  }

  /**
   * Asks for the blocks from the word {@code offset} on, until they reach {@code pageWordCount}.
   * The blocks are ordered by task and then by destination.
   */
  record PageRequest(
      long sessionId,
      int stageId,
      List<Integer> taskIndexes,
      int destination,
      int destinationLimit,
      long offset,
      int pageWordCount) {}
}

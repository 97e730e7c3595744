package org.nunatak.gateway.bulk;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.gateway.commit.ShapeChecker;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.Submission;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Authorization;
import org.nunatak.storage.staging.StagedSegments;

/**
 * Commits any number of rows atomically through staged segments. Thread-safe. Any node can make any
 * call for a load, and a load outlives the node that began it.
 */
public interface BulkCommits {
  /** The nodes that stored a segment. The publishing node needs the receipts of all segments. */
  record Receipt(long segmentId, Span span, List<Long> nodeIds) {}

  /**
   * The condition under which a load with retractions commits.
   *
   * @param baseSnapshot the snapshot since which the retracted statements must be unchanged
   * @param scope patterns, as in a {@link PatternSet}, that cover every retracted statement
   * @param isReplacement whether every retracted statement is present at {@code baseSnapshot}, so
   *     that one that the load also adds needs no new version
   * @param replacedGraphIds in ascending order, the graphs of which a replacement retracts every
   *     statement. A rebasable one also lists its empty graphs. Later retractions collide with the
   *     statements that it keeps in them
   */
  record RetractionCheck(
      long baseSnapshot, long[] scope, boolean isReplacement, long[] replacedGraphIds) {
    /** Returns the condition for the retractions of both. */
    public RetractionCheck combineWith(RetractionCheck other) {

      return new RetractionCheck(
          Math.min(baseSnapshot, other.baseSnapshot),
          PatternSet.createScope().addPatterns(scope).addPatterns(other.scope).toArray(),
          isReplacement && other.isReplacement,
          LongStream.concat(Arrays.stream(replacedGraphIds), Arrays.stream(other.replacedGraphIds))
              .sorted()
              .distinct()
              .toArray());
    }
  }

  /**
   * Everything that the commit of a load needs.
   *
   * @param receipts those of exactly the segments to commit
   * @param addScope patterns that cover every added statement. The load neither waits for nor
   *     invalidates the transactions that depend only on other statements
   * @param reads present if an update has computed the load from other statements
   * @param shapeCheckers gives the checker of the sealed load; null if it cannot be validated
   * @param isReported whether a client has chosen the receipts, and so may give others to another
   *     node
   * @param isRebasable whether the load is a replacement that has read all graphs at one snapshot,
   *     and that may invert the changes of other commits to them instead of failing with a conflict
   * @param authorization is confirmed before each submission, and so after the seal and validation
   */
  record Publication(
      List<Receipt> receipts,
      long[] addScope,
      @Nullable RetractionCheck check,
      @Nullable ReadSet reads,
      @Nullable IdempotencyKey key,
      String user,
      @Nullable Function<LogRecord.Publish, ShapeChecker> shapeCheckers,
      boolean isReported,
      boolean isRebasable,
      Authorization authorization,
      String message) {
    /** Creates a publication that is refused while any shapes are bound. */
    public Publication(
        List<Receipt> receipts,
        long[] addScope,
        @Nullable RetractionCheck check,
        @Nullable ReadSet reads,
        @Nullable IdempotencyKey key,
        String user) {
      this(
          receipts,
          addScope,
          check,
          reads,
          key,
          user,
          null,
          false,
          false,
          Authorization.IRREVOCABLE,
          "");
    }

    public Publication withShapeCheckers(Function<LogRecord.Publish, ShapeChecker> checkers) {
      return new Publication(
          receipts,
          addScope,
          check,
          reads,
          key,
          user,
          checkers,
          isReported,
          isRebasable,
          authorization,
          message);
    }

    public Publication withAuthorization(Authorization newAuthorization) {
      return new Publication(
          receipts,
          addScope,
          check,
          reads,
          key,
          user,
          shapeCheckers,
          isReported,
          isRebasable,
          newAuthorization,
          message);
    }

    public Publication withMessage(String newMessage) {
      return new Publication(
          receipts,
          addScope,
          check,
          reads,
          key,
          user,
          shapeCheckers,
          isReported,
          isRebasable,
          authorization,
          newMessage);
    }

    public Publication markReported() {
      return new Publication(
          receipts,
          addScope,
          check,
          reads,
          key,
          user,
          shapeCheckers,
          true,
          isRebasable,
          authorization,
          message);
    }

    public Publication withRebase(boolean isAllowed) {
      return new Publication(
          receipts,
          addScope,
          check,
          reads,
          key,
          user,
          shapeCheckers,
          isReported,
          isAllowed,
          authorization,
          message);
    }

    /**
     * Returns the scope of a replacement that has read everything in its graphs at {@code
     * position}.
     */
    Submission.LoadScope createRebasedScope(long position) {
      long[] graphIds = requireNonNull(check).replacedGraphIds();
      PatternSet graphs = PatternSet.createScope();
      long[] pattern = PatternSet.createUniversalPattern();
      for (long graphId : graphIds) {
        pattern[pattern.length - 1] = graphId;
        graphs.addPattern(pattern, 0);
      }
      return new Submission.LoadScope(addScope, graphs.toArray(), position, graphIds);
    }

    Submission.LoadScope createScope() {
      return check == null
          ? new Submission.LoadScope(
              addScope, new long[0], reads == null ? 0 : reads.snapshot(), new long[0])
          : new Submission.LoadScope(
              addScope, check.scope(), check.baseSnapshot(), check.replacedGraphIds());
    }
  }

  /**
   * Begins a load, and pre-splits and scatters ranges for the sampled data.
   *
   * @param outageTimeout how long to wait for a cluster that refuses to begin it
   */
  BulkCommit beginLoad(List<KeySample> samples, Duration outageTimeout);

  /** Returns the loads that are held at the issued {@code snapshot}, or later. */
  CompletableFuture<List<OpenLoad>> listHeldLoads(long snapshot);

  /** Takes an element of {@link #listHeldLoads}. */
  HeldLoad getHeldLoad(OpenLoad load);

  /**
   * Returns the position of a load that was published at or before {@code snapshot}, if the log
   * still has that.
   */
  CompletableFuture<OptionalLong> findPublication(long loadId, long snapshot);

  /** See {@code Replica#openPreview}. */
  LocalRead openPreviewRead(LocalRead read, long loadId);

  /** Drives a load whose ID another {@link BulkCommit}, on any node, has returned. */
  BulkCommit resumeLoad(long loadId);

  /**
   * Completes once a load without a key, which is published at {@code position}, is durable and in
   * every new snapshot.
   */
  CompletableFuture<Void> awaitDurability(long loadId, long position);

  /**
   * Returns the nodes that are low on disk space and without which the log or some range has no
   * majority of unsuspected voters. A bulk write that filled their disks would stop the log or that
   * range.
   */
  List<NodeInfo> findRequiredNodesWithoutDiskSpace();

  /**
   * Holds back other writes to {@code graphIds} until a load that replaces them is published, or
   * for {@code COMMIT_HOLD_LIMIT}. A snapshot that is opened afterwards has all writes before that.
   */
  CompletableFuture<Void> reserveGraphs(long loadId, long[] graphIds);

  /** Waits until this node knows the ranges of a load that another node has begun. */
  CompletableFuture<Void> awaitRanges(long loadId);

  /**
   * Stores an encoded segment, whose keys are all in {@code span}, on a majority or more of the
   * replicas of that span. Segments should end at the range boundaries of {@code
   * Gateway.getClusterState}.
   */
  CompletableFuture<Receipt> stageSegment(long loadId, Span span, byte[] data);

  /**
   * Like the other form, with a {@code segmentId} that is not negative and unique in the load.
   *
   * @param runId is shared by segments that do not overlap, so that replicas keep no space for
   *     their merge, or is {@link StagedSegments#NO_RUN_ID}
   */
  CompletableFuture<Receipt> stageSegment(
      long loadId, long segmentId, long runId, Span span, byte[] data);

  /** Asks all nodes to delete the segments of a run whose receipts are never published. */
  void discardRun(long loadId, long runId);
}

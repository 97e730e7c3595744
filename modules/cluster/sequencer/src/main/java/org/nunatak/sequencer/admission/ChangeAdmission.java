package org.nunatak.sequencer.admission;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ChangeMethod;
import org.nunatak.protocol.ChangeRequest;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.SiteState;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.committed.OutcomeTable;
import org.nunatak.sequencer.coordination.SnapshotHistory;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;

/**
 * Executes each request of a {@link ChangeMethod} at most once, and logs its outcome. See
 * journal/late-requests.md.
 */
public final class ChangeAdmission {
  /** A request is not executed once the log has been beyond its first attempt for this long. */
  private static final Duration MAX_REQUEST_AGE = Duration.ofSeconds(30);

  /** When a change is admitted and acknowledged. */
  public enum Policy {
    /** Admitted like a commit, and acknowledged once it is committed. */
    COMMITTED,
    /** Admitted like a commit, and acknowledged once every new snapshot includes it. */
    VISIBLE,
    /** Like {@link #VISIBLE}, but also admitted by a cluster that takes no writes of clients. */
    SITE,
    /** Like {@link #COMMITTED}, but also admitted while commits are refused, which it can end. */
    UNGUARDED
  }

  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final WriteGuard guard;
  private final SnapshotHistory committedPositions = new SnapshotHistory(MAX_REQUEST_AGE);
  private final Map<TransactionId, Long> uncommittedPositionsById = new HashMap<>();

  public ChangeAdmission(LeaderContext context, AcknowledgementTracker acknowledgements) {
    this.context = context;
    this.acknowledgements = acknowledgements;
    guard = new WriteGuard(context, acknowledgements);
  }

  /** Samples the committed position, by which the age of a request is known. */
  public void samplePosition() {
    committedPositions.addSample(
        context.loop().getNanoTime(), context.committedLog().getHead().position());
  }

  /**
   * Returns the outcome of {@code request}.
   *
   * @param handler appends the records of the change, or throws before it has appended any
   */
  public <Q, R> CompletableFuture<R> submitChange(
      ChangeMethod<Q, R> method, ChangeRequest<Q> request, Policy policy, Function<Q, R> handler) {
    ChangeRequest.Header header = request.header();

    Heartbeat.checkSenderTerm(header.senderTerm(), context.log().getTerm());
    Long uncommittedPosition = uncommittedPositionsById.get(header.id());
    if (uncommittedPosition != null
        && uncommittedPosition > context.committedLog().getHead().position()) {
      return context
          .appender()
          .waitForCommit(uncommittedPosition)
          .thenCompose(_ -> submitChange(method, request, policy, handler));
    }
    Codec<R> codec = method.rpcMethod().responseCodec();
    long position =
        context
            .committedLog()
            .getOutcomes()
            .findOutcome(header.id(), header.firstAttemptPosition());
    if (position != OutcomeTable.ABSENT) {
      return awaitOutcome(readOutcome(header.id(), position), position, policy, codec);
    }
    if (header.firstAttemptPosition() < committedPositions.getExpiredSnapshot()) {
      throw WriteGuard.createRefusal(
          "the request is older than %d s".formatted(MAX_REQUEST_AGE.toSeconds()));
    }
    checkWritable(policy);
    LogRecord.EndChange outcome;
    appendMarker(header.id(), new LogRecord.BeginChange(header.id()));
    try {
      checkFence(header.fence());
      SiteState site = context.getState().getMetadata().getSite();
      if (policy == Policy.VISIBLE && !(site.isStandby() && header.fence() != null)) {
        site.checkWritable();
      }
      outcome =
          new LogRecord.EndChange(
              header.id(), codec.encode(handler.apply(request.arguments())), null);
    } catch (StoreException failure) {
      outcome =
          new LogRecord.EndChange(
              header.id(),
              new byte[0],
              new LogRecord.ChangeRefusal(failure.getCode(), String.valueOf(failure.getMessage())));
    }
    return awaitOutcome(outcome, appendMarker(header.id(), outcome), policy, codec);
  }

  private void checkWritable(Policy policy) {
    if (policy != Policy.UNGUARDED) {
      guard.checkWritable();
    }
  }

  private void checkFence(ClusterJob.@Nullable Fence fence) {
    if (fence == null) {
      return;
    }
    ClusterJob job = context.getState().getMetadata().findJob(fence.jobId());
    if (job == null || job.version() != fence.version()) {
      throw new StoreException(
          StoreException.Code.CANCELLED,
          "job %d has ended, or has another owner".formatted(fence.jobId()));
    }
  }

  private long appendMarker(TransactionId id, LogRecord marker) {
    long position = context.appender().append(marker);
    uncommittedPositionsById.put(id, position);
    context
        .appender()
        .waitForCommit(position)
        .thenRun(() -> uncommittedPositionsById.remove(id, position));
    return position;
  }

  /** Throws {@code UNAVAILABLE} if it is unknown, which speaks only of the current attempt. */
  private LogRecord.EndChange readOutcome(TransactionId id, long position) {
    if (position != OutcomeTable.UNKNOWN
        && LogRecord.decode(context.log().read(position, 0).getFirst().payload())
            instanceof LogRecord.EndChange outcome
        && outcome.id().equals(id)) {
      return outcome;
    }
    throw WriteGuard.createRefusal("the log lacks the outcome of an earlier attempt");
  }

  private <R> CompletableFuture<R> awaitOutcome(
      LogRecord.EndChange outcome, long position, Policy policy, Codec<R> codec) {
    LogRecord.ChangeRefusal refusal = outcome.refusal();
    return awaitPosition(position, policy)
        .thenApply(_ -> {
          if (refusal != null) {
            throw new StoreException(refusal.code(), refusal.message());
          }
          return codec.decode(outcome.response());
        });
  }

  private CompletableFuture<?> awaitPosition(long position, Policy policy) {
    return policy == Policy.VISIBLE || policy == Policy.SITE
        ? acknowledgements.waitForVisibility(position)
        : context.appender().waitForCommit(position);
  }
}

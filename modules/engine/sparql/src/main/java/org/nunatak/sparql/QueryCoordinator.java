package org.nunatak.sparql;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.gateway.snapshot.SnapshotPredictor;
import org.nunatak.protocol.ChangeWindow;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.PatternSet;
import org.nunatak.query.ReadRecorder;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.StoreException;

/**
 * Owns one query from its arrival until its result is released. See journal/validation-by-key.md.
 *
 * <p>An attempt chooses a node, a snapshot and grants, runs the query, and withholds the output.
 * The first attempt does not wait for the voters: it uses this node's newest snapshot S and its
 * applied grants, and records what it reads. Once the voters have named the current snapshot T, the
 * attempt is valid if they have confirmed the grants and the log shows no change of those reads in
 * (S, T]. Its result is then that of T, and is reported as such.
 *
 * <p>Neither output nor a failure leaves an attempt that is not valid; the query runs again, at T
 * and with confirmed grants. An attempt that is expensive, or whose output cannot be withheld, is
 * validated before it continues, for all matches of its triple patterns.
 *
 * <p>One thread at a time uses an instance.
 */
final class QueryCoordinator {
  /** Each attempt may find another damaged file, whose keys the next one reads from a peer. */
  private static final int MAX_DAMAGE_COUNT = 8;

  /** Replicas and read copies look for recorded damage every 20 ms. */
  private static final Duration DAMAGE_RETRY_DELAY = Duration.ofMillis(25);

  /** Validating more reads would hold up the protocol thread that receives the voters' answer. */
  private static final int MAX_DEFERRED_READ_COUNT = 256;

  /** What all queries of a node share. */
  record Services(Gateway gateway, QueryForwarder forwarder, LocalExecutor executor) {}

  /**
   * A query and the receiver of its result.
   *
   * @param ticket the gateway's ticket from when the whole request had arrived
   * @param isForwarded whether another node has sent the query, which therefore runs on this one
   */
  record Request(
      ParsedQuery query,
      RequestOptions options,
      long ticket,
      boolean isForwarded,
      ResultFormat format,
      ResponseSink sink) {}

  private final Services services;
  private final Request request;
  private final ParsedQuery query;
  private final ResponseSink sink;
  private final RoundTrace trace;

  private RequestOptions options;

  /** Null once {@link #options} has confirmed grants. */
  private @Nullable GrantPrediction grantPrediction;

  /** The voters' answer, from its first use. */
  private @Nullable CompletableFuture<Long> currentTimestamp;

  private boolean mayPredictSnapshot = true;
  private int damageCount;
  private boolean hasRunElsewhere;

  private final long startNanos = System.nanoTime();
  private volatile long executionNanos;
  private volatile long confirmationNanos;

  /** {@code grantPrediction} is present if the request's options have unconfirmed grants. */
  QueryCoordinator(
      Services services,
      Request request,
      @Nullable GrantPrediction grantPrediction,
      RoundTrace trace) {
    this.services = services;
    this.request = request;
    this.grantPrediction = grantPrediction;
    this.trace = trace;
    query = request.query();
    options = request.options();
    sink = request.sink();
  }

  /**
   * Blocks while the first attempt runs. The future has the timestamp of the result once all output
   * may be released, and may complete on a protocol thread.
   */
  CompletableFuture<Long> startQuery() {
    // A call of another endpoint cannot be withheld like a result.
    if (query.hasService()) {
      stopPredicting();
    }
    return runAttempts();
  }

  /** Returns whether the last attempt has run on another node, which reports its own rounds. */
  boolean hasRunElsewhere() {
    return hasRunElsewhere;
  }

  /** Returns the phases of a query whose result has just been released. */
  QueryPhases measurePhases() {
    long confirmedNanos = Math.max(executionNanos, confirmationNanos);
    return new QueryPhases(
        executionNanos,
        confirmedNanos - executionNanos,
        System.nanoTime() - startNanos - confirmedNanos);
  }

  private void stopPredicting() {
    mayPredictSnapshot = false;
    if (grantPrediction != null) {
      options = options.withAccess(grantPrediction.confirmedAccess().get());
      grantPrediction = null;
    }
  }

  private CompletableFuture<Long> runAttempts() {
    Attempt attempt = new Attempt();
    try {
      trace.traceRequest(attempt::executeQuery);
    } catch (RuntimeException failure) {
      if (!mayRetry(attempt, failure)) {
        throw failure;
      }
      return repeatQuery();
    }
    sink.finishOutput();
    executionNanos = System.nanoTime() - startNanos;
    return attempt
        .validateResult()
        .thenCompose(isValid ->
            isValid
                ? CompletableFuture.completedFuture(attempt.releaseOutput())
                : CompletableFuture.completedFuture(null)
                    .thenComposeAsync(_ -> repeatQuery(), Thread::startVirtualThread));
  }

  private boolean mayRetry(Attempt attempt, RuntimeException failure) {
    if (attempt.isReleased) {
      return false;
    }
    if (!Futures.await(attempt.validateReads())) {
      return true;
    }
    if (!(failure instanceof StoreException || failure instanceof DamagedReplicaException)) {
      return false;
    }
    StoreException cause = StoreException.from(failure);
    if (cause.getCause() instanceof DamagedReplicaException && ++damageCount < MAX_DAMAGE_COUNT) {
      Uninterruptibles.sleepUninterruptibly(DAMAGE_RETRY_DELAY.multipliedBy(damageCount));
      return true;
    }
    return cause.getCode() == StoreException.Code.SNAPSHOT_COLLECTED && attempt.changes != null;
  }

  private CompletableFuture<Long> repeatQuery() {
    sink.discardOutput();
    trace.markRepeated();
    stopPredicting();
    return runAttempts();
  }

  /** One run of the query, and the gate through which its output passes. */
  private final class Attempt implements ResponseSink {
    /** The snapshot of the run, and after a validation the one to report. */
    private volatile long timestamp;

    /** The changes from the run's snapshot to the current one; null unless those may differ. */
    private @Nullable CompletableFuture<ChangeWindow> changes;

    /** Present together with {@link #changes}. */
    private @Nullable ReadRecorder recorder;

    private volatile boolean isReleased;

    Void executeQuery() {
      // Parsing can take seconds, and a forwarded query opens its snapshot on another node.
      Futures.await(options.deadline().getAuthorization().confirmAt(0));
      if (request.isForwarded() || !tryDelegate()) {
        runLocally();
      }
      return null;
    }

    private void runLocally() {
      chooseSnapshot();
      if (changes != null) {
        recorder = new ReadRecorder(this::requireValidReads);
      }
      services
          .executor()
          .writeResult(
              query,
              options.withSnapshot(timestamp, options.deadline()),
              recorder,
              request.format(),
              this);
    }

    /** The delegate chooses and validates the snapshot, and this node only the grants. */
    private boolean tryDelegate() {
      List<Long> nodeIds = services.forwarder().listDelegates(query);
      hasRunElsewhere =
          !nodeIds.isEmpty()
              && services
                  .forwarder()
                  .streamResult(
                      nodeIds,
                      new QueryForwarder.Request(query.text, options, request.format(), this))
                  .isPresent();
      return hasRunElsewhere;
    }

    /** Sets {@link #timestamp} and {@link #changes}. */
    private void chooseSnapshot() {
      if (options.snapshot().isPresent()) {
        timestamp = options.snapshot().getAsLong();
        return;
      }
      SnapshotPredictor predictor = services.gateway().getSnapshotPredictor();
      OptionalLong prediction =
          mayPredictSnapshot ? predictor.predictSnapshot() : OptionalLong.empty();
      CompletableFuture<Long> answer = requestCurrentTimestamp(prediction.orElse(0));
      if (prediction.isEmpty() && !answer.isDone()) {
        Futures.await(services.executor().prefetchConstants(query), options.deadline());
      }
      if (prediction.isEmpty()
          || (answer.isDone()
              && Futures.await(answer) <= services.gateway().getAppliedPosition())) {
        timestamp = Futures.await(answer);
        return;
      }
      long predictedTimestamp = prediction.getAsLong();
      timestamp = predictedTimestamp;
      changes = answer.thenCompose(current -> predictor.findChanges(predictedTimestamp, current));
    }

    /** A shared round trip may have started before this node heard of {@code issuedTimestamp}. */
    private CompletableFuture<Long> requestCurrentTimestamp(long issuedTimestamp) {
      if (currentTimestamp == null) {
        currentTimestamp =
            services
                .gateway()
                .requestTimestamp(request.ticket(), options.deadline().getRemaining())
                .whenComplete((_, _) -> confirmationNanos = System.nanoTime() - startNanos);
      }
      currentTimestamp = currentTimestamp.thenApply(current -> Math.max(current, issuedTimestamp));
      return currentTimestamp;
    }

    /** Like {@link #validateReads}, for a finished run. It blocks if that takes long. */
    CompletableFuture<Boolean> validateResult() {
      if (isReleased) {
        return CompletableFuture.completedFuture(true);
      }
      if (changes != null && recorder != null && recorder.countReads() > MAX_DEFERRED_READ_COUNT) {
        Futures.await(changes);
      }
      return validateReads();
    }

    /** Finds out whether the run so far is what it would be at the current snapshot. */
    CompletableFuture<Boolean> validateReads() {
      return grantPrediction == null
          ? validateSnapshot()
          : grantPrediction
              .isConfirmed()
              .thenCompose(isConfirmed ->
                  isConfirmed ? validateSnapshot() : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Boolean> validateSnapshot() {
      if (changes == null) {
        return CompletableFuture.completedFuture(true);
      }
      return changes.thenCompose(window -> {
        if (requireNonNull(recorder).mayBeAffected(window)) {
          return CompletableFuture.completedFuture(false);
        }
        timestamp = requireNonNull(currentTimestamp).join();
        return options.deadline().getAuthorization().confirmAt(timestamp).thenApply(_ -> true);
      });
    }

    private void requireValidReads() {
      if (!isReleased && !Futures.await(validateResult())) {
        throw new StoreException(
            StoreException.Code.CANCELLED, "the predicted snapshot or grants are outdated");
      }
    }

    /** Returns the timestamp of a valid attempt. */
    long releaseOutput() {
      if (!isReleased) {
        isReleased = true;
        sink.setSnapshot(timestamp);
      }
      return timestamp;
    }

    @Override
    public void setSnapshot(long snapshot) {
      timestamp = snapshot;
    }

    @Override
    public boolean isForSpreadsheets() {
      return sink.isForSpreadsheets();
    }

    @Override
    public void write(byte[] data, int length, boolean last) {
      if (!isReleased && !sink.canWithhold(length)) {
        if (!last && recorder != null) {
          recordRemainingReads(recorder);
        }
        requireValidReads();
        releaseOutput();
      }
      sink.write(data, length, last);
    }

    private void recordRemainingReads(ReadRecorder runRecorder) {
      if (query.getForm() == QueryForm.DESCRIBE) {
        // It runs further queries, whose triple patterns are not known yet.
        runRecorder.recordPatterns(PatternSet.createUniversalPattern());
      }
      runRecorder.recordUnobservedReads();
    }
  }
}

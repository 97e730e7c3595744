package org.nunatak.gateway.context;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Backoff;
import org.nunatak.protocol.ChangeMethod;
import org.nunatak.protocol.ChangeRequest;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderMonitor;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LeaderTracker.RelayProcess;
import org.nunatak.protocol.RelayMethods;
import org.nunatak.protocol.Retrier;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/** Sends requests to the current leader, and again after a change of leader. Thread-safe. */
public final class LeaderClient {
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(10);

  /** How long a request that may have been ordered waits for a leader that can say so. */
  private static final Duration UNCERTAIN_TIMEOUT = Duration.ofSeconds(10);

  /** How long a request that the leader refuses is repeated. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofMillis(300);

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  /** Staged terms queue behind those of all other loaders, which takes seconds with 200 of them. */
  private static final Duration STAGED_ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  private static final int TIMEOUT_FACTOR_LIMIT = 4;
  private static final long NO_TERM = -1;

  /** More IDs of graphs and patterns would delay heartbeats and commits. */
  private static final int CONTROL_ID_LIMIT = 1 << 12;

  /** What the attempts of a call can do. */
  private enum CallKind {
    /** Each copy of the request is harmless at any time. */
    IDEMPOTENT,
    /** The leader orders at most one copy of the request, and tells each copy the outcome. */
    DEDUPLICATED
  }

  private final EventLoop loop;
  private final RandomGenerator random;
  private final Transport transport;
  private final LeaderTracker leaderTracker;
  private final LeaderMonitor leaderMonitor;
  private final Retrier retrier;
  private volatile Supplier<Optional<String>> outageCauseSupplier = Optional::empty;

  // Guarded by this, like the fields of each call.
  private final Set<Call<?, ?>> calls = new LinkedHashSet<>();
  private boolean isScanScheduled;

  public LeaderClient(
      EventLoop loop,
      RandomGenerator random,
      Transport transport,
      LeaderTracker leaderTracker,
      Retrier retrier) {
    this.retrier = retrier;
    this.loop = loop;
    this.random = random;
    this.transport = transport;
    this.leaderTracker = leaderTracker;
    leaderMonitor = new LeaderMonitor(loop, random, transport, leaderTracker);
    leaderTracker.addListener(_ -> scanCalls());
  }

  /** See {@link LeaderMonitor#isLeaderUnreachable}. */
  public boolean isLeaderUnreachable() {
    return leaderMonitor.isLeaderUnreachable();
  }

  /** Sends a request of which a repeated or late copy is harmless. */
  public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, Duration timeout) {
    return call(method, request, timeout, ATTEMPT_TIMEOUT);
  }

  /** Like the other form, for a request that the leader may hold for {@code attemptTimeout}. */
  public <Q, R> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration timeout, Duration attemptTimeout) {
    SubmissionAttempts attempts =
        new SubmissionAttempts(new Deadline(timeout, loop::getNanoTime), null);
    return start(
        new Call<>(method, null, _ -> request, CallKind.IDEMPOTENT, attempts, attemptTimeout));
  }

  /**
   * Like {@link #call}, for a request whose response has a position that clients see. Each attempt
   * names the term of the last heartbeat, which has this node's timeline.
   */
  public <Q, R> CompletableFuture<R> callWithTerm(
      RpcMethod<Q, R> method, LongFunction<Q> createRequest, Duration timeout) {
    SubmissionAttempts attempts =
        new SubmissionAttempts(new Deadline(timeout, loop::getNanoTime), null);
    return start(
        new Call<>(
            method,
            null,
            _ -> createRequest.apply(leaderTracker.getTerm()),
            CallKind.IDEMPOTENT,
            attempts,
            ATTEMPT_TIMEOUT));
  }

  /**
   * Sends {@code submission} with the first position of {@code attempts}. Fails with {@code
   * UNAVAILABLE} only if none of {@code attempts} can be ordered.
   */
  public CompletableFuture<Submission.Result> submit(
      Submission submission, SubmissionAttempts attempts) {
    boolean hasStagedTerms = submission.condition() instanceof Submission.StagedOn;
    boolean isBulk = hasStagedTerms || countConditionIds(submission) > CONTROL_ID_LIMIT;
    return start(
        new Call<>(
            isBulk ? LeaderMethods.SUBMIT_BULK : LeaderMethods.SUBMIT,
            isBulk || !leaderTracker.relaysCommits() ? null : RelayMethods.FORWARD_SUBMISSION,
            position -> submission.withAttempt(position, leaderTracker.getTerm()),
            CallKind.DEDUPLICATED,
            attempts,
            hasStagedTerms ? STAGED_ATTEMPT_TIMEOUT : ATTEMPT_TIMEOUT));
  }

  /**
   * Sends a change of the metadata, which takes effect at most once. If it fails with {@code
   * TIMEOUT}, its outcome is unknown. After any other refusal it has no effect, then or later.
   */
  public <Q, R> CompletableFuture<R> submitChange(
      ChangeMethod<Q, R> method, Q arguments, Duration timeout) {
    return submitChange(method, arguments, null, timeout);
  }

  /** Like the other form, for a change that a job makes if {@code fence} is present. */
  public <Q, R> CompletableFuture<R> submitChange(
      ChangeMethod<Q, R> method, Q arguments, ClusterJob.@Nullable Fence fence, Duration timeout) {
    Deadline deadline = new Deadline(timeout, loop::getNanoTime);
    TransactionId id = TransactionId.createRandom(random);
    return start(
        new Call<>(
            method.rpcMethod(),
            null,
            position ->
                new ChangeRequest<>(
                    new ChangeRequest.Header(id, position, leaderTracker.getTerm(), fence),
                    arguments),
            CallKind.DEDUPLICATED,
            new SubmissionAttempts(deadline, null),
            ATTEMPT_TIMEOUT));
  }

  private static int countConditionIds(Submission submission) {
    Submission.Reads reads = submission.reads();
    return (reads == null ? 0 : reads.patterns().length)
        + (submission.condition() instanceof Submission.LoadScope scope
            ? scope.adds().length + scope.retractions().length + scope.replacedGraphIds().length
            : 0);
  }

  /** Sets the thread-safe source of a known reason why this node has no leader. */
  public void setOutageCause(Supplier<Optional<String>> supplier) {
    outageCauseSupplier = supplier;
  }

  /** Returns the reason from {@link #setOutageCause}, if there is one now. */
  public Optional<String> findOutageCause() {
    return outageCauseSupplier.get();
  }

  public StoreException createPartitionedException() {
    return new StoreException(
        StoreException.Code.UNAVAILABLE,
        findOutageCause().orElse("this node cannot reach a majority of the cluster"));
  }

  private <R> CompletableFuture<R> start(Call<?, R> call) {
    synchronized (this) {
      calls.add(call);
      scheduleScan();
    }
    call.advance();
    return call.future;
  }

  private synchronized void scheduleScan() {
    if (!isScanScheduled && !calls.isEmpty()) {
      isScanScheduled = true;
      loop.schedule(
          SCAN_INTERVAL,
          () -> {
            synchronized (this) {
              isScanScheduled = false;
            }
            scanCalls();
            scheduleScan();
          });
    }
  }

  private void scanCalls() {
    List<Call<?, ?>> current;
    synchronized (this) {
      current = List.copyOf(calls);
    }
    current.forEach(Call::advance);
  }

  private final class Call<Q, R> {
    final CompletableFuture<R> future = new CompletableFuture<>();
    private final RpcMethod<Q, R> method;
    private final @Nullable RpcMethod<Q, R> relayMethod;
    private final LongFunction<Q> createRequest;
    private final CallKind kind;
    private final SubmissionAttempts attempts;
    private final Duration attemptTimeout;
    private final long startNanos = loop.getNanoTime();

    private int attemptNumber;

    /** The term of the leader that has the current attempt. A node may lead again after a crash. */
    private long awaitedTerm = NO_TERM;

    /** The relay that has the current attempt. Only the first attempt of a commit may use one. */
    private @Nullable RelayProcess awaitedRelay;

    /** The delays after attempts failed in {@link #failedTerm}. A new leader is asked at once. */
    private @Nullable Backoff backoff;

    private long failedTerm = NO_TERM;
    private long nextAttemptNanos;

    private String lastProblem = "no leader is reachable";

    Call(
        RpcMethod<Q, R> method,
        @Nullable RpcMethod<Q, R> relayMethod,
        LongFunction<Q> createRequest,
        CallKind kind,
        SubmissionAttempts attempts,
        Duration attemptTimeout) {
      this.method = method;
      this.relayMethod = relayMethod;
      this.createRequest = createRequest;
      this.kind = kind;
      this.attempts = attempts;
      this.attemptTimeout = attemptTimeout;
    }

    /** Gives up, starts an attempt, or keeps waiting for the current one. */
    void advance() {
      // In this order, a change of leader in between causes one more attempt instead of a wait.
      long term = leaderTracker.getTerm();
      Peer leader = leaderTracker.getLeader();
      RelayProcess responsiveRelay =
          relayMethod == null ? null : leaderTracker.getResponsiveRelay();
      RelayProcess relay;
      StoreException failure;
      int number;
      Duration currentTimeout;
      synchronized (LeaderClient.this) {
        failure = findReasonToStop();
        boolean isAwaited =
            term == awaitedTerm && (awaitedRelay == null || awaitedRelay.equals(responsiveRelay));
        boolean isDelayed = term == failedTerm && loop.getNanoTime() - nextAttemptNanos < 0;
        if (!calls.contains(this)
            || (failure == null && (leader == null || isAwaited || isDelayed))) {
          return;
        }
        if (failure != null) {
          calls.remove(this);
        } else {
          attempts.beginAttempt(leaderTracker.getCommittedPosition());
        }
        awaitedTerm = term;
        number = ++attemptNumber;
        relay = number == 1 ? responsiveRelay : null;
        awaitedRelay = relay;

        // Repeating a request at a fixed rate would keep an overloaded leader overloaded.
        currentTimeout =
            attemptTimeout.multipliedBy(
                Math.min(attempts.getUncertainCount(), TIMEOUT_FACTOR_LIMIT));
      }
      if (failure != null) {
        future.completeExceptionally(failure);
      } else {
        transport
            .call(
                relay == null ? requireNonNull(leader) : relay.peer(),
                relay == null ? method : requireNonNull(relayMethod),
                createRequest.apply(attempts.getFirstPosition()),
                currentTimeout)
            .whenComplete((response, error) -> handleResponse(number, response, error));
      }
    }

    private @Nullable StoreException findReasonToStop() {

      boolean isLeaderless =
          mayBeOrdered()
              ? Math.max(leaderTracker.getSilenceNanos(), leaderMonitor.getSilenceNanos())
                  > UNCERTAIN_TIMEOUT.toNanos()
              : leaderTracker.isPartitioned() || isLeaderUnreachable();
      Deadline deadline = attempts.getDeadline();
      if (deadline.isCancelled()) {
        return attempts.interpretFailure(
            new StoreException(StoreException.Code.CANCELLED, "the request was cancelled"));
      }
      if (!isLeaderless && !deadline.hasPassed()) {
        return null;
      }
      if (mayBeOrdered()) {
        return createUnknownOutcomeException();
      }
      return isLeaderless
          ? createPartitionedException()
          : new StoreException(StoreException.Code.TIMEOUT, "the deadline passed: " + lastProblem);
    }

    private void handleResponse(int number, R response, @Nullable Throwable error) {
      if (error == null) {
        synchronized (LeaderClient.this) {
          calls.remove(this);
          if (response instanceof Submission.LookupRequired
              || response instanceof Submission.TermsMayExist
              || response instanceof Submission.Held
              || response instanceof Submission.ConfirmationRequired
              || response instanceof Submission.ValidationRequired) {
            attempts.recordRefusal();
          }
        }
        future.complete(response);
        return;
      }
      StoreException failure = StoreException.from(error);
      boolean isFinal;
      synchronized (LeaderClient.this) {
        lastProblem = String.valueOf(failure.getMessage());
        if (number == attemptNumber) {
          delayNextAttempt();
        }
        isFinal =
            switch (failure.getCode()) {
              case TIMEOUT -> false;
              case WRONG_NODE -> {
                attempts.recordRefusal();
                yield false;
              }
              case UNAVAILABLE -> {
                attempts.recordRefusal();
                yield hasElapsed(mayBeOrdered() ? UNCERTAIN_TIMEOUT : REFUSAL_TIMEOUT);
              }
              default -> true;
            };
        if (failure.getCode() == StoreException.Code.UNAVAILABLE && mayBeOrdered()) {
          failure = createUnknownOutcomeException();
        }
        if (isFinal) {

          calls.remove(this);
        }
      }
      if (isFinal) {
        future.completeExceptionally(failure);
      }
    }

    private void delayNextAttempt() {
      if (backoff == null || failedTerm != awaitedTerm) {
        backoff = retrier.startBackoff(RetryPolicy.INTERACTIVE);
      }
      failedTerm = awaitedTerm;
      awaitedTerm = NO_TERM;
      nextAttemptNanos = loop.getNanoTime() + backoff.reserveRetry().toNanos();
    }

    private boolean mayBeOrdered() {
      return kind != CallKind.IDEMPOTENT && attempts.getUncertainCount() > 0;
    }

    private StoreException createUnknownOutcomeException() {
      return SubmissionAttempts.createUnknownOutcomeException(lastProblem);
    }

    private boolean hasElapsed(Duration duration) {
      return Duration.ofNanos(loop.getNanoTime() - startNanos).compareTo(duration) > 0;
    }
  }
}

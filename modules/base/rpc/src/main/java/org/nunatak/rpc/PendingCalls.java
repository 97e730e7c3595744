package org.nunatak.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

/**
 * The calls that await a response. Thread-safe. A call costs no timer of its own: one sweep is
 * scheduled for the earliest deadline, and most calls have completed by then.
 */
final class PendingCalls {
  private static final long MIN_SWEEP_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  private static final class Call<R> {
    final RpcMethod<?, R> method;
    final Peer peer;
    final CompletableFuture<R> result;
    final @Nullable Connection connection;
    final long startNanos;
    final long deadlineNanos;
    volatile boolean isTransmitted;

    Call(
        RpcMethod<?, R> method,
        Peer peer,
        CompletableFuture<R> result,
        @Nullable Connection connection,
        long startNanos,
        long deadlineNanos) {
      this.startNanos = startNanos;
      this.method = method;
      this.peer = peer;
      this.result = result;
      this.connection = connection;
      this.deadlineNanos = deadlineNanos;
      isTransmitted = connection == null;
    }

    void complete(MessageFrame frame) {
      try {
        if (frame.kind() == MessageFrame.Kind.RESPONSE) {
          result.complete(method.responseCodec().decode(frame.payload().toByteArray()));
        } else {
          result.completeExceptionally(frame.decodeFailure());
        }
      } catch (RuntimeException failure) {
        result.completeExceptionally(StoreException.from(failure));
      }
    }

    void fail(Code code, String reason) {
      result.completeExceptionally(
          new StoreException(
              code, method.name() + " to " + peer.host() + ":" + peer.port() + ": " + reason));
    }
  }

  private final ConcurrentHashMap<Long, Call<?>> calls = new ConcurrentHashMap<>(1024);
  private final AtomicLong lastCallId = new AtomicLong(DuplicateCallFilter.drawFirstCallId());
  private final AtomicLong nextSweepNanos = new AtomicLong(Long.MAX_VALUE);
  private final long originNanos = System.nanoTime();
  private final ScheduledExecutorService timer;
  private final TrafficCounters counters;

  PendingCalls(ScheduledExecutorService timer, TrafficCounters counters) {
    this.counters = counters;
    this.timer = timer;
  }

  /** Adds a call and returns its positive ID. {@code connection} is null for a local call. */
  <R> long addCall(
      RpcMethod<?, R> method,
      Peer peer,
      CompletableFuture<R> result,
      @Nullable Connection connection,
      Duration timeout) {
    long callId = lastCallId.incrementAndGet();
    long startNanos = getElapsedNanos();
    long deadlineNanos =
        startNanos + Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 2);
    calls.put(callId, new Call<>(method, peer, result, connection, startNanos, deadlineNanos));
    requestSweep(deadlineNanos);
    return callId;
  }

  void removeCall(long callId) {
    calls.remove(callId);
  }

  /** Records that the request may reach its peer, and returns whether the call is still pending. */
  boolean markTransmitted(long callId) {
    Call<?> call = calls.get(callId);
    if (call == null) {
      return false;
    }
    call.isTransmitted = true;
    // An abort removes the call before it reads the flag, so one of the two sees the other.
    return calls.containsKey(callId);
  }

  void completeCall(MessageFrame frame) {
    Call<?> call = calls.remove(frame.callId());
    if (call != null) {
      counters.getCounters(call.method).calls().addDuration(getElapsedNanos() - call.startNanos);
      call.complete(frame);
    }
  }

  /** Fails a call, with {@code WRONG_NODE} if no byte of its request has been written. */
  void abortCall(long callId, String reason) {
    Call<?> call = calls.remove(callId);
    if (call != null) {
      call.fail(call.isTransmitted ? Code.TIMEOUT : Code.WRONG_NODE, reason);
    }
  }

  void abortCalls(Predicate<@Nullable Connection> filter, String reason) {
    calls.forEach((callId, call) -> {
      if (filter.test(call.connection)) {
        abortCall(callId, reason);
      }
    });
  }

  private void requestSweep(long timeNanos) {
    if (timeNanos < nextSweepNanos.get()
        && timeNanos < nextSweepNanos.getAndAccumulate(timeNanos, Math::min)) {
      try {
        timer.schedule(
            () -> expireCalls(timeNanos), timeNanos - getElapsedNanos(), TimeUnit.NANOSECONDS);
      } catch (RejectedExecutionException closed) {
        nextSweepNanos.set(Long.MAX_VALUE);
        abortCalls(connection -> true, "the transport is closed");
      }
    }
  }

  private void expireCalls(long scheduledNanos) {
    if (!nextSweepNanos.compareAndSet(scheduledNanos, Long.MAX_VALUE)) {
      return;
    }
    long nowNanos = getElapsedNanos();
    long earliestDeadlineNanos = Long.MAX_VALUE;
    for (Map.Entry<Long, Call<?>> entry : calls.entrySet()) {
      Call<?> call = entry.getValue();
      if (call.deadlineNanos > nowNanos) {
        earliestDeadlineNanos = Math.min(earliestDeadlineNanos, call.deadlineNanos);
      } else if (calls.remove(entry.getKey()) != null) {
        call.fail(Code.TIMEOUT, "no response within the timeout");
      }
    }
    requestSweep(Math.max(earliestDeadlineNanos, nowNanos + MIN_SWEEP_INTERVAL_NANOS));
  }

  private long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }
}

package org.nunatak.runtime.memory;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.admission.UserUsage;

/**
 * The account of one HTTP request, remote stage or load. Code reaches it through {@link
 * Deadline#getMemory}. Thread-safe.
 */
public final class RequestAccount extends MemoryAccount {
  private final NodeMemory node;
  private final RequestGrant grant;

  /** Guarded by this. */
  private @Nullable StepMemory stepMemory;

  RequestAccount(NodeMemory node, String name, long limitBytes, RequestGrant grant) {
    super(name, limitBytes, grant);
    this.node = node;
    this.grant = grant;
  }

  public NodeMemory getNode() {
    return node;
  }

  public UserUsage getUser() {
    return grant.user;
  }

  /** Ends waits for memory at {@code deadline}, through which a shortage may cancel the request. */
  public void setDeadline(Deadline deadline) {
    grant.setDeadline(deadline);
  }

  /** Lets a request that is costly to repeat, such as an export, wait longer for memory. */
  public void setWaitTimeout(Duration waitTimeout) {
    grant.waitTimeout = waitTimeout;
  }

  /** Counts the time since {@code startNanos} as a wait, and returns whether it may still wait. */
  public boolean chargeWait(long startNanos) {
    long endNanos = grant.startWait(startNanos).endNanos();
    long nowNanos = System.nanoTime();
    grant.finishWait(nowNanos);
    return endNanos - nowNanos > 0;
  }

  /** Counts the refusal of a request that could not reserve {@code byteCount}, and returns why. */
  public String recordRefusal(long byteCount) {
    return node.getArbiter().recordRefusal(grant, byteCount);
  }

  @Override
  void awaitReservation(long byteCount, BooleanSupplier attempt) {
    node.getArbiter().awaitReservation(grant, byteCount, attempt);
  }

  @Override
  void reportLeak(String accountName, long byteCount) {
    node.reportLeak(accountName, byteCount);
  }

  synchronized StepMemory getStepMemory() {
    if (stepMemory == null) {
      stepMemory = new StepMemory(getLimitBytes());
    }
    return stepMemory;
  }
}

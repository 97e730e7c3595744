package org.nunatak.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;

/**
 * The time limit, cancellation flag, scheduling class, memory account, authorization and commit
 * message of one request. Thread-safe.
 */
public final class Deadline {
  /** How often a blocked request checks whether it must stop. */
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private final LongSupplier nanoClock;
  private final long startNanos;
  private final long timeoutNanos;
  private final @Nullable Deadline parent;
  private volatile boolean isCancelled;
  private volatile boolean isLongRequest;

  /** Why the node has cancelled the request for lack of resources, if it has. */
  private volatile @Nullable String sheddingReason;

  private volatile @Nullable RequestAccount memory;
  private volatile @Nullable String progress;

  private volatile Authorization authorization = Authorization.IRREVOCABLE;
  private volatile String commitMessage = "";

  /** Guarded by this. */
  private boolean isCommitting;

  /** Guarded by this. */
  private boolean isSheddingPrevented;

  /** Starts a deadline on the system's clock. Code that the simulation runs must pass its own. */
  public Deadline(Duration timeout) {
    this(timeout, System::nanoTime);
  }

  public Deadline(Duration timeout, LongSupplier nanoClock) {
    this(nanoClock, nanoClock.getAsLong(), TimeUnit.NANOSECONDS.convert(timeout), null);
  }

  private Deadline(
      LongSupplier nanoClock, long startNanos, long timeoutNanos, @Nullable Deadline parent) {
    this.nanoClock = nanoClock;
    this.startNanos = startNanos;
    this.timeoutNanos = timeoutNanos;
    this.parent = parent;
  }

  /** Starts the deadline of the request that has {@code memory}, which the caller closes. */
  public static Deadline startRequest(Duration timeout, RequestAccount memory) {
    Deadline deadline = new Deadline(timeout);
    deadline.memory = memory;
    memory.setDeadline(deadline);
    return deadline;
  }

  /** Returns a deadline that never passes, but can be cancelled. */
  public static Deadline createUnlimited() {
    return new Deadline(Duration.ofNanos(Long.MAX_VALUE), () -> 0);
  }

  /** Returns a deadline that ends with this one, and that can also be cancelled by itself. */
  public Deadline createChild() {
    return new Deadline(nanoClock, startNanos, timeoutNanos, this);
  }

  /**
   * Returns a deadline with the same start and timeout that ignores the cancellation of this one.
   */
  public Deadline createDetached() {
    Deadline detached = new Deadline(nanoClock, startNanos, timeoutNanos, null);
    detached.memory = getRoot().memory;
    detached.authorization = getAuthorization();
    detached.commitMessage = getCommitMessage();
    return detached;
  }

  /** Sets the rights of the whole request, before it starts its work. */
  public void setAuthorization(Authorization newAuthorization) {
    getRoot().authorization = newAuthorization;
  }

  public Authorization getAuthorization() {
    return getRoot().authorization;
  }

  /** Sets the text that the log stores with the request's commit. */
  public void setCommitMessage(String message) {
    getRoot().commitMessage = message;
  }

  /** Returns the argument of {@link #setCommitMessage}, or an empty string. */
  public String getCommitMessage() {
    return getRoot().commitMessage;
  }

  /**
   * Returns the account that was passed to {@link #startRequest}. Any other deadline has one
   * outside all nodes, so work on a node that reserves memory must start with that method.
   */
  public RequestAccount getMemory() {
    Deadline root = getRoot();
    RequestAccount account = root.memory;
    return account != null ? account : root.openStandaloneMemory();
  }

  private synchronized RequestAccount openStandaloneMemory() {
    RequestAccount account = memory;
    if (account == null) {
      account = NodeMemory.getStandalone().openRequest(NodeMemory.INTERNAL_USER);
      account.setDeadline(this);
      memory = account;
    }
    return account;
  }

  private Deadline getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  /** Makes every later {@link #checkActive} fail. */
  public void cancel() {
    isCancelled = true;
  }

  /** Cancels the request and returns true, unless it has called {@link #beginCommit}. */
  public synchronized boolean tryCancel() {
    if (!isCommitting) {
      cancel();
    }
    return !isCommitting;
  }

  /**
   * Cancels the request for lack of resources, and returns true, if it {@link #isSheddable}. It
   * then fails with {@code UNAVAILABLE} and {@code reason}.
   */
  public synchronized boolean tryShed(String reason) {
    if (!isSheddable()) {
      return false;
    }
    sheddingReason = reason;
    cancel();
    return true;
  }

  public synchronized boolean isSheddable() {
    return !isSheddingPrevented && !isCommitting && !isCancelled;
  }

  /**
   * Makes every later {@link #tryShed} fail, and turns an earlier one into an ordinary
   * cancellation. A request must call this before it may take effect, since {@code UNAVAILABLE}
   * denies that it has.
   */
  public void preventShedding() {
    Deadline root = getRoot();
    synchronized (root) {
      root.isSheddingPrevented = true;
      root.sheddingReason = null;
    }
  }

  /**
   * Like {@link #checkActive}, before a step that cannot be undone. Either this call or a
   * concurrent {@link #tryCancel} fails.
   */
  public void beginCommit() {
    if (parent != null) {
      parent.beginCommit();
    }
    checkActive();
    synchronized (this) {
      checkNotCancelled();
      isCommitting = true;
    }
  }

  /**
   * Undoes {@link #beginCommit} and {@link #preventShedding}, for a request that goes on after its
   * commit was certainly not applied.
   */
  public void abandonCommit() {
    if (parent != null) {
      parent.abandonCommit();
    }
    synchronized (this) {
      isCommitting = false;
      isSheddingPrevented = false;
    }
  }

  public boolean isCancelled() {
    return isCancelled || (parent != null && parent.isCancelled());
  }

  /** Records that the request does so much work that its latency indicates no overload. */
  public void markLongRequest() {
    isLongRequest = true;
    if (parent != null) {
      parent.markLongRequest();
    }
  }

  public boolean isLongRequest() {
    return isLongRequest;
  }

  /** Sets the text with which the list of running requests says how far this one is. */
  public void setProgress(String text) {
    getRoot().progress = text;
  }

  /** Returns the last text of {@link #setProgress}, or null. */
  public @Nullable String getProgress() {
    return getRoot().progress;
  }

  public boolean hasPassed() {
    return getRemainingNanos() <= 0;
  }

  /** Returns the time until the deadline, or zero if it has passed. */
  public Duration getRemaining() {
    return Duration.ofNanos(Math.max(0, getRemainingNanos()));
  }

  /** Throws a {@code CANCELLED} or {@code TIMEOUT} exception if the request must stop. */
  public void checkActive() {
    checkNotCancelled();
    if (hasPassed()) {
      throw new StoreException(
          StoreException.Code.TIMEOUT,
          "the request exceeded its timeout of %d ms"
              .formatted(TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
    }
  }

  /** Waits for permits, and throws like {@link #checkActive}. Not for simulated code. */
  public void acquirePermits(Semaphore semaphore, int permitCount) {
    do {
      checkActive();
    } while (!Uninterruptibles.tryAcquireUninterruptibly(semaphore, permitCount, CHECK_INTERVAL));
  }

  private void checkNotCancelled() {
    if (isCancelled()) {
      String reason = getRoot().sheddingReason;
      throw reason == null
          ? new StoreException(StoreException.Code.CANCELLED, "the request was cancelled")
          : new StoreException(StoreException.Code.UNAVAILABLE, reason);
    }
  }

  private long getRemainingNanos() {
    return timeoutNanos - (nanoClock.getAsLong() - startNanos);
  }
}

package org.nunatak.query.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The deferred work of one execution, and the threads that run it. Thread-safe.
 *
 * <p>Helpers take tasks of any scope, so they stay from one phase of a query to the next. A thread
 * that waits for a scope runs the tasks of that scope and its descendants meanwhile. Those depend
 * on nothing lower in its stack, so it cannot deadlock. See journal/query-threads.md.
 */
final class TaskPool {
  /** The serial work between two phases is usually shorter, and waking a core takes 70 us. */
  private static final long SPIN_NANOS = 500_000;

  private static final long HELPER_IDLE_TIMEOUT_NANOS = 3_000_000;

  /** One thread, while it looks for tasks. */
  private static final class Member {
    final Thread thread = Thread.currentThread();

    /** Null for a helper. */
    final @Nullable TaskScope awaitedScope;

    /** Runs the tasks of {@link #awaitedScope} itself. */
    final TaskScope.@Nullable Runner ownRunner;

    volatile boolean isIdle;

    Member(@Nullable TaskScope awaitedScope, TaskScope.@Nullable Runner ownRunner) {
      this.awaitedScope = awaitedScope;
      this.ownRunner = ownRunner;
    }

    boolean acceptsTasks(TaskScope scope) {
      return awaitedScope == null || awaitedScope.containsScope(scope);
    }
  }

  /** {@code runner} is null if the task needs a new one. */
  private record Assignment(
      TaskScope scope, Predicate<PipelineDriver> task, TaskScope.@Nullable Runner runner) {}

  private final IntSupplier threadShare;
  private final BooleanSupplier hasIdleCores;
  private final Predicate<Runnable> helperStarter;

  // Guarded by this.
  private final List<TaskScope> scopesWithTasks = new ArrayList<>();
  private final List<Member> idleMembers = new ArrayList<>();
  private int helperCount;
  private int startingHelperCount;

  /**
   * Creates a pool.
   *
   * @param threadShare the threads that the execution may use now, including its first
   * @param hasIdleCores whether a thread may spin before it parks
   * @param helperStarter runs its argument on another thread and returns true, unless it has none
   */
  TaskPool(
      IntSupplier threadShare, BooleanSupplier hasIdleCores, Predicate<Runnable> helperStarter) {
    this.threadShare = threadShare;
    this.hasIdleCores = hasIdleCores;
    this.helperStarter = helperStarter;
  }

  void submitTask(TaskScope scope, Predicate<PipelineDriver> task) {
    synchronized (this) {
      if (scope.queuedTasks.isEmpty()) {
        scopesWithTasks.add(scope);
      }
      scope.queuedTasks.add(task);
      scope.pendingTaskCount.incrementAndGet();
    }
    addThread(scope);
  }

  /**
   * Runs tasks until {@code scope} has no pending one. {@code ownRunner} runs those of {@code
   * scope} itself.
   */
  void awaitScope(TaskScope scope, TaskScope.@Nullable Runner ownRunner) {
    if (scope.pendingTaskCount.get() > 0) {
      runTasks(new Member(scope, ownRunner));
    }
  }

  /**
   * Ends a pending task of {@code scope}, and after the last one wakes the threads that await it.
   */
  void finishTask(TaskScope scope) {
    if (scope.pendingTaskCount.decrementAndGet() == 0) {
      wakeMembers(member -> member.awaitedScope == scope && scope.pendingTaskCount.get() == 0);
    }
  }

  private void runTasks(Member member) {
    while (!dismissSurplusHelper(member)) {
      Assignment assignment;
      synchronized (this) {
        if (member.awaitedScope != null && member.awaitedScope.pendingTaskCount.get() == 0) {
          return;
        }
        assignment = takeTask(member);
      }
      if (assignment != null) {
        runTask(member, assignment);
      } else if (!awaitWakeUp(member)) {
        return;
      }
    }
  }

  /**
   * Returns whether {@code member} was a helper beyond the share. Waiting threads take over its
   * tasks.
   */
  private boolean dismissSurplusHelper(Member member) {
    int helperLimit = threadShare.getAsInt() - 1;
    synchronized (this) {
      if (member.awaitedScope != null || helperCount <= helperLimit) {
        return false;
      }
      helperCount--;
    }
    wakeMembers(other -> scopesWithTasks.stream().anyMatch(other::acceptsTasks));
    return true;
  }

  /** Returns a task of the newest scope that {@code member} accepts, or else marks it as idle. */
  private synchronized @Nullable Assignment takeTask(Member member) {
    for (int index = scopesWithTasks.size() - 1; index >= 0; index--) {
      TaskScope scope = scopesWithTasks.get(index);
      if (member.acceptsTasks(scope)) {
        if (scope.queuedTasks.size() == 1) {
          scopesWithTasks.remove(index);
        }
        return new Assignment(
            scope,
            scope.queuedTasks.removeFirst(),
            scope == member.awaitedScope ? member.ownRunner : scope.idleRunners.pollLast());
      }
    }
    member.isIdle = true;
    idleMembers.add(member);
    return null;
  }

  private void runTask(Member member, Assignment assignment) {
    TaskScope scope = assignment.scope();
    try {
      addThread(scope);
      TaskScope.Runner runner =
          Objects.requireNonNullElseGet(assignment.runner(), scope::createRunner);
      runner.accept(assignment.task());
      if (scope != member.awaitedScope) {
        synchronized (this) {
          scope.idleRunners.add(runner);
        }
      }
    } finally {
      finishTask(scope);
    }
  }

  /** Returns false if {@code member} is a helper and has left the pool after its timeout. */
  @SuppressWarnings("ThreadPriorityCheck") // A thread with work may be waiting for this core.
  private boolean awaitWakeUp(Member member) {
    long startNanos = System.nanoTime();
    boolean maySpin = !member.thread.isVirtual() && hasIdleCores.getAsBoolean();
    while (member.isIdle) {
      long idleNanos = System.nanoTime() - startNanos;
      if (maySpin && idleNanos < SPIN_NANOS) {
        Thread.yield();
      } else if (member.awaitedScope != null) {
        LockSupport.park(this);
      } else if (idleNanos < HELPER_IDLE_TIMEOUT_NANOS) {
        LockSupport.parkNanos(this, HELPER_IDLE_TIMEOUT_NANOS - idleNanos);
      } else {
        return !removeIdleHelper(member);
      }
    }
    return true;
  }

  private synchronized boolean removeIdleHelper(Member helper) {
    boolean isIdle = idleMembers.remove(helper);
    helperCount -= isIdle ? 1 : 0;
    return isIdle;
  }

  /** Wakes or starts one thread if {@code scope} has a queued task. */
  private void addThread(TaskScope scope) {
    if (!wakeMember(member -> !scope.queuedTasks.isEmpty() && member.acceptsTasks(scope))) {
      startHelperIfNeeded();
    }
  }

  private void wakeMembers(Predicate<Member> isMatch) {
    boolean hasMatch = true;
    while (hasMatch) {
      hasMatch = wakeMember(isMatch);
    }
  }

  /** Wakes the matching member that became idle last, and returns whether there was one. */
  private boolean wakeMember(Predicate<Member> isMatch) {
    Member member = removeIdleMember(isMatch);
    if (member != null) {
      LockSupport.unpark(member.thread);
    }
    return member != null;
  }

  private synchronized @Nullable Member removeIdleMember(Predicate<Member> isMatch) {
    for (int index = idleMembers.size() - 1; index >= 0; index--) {
      if (isMatch.test(idleMembers.get(index))) {
        Member member = idleMembers.remove(index);
        member.isIdle = false;
        return member;
      }
    }
    return null;
  }

  /**
   * Starting a helper is slow, so it happens outside the lock, and new helpers start the next ones.
   */
  private void startHelperIfNeeded() {
    if (reserveHelper(threadShare.getAsInt() - 1) && !helperStarter.test(this::runHelper)) {
      synchronized (this) {
        helperCount--;
        startingHelperCount--;
      }
    }
  }

  private synchronized boolean reserveHelper(int helperLimit) {
    if (helperCount >= helperLimit
        || startingHelperCount > helperCount / 2
        || scopesWithTasks.isEmpty()
        || scopesWithTasks.getLast().queuedTasks.size() <= startingHelperCount) {
      return false;
    }
    helperCount++;
    startingHelperCount++;
    return true;
  }

  private void runHelper() {
    synchronized (this) {
      startingHelperCount--;
    }
    startHelperIfNeeded();
    runTasks(new Member(null, null));
  }
}

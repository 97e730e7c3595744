package org.nunatak.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Work that a thread can wait for: a pipeline run or a {@link SharedResult}. Scopes form a tree,
 * and a scope ends only after its descendants. Their mutable state is guarded by the {@link
 * TaskPool}.
 */
final class TaskScope {
  /** Runs tasks with one driver. It does not throw. */
  interface Runner extends Consumer<Predicate<PipelineDriver>> {}

  final ArrayDeque<Predicate<PipelineDriver>> queuedTasks = new ArrayDeque<>(0);
  final ArrayDeque<Runner> idleRunners = new ArrayDeque<>(0);

  /** The tasks that are queued or running. It may be read without the lock. */
  final AtomicInteger pendingTaskCount = new AtomicInteger();

  private final @Nullable TaskScope parent;
  private final @Nullable Supplier<Runner> runnerFactory;

  /** {@code runnerFactory} is null for a scope whose tasks all belong to its descendants. */
  TaskScope(@Nullable TaskScope parent, @Nullable Supplier<Runner> runnerFactory) {
    this.parent = parent;
    this.runnerFactory = runnerFactory;
  }

  @Nullable TaskScope getParent() {
    return parent;
  }

  Runner createRunner() {
    return requireNonNull(runnerFactory).get();
  }

  /** Returns whether {@code other} is this scope or a descendant. */
  boolean containsScope(TaskScope other) {
    TaskScope ancestor = other;
    while (ancestor != null && ancestor != this) {
      ancestor = ancestor.parent;
    }
    return ancestor != null;
  }
}

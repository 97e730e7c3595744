package org.nunatak.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that is computed once per execution, by parallel tasks. Further threads that need it run
 * those tasks too. Thread-safe.
 */
public final class SharedResult<T> {
  /** The first caller's tasks. A later caller may belong to another execution and pool. */
  private record Computation(TaskPool pool, TaskScope scope) {}

  private @Nullable Computation computation;
  private volatile @Nullable T value;
  private volatile @Nullable Throwable failure;

  /** Returns the value, or throws what the first caller's {@code factory} has thrown. */
  public T getValue(Worker worker, Supplier<T> factory) {
    if (value == null) {
      TaskScope ownScope = new TaskScope(worker.getScope(), null);
      ownScope.pendingTaskCount.set(1);
      Computation first =
          claimComputation(new Computation(worker.getExecution().getTaskPool(), ownScope));
      if (first.scope == ownScope) {
        computeValue(worker, ownScope, factory);
      } else {
        first.pool.awaitScope(first.scope, null);
      }
    }
    Throwable cause = failure;
    if (cause != null) {
      Throwables.throwIfUnchecked(cause);
    }
    return requireNonNull(value);
  }

  private synchronized Computation claimComputation(Computation candidate) {
    computation = computation == null ? candidate : computation;
    return computation;
  }

  private void computeValue(Worker worker, TaskScope ownScope, Supplier<T> factory) {
    worker.setScope(ownScope);
    try {
      value = factory.get();
    } catch (RuntimeException | Error e) {
      failure = e;
    } finally {
      worker.setScope(ownScope.getParent());
      worker.getExecution().getTaskPool().finishTask(ownScope);
    }
  }
}

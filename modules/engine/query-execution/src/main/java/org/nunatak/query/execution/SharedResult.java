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
  private @Nullable TaskScope scope;
  private volatile @Nullable T value;
  private volatile @Nullable Throwable failure;

  /** Returns the value, or throws what the first caller's {@code factory} has thrown. */
  public T getValue(Worker worker, Supplier<T> factory) {
    if (value == null) {
      TaskScope ownScope = new TaskScope(worker.getScope(), null);
      ownScope.pendingTaskCount.set(1);
      TaskScope firstScope = claimScope(ownScope);
      if (firstScope == ownScope) {
        computeValue(worker, ownScope, factory);
      } else {
        worker.getExecution().getTaskPool().awaitScope(firstScope, null);
      }
    }
    Throwable cause = failure;
    if (cause != null) {
      Throwables.throwIfUnchecked(cause);
    }
    return requireNonNull(value);
  }

  private synchronized TaskScope claimScope(TaskScope ownScope) {
    scope = scope == null ? ownScope : scope;
    return scope;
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

package org.nunatak.query.execution;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Values that the threads of a query share, one per step or other part of its plan. Thread-safe.
 */
public final class SharedValues {
  private @Nullable Map<Object, Supplier<?>> suppliers;

  /** Returns the value of {@code owner}. The first caller creates it while the others wait. */
  public <T> T getValue(Object owner, Class<T> type, Supplier<T> factory) {
    return type.cast(getSupplier(owner, factory).get());
  }

  /** Like {@link #getValue}, but the other callers help with the tasks of {@code factory}. */
  @SuppressWarnings("unchecked") // Only this method creates the results, all for Object.
  public <T> T computeValue(Object owner, Class<T> type, Worker worker, Supplier<T> factory) {
    SharedResult<Object> result = getValue(owner, SharedResult.class, SharedResult::new);
    return type.cast(result.getValue(worker, factory::get));
  }

  /** Returns whether the value of {@code owner} exists or is being created. */
  public synchronized boolean hasValue(Object owner) {
    return suppliers != null && suppliers.containsKey(owner);
  }

  private synchronized Supplier<?> getSupplier(Object owner, Supplier<?> factory) {
    if (suppliers == null) {
      suppliers = new HashMap<>(4);
    }
    return suppliers.computeIfAbsent(owner, _ -> Suppliers.memoize(factory::get));
  }
}

package org.nunatak.query.execution;

import com.google.common.base.Suppliers;
import java.util.IdentityHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Values that the threads of a query share, one per step. Thread-safe. */
public final class SharedValues {
  private @Nullable IdentityHashMap<Step, Supplier<?>> suppliers;

  /** Returns the value of {@code step}. The first caller creates it while the others wait. */
  public <T> T getValue(Step step, Class<T> type, Supplier<T> factory) {
    return type.cast(getSupplier(step, factory).get());
  }

  private synchronized Supplier<?> getSupplier(Step step, Supplier<?> factory) {
    if (suppliers == null) {
      suppliers = new IdentityHashMap<>(4);
    }
    return suppliers.computeIfAbsent(step, _ -> Suppliers.memoize(factory::get));
  }
}

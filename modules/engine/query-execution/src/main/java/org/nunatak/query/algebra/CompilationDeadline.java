package org.nunatak.query.algebra;

import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.nunatak.runtime.Deadline;

/**
 * The deadline of the request that the current thread parses or translates. Both can take quadratic
 * time or more. It is a scoped value, because the cached results outlive their request. The checks
 * do nothing outside {@link #runTask}.
 */
public final class CompilationDeadline {
  private static final int STEPS_PER_CHECK = 64;
  private static final ScopedValue<CompilationDeadline> CURRENT = ScopedValue.newInstance();

  private final Deadline deadline;
  private int stepCount;

  private CompilationDeadline(Deadline deadline) {
    this.deadline = deadline;
  }

  /** Runs {@code task}, whose checks on this thread apply to {@code deadline}. */
  public static <T> T runTask(Deadline deadline, Supplier<T> task) {
    return ScopedValue.where(CURRENT, new CompilationDeadline(deadline)).call(task::get);
  }

  /** Throws like {@link Deadline#checkActive}. */
  public static void checkActive() {
    if (CURRENT.isBound()) {
      CURRENT.get().deadline.checkActive();
    }
  }

  /** Calls {@link #checkActive} once per several steps. A step takes about linear time at most. */
  public static void countStep() {
    if (CURRENT.isBound() && ++CURRENT.get().stepCount % STEPS_PER_CHECK == 0) {
      checkActive();
    }
  }

  /** Returns {@code elements::indexOf}, with a step for each call. */
  public static <T> ToIntFunction<T> createIndexLookup(List<T> elements) {
    return element -> {
      countStep();
      return elements.indexOf(element);
    };
  }
}

package org.nunatak.sparql.syntax;

import java.util.function.Supplier;
import org.nunatak.runtime.StoreException;

/** The limits on the nesting of a request. */
public final class Nesting {
  /** The deepest nesting of braces, brackets and parentheses. */
  static final int DEPTH_LIMIT = 128;

  private Nesting() {}

  /** Runs {@code task}, which recurses over a syntax tree that a long operator chain makes deep. */
  public static <T> T guardStack(Supplier<T> task) {
    try {
      return task.get();
    } catch (StackOverflowError overflow) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the request has too long a chain of operators, patterns or operations; split it");
    }
  }
}

package org.nunatak.sparql.syntax;

import java.util.function.Supplier;
import org.nunatak.expression.DeepStack;
import org.nunatak.runtime.StoreException;

/** The limits on the nesting of a request. */
public final class Nesting {
  /** The deepest nesting of braces, brackets and parentheses. */
  static final int DEPTH_LIMIT = 128;

  /** A request's own thread has enough stack for text up to this length. */
  private static final int SHORT_TEXT_LENGTH = 4096;

  private static final String OVERFLOW_MESSAGE =
      "the request has too long a chain of operators, patterns or operations; split it";

  private Nesting() {}

  /** Runs {@code parser} with enough stack for {@code text}: Jena recurses once per triple. */
  static <T> T parseOnDeepStack(String text, Supplier<T> parser) {
    return text.length() <= SHORT_TEXT_LENGTH
        ? parser.get()
        : DeepStack.runTask(parser, OVERFLOW_MESSAGE);
  }

  /** Runs {@code task}, which recurses over a syntax tree that a long operator chain makes deep. */
  public static <T> T guardStack(Supplier<T> task) {
    try {
      return task.get();
    } catch (StackOverflowError overflow) {
      throw new StoreException(StoreException.Code.LIMIT_EXCEEDED, OVERFLOW_MESSAGE);
    }
  }
}

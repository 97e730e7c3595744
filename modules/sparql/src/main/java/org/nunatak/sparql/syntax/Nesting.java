package org.nunatak.sparql.syntax;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.cluster.Futures;
import org.nunatak.runtime.StoreException;

/** The limits on the nesting of a request. */
public final class Nesting {
  /** The deepest nesting of braces, brackets and parentheses. */
  static final int DEPTH_LIMIT = 128;

  /** A request's own thread has enough stack for text up to this length. */
  private static final int SHORT_TEXT_LENGTH = 4096;

  private static final long DEEP_STACK_BYTES = 64 << 20;

  private Nesting() {}

  /** Runs {@code parser} with enough stack for {@code text}: Jena recurses once per triple. */
  static <T> T parseOnDeepStack(String text, Supplier<T> parser) {
    if (text.length() <= SHORT_TEXT_LENGTH) {
      return parser.get();
    }
    return Futures.await(
        CompletableFuture.supplyAsync(
            () -> guardStack(parser),
            task ->
                Thread.ofPlatform()
                    .name("sparql-parser")
                    .daemon()
                    .stackSize(DEEP_STACK_BYTES)
                    .start(task)));
  }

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

package org.nunatak.query.execution;

import java.time.Instant;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.jspecify.annotations.Nullable;

/**
 * What the local rows contribute to one call of a SERVICE.
 *
 * @param rows distinct bindings, with which the solutions are joined
 * @param unboundVariables the variables that a solution must leave unbound
 * @param substitution the values that an enclosing EXISTS gives to variables throughout the pattern
 * @param keySearch if not null, the call returns these keys instead of the solutions
 * @param now the value of NOW() in all calls of the query
 * @param textReserver receives the length of each substituted value before that is written, and
 *     throws past the memory limit
 */
public record ServiceInputs(
    List<Binding> rows,
    List<Var> unboundVariables,
    Binding substitution,
    @Nullable KeySearch keySearch,
    Instant now,
    LongConsumer textReserver) {
  /**
   * Selects the values of {@code keyVariables} in the solutions that share a blank node with a
   * solution that has another key or an incomplete one. Only {@code nodeVariables} are compared.
   */
  public record KeySearch(List<Var> keyVariables, List<Var> nodeVariables) {}

  /** No query text can express the inputs. That is no failure of the endpoint. */
  public static final class UnsupportedInputException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public UnsupportedInputException(String message) {
      super(message);
    }
  }
}

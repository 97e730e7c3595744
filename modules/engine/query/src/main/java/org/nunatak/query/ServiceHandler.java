package org.nunatak.query;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;

/** Evaluates SERVICE patterns. */
@FunctionalInterface
public interface ServiceHandler {
  /**
   * Returns the solutions of the pattern of {@code service} at {@code endpoint}, joined with {@code
   * inputs}. A SILENT failure is handled by the caller. A reply that is too large fails with {@code
   * LIMIT_EXCEEDED}.
   *
   * @param inputs distinct bindings of variables of the pattern, to send as a VALUES block
   * @param unboundVariables the variables that a solution must leave unbound
   */
  List<Binding> callService(
      Node endpoint, OpService service, List<Binding> inputs, List<Var> unboundVariables);
}

package org.nunatak.query.execution;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;

/**
 * Returns the solutions of a SERVICE pattern that bind none of {@code unboundVariables}, joined
 * with distinct inputs.
 */
@FunctionalInterface
public interface ServiceCaller {
  List<Binding> callService(
      Node endpoint, OpService service, List<Binding> inputs, List<Var> unboundVariables);
}

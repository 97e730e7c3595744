package org.nunatak.query.execution;

import java.util.List;
import java.util.function.Consumer;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.engine.binding.Binding;

/**
 * Passes on, in parts, the solutions of a SERVICE pattern at an endpoint, joined with its inputs.
 */
@FunctionalInterface
public interface ServiceCaller {
  void callService(
      Node endpoint, OpService service, ServiceInputs inputs, Consumer<List<Binding>> consumer);
}

package org.nunatak.query;

import java.util.List;
import java.util.function.Consumer;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.engine.binding.Binding;
import org.nunatak.query.execution.ServiceInputs;

/** Evaluates SERVICE patterns. */
@FunctionalInterface
public interface ServiceHandler {
  /**
   * Passes on, in parts, the solutions of the pattern of {@code service} at {@code endpoint},
   * joined with {@code inputs}. A SILENT failure is handled by the caller. A reply that is too
   * large fails with {@code LIMIT_EXCEEDED}.
   */
  void callService(
      Node endpoint, OpService service, ServiceInputs inputs, Consumer<List<Binding>> consumer);
}

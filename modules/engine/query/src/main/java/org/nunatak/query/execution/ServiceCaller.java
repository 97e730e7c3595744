package org.nunatak.query.execution;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.engine.binding.Binding;

/** Returns the solutions of a SERVICE pattern at an endpoint, joined with its inputs. */
@FunctionalInterface
public interface ServiceCaller {
  List<Binding> callService(Node endpoint, OpService service, ServiceInputs inputs);
}

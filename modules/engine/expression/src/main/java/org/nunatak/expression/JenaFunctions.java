package org.nunatak.expression;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.shared.JenaException;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction0;
import org.apache.jena.sparql.expr.ExprFunction1;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionEnv;
import org.apache.jena.sparql.function.FunctionEnvBase;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** Calls Jena for UUIDs and hashes. */
final class JenaFunctions {
  static {
    JenaSystem.init();
  }

  private static final FunctionEnv ENVIRONMENT = new FunctionEnvBase();

  private JenaFunctions() {}

  /** Applies a function of nothing or of one string. Returns {@code result}, or null on error. */
  static @Nullable Value callFunction(ExprFunction function, List<Value> arguments, Value result) {
    if (!arguments.isEmpty() && arguments.getFirst().getKind() != TermKind.STRING) {
      return null;
    }
    try {
      NodeValue value =
          function instanceof ExprFunction1 unary
              ? unary.eval(
                  NodeValue.makeString(arguments.getFirst().getText().toString()), ENVIRONMENT)
              : ((ExprFunction0) function).eval(ENVIRONMENT);
      Node node = value.asNode();
      return result.setTerm(TermIds.UNBOUND, TermBatch.fromNodes(List.of(node)), 0);
    } catch (JenaException evaluationError) {
      return null;
    }
  }
}

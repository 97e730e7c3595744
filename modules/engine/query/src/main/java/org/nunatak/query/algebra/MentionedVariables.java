package org.nunatak.query.algebra;

import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.graph.NodeTransform;
import org.apache.jena.sparql.graph.NodeTransformLib;

/** Finds every variable in a pattern or expression, also in nested expressions and EXISTS. */
final class MentionedVariables {
  private MentionedVariables() {}

  static void collectVariables(Op op, Set<Var> variables) {
    NodeTransformLib.transform(createCollector(variables), op);
  }

  static void collectVariables(Expr expression, Set<Var> variables) {
    expression.applyNodeTransform(createCollector(variables));
  }

  private static NodeTransform createCollector(Set<Var> variables) {
    return (Node node) -> {
      if (node.isVariable()) {
        variables.add(Var.alloc(node));
      }
      return node;
    };
  }
}

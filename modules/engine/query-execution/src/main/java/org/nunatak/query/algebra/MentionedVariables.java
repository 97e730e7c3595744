package org.nunatak.query.algebra;

import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVisitorBase;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.walker.Walker;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.ExprVisitor;
import org.apache.jena.sparql.expr.ExprVisitorBase;

/**
 * Finds every variable in a pattern or expression, also in nested expressions and EXISTS. Jena's
 * node transforms would take twice as long for each level of EXISTS.
 */
public final class MentionedVariables extends OpVisitorBase {
  private final Set<Var> variables;

  private final ExprVisitor expressionVisitor =
      new ExprVisitorBase() {
        @Override
        public void visit(ExprVar variable) {
          variables.add(variable.asVar());
        }
      };

  private MentionedVariables(Set<Var> variables) {
    this.variables = variables;
  }

  public static void collectVariables(Op op, Set<Var> variables) {
    MentionedVariables visitor = new MentionedVariables(variables);
    Walker.walk(op, visitor, visitor.expressionVisitor);
  }

  static void collectVariables(Expr expression, Set<Var> variables) {
    new MentionedVariables(variables).visitExpression(expression);
  }

  @Override
  public void visit(OpBGP op) {
    op.getPattern()
        .forEach(
            triple -> addNodes(triple.getSubject(), triple.getPredicate(), triple.getObject()));
  }

  @Override
  public void visit(OpPath op) {
    addNodes(op.getTriplePath().getSubject(), op.getTriplePath().getObject());
  }

  @Override
  public void visit(OpGraph op) {
    addNodes(op.getNode());
  }

  @Override
  public void visit(OpService op) {
    addNodes(op.getService());
  }

  @Override
  public void visit(OpTable op) {
    variables.addAll(op.getTable().getVars());
  }

  @Override
  public void visit(OpProject op) {
    variables.addAll(op.getVars());
  }

  @Override
  public void visit(OpExtend op) {
    variables.addAll(op.getVarExprList().getVars());
  }

  @Override
  public void visit(OpOrder op) {
    op.getConditions().forEach(condition -> visitExpression(condition.getExpression()));
  }

  @Override
  public void visit(OpGroup op) {
    variables.addAll(op.getGroupVars().getVars());
    for (ExprAggregator call : op.getAggregators()) {
      variables.add(call.getVar());
      ExprList arguments = call.getAggregator().getExprList();
      if (arguments != null) {
        arguments.forEach(this::visitExpression);
      }
    }
  }

  private void visitExpression(Expr expression) {
    Walker.walk(expression, this, expressionVisitor);
  }

  private void addNodes(Node... nodes) {
    for (Node node : nodes) {
      if (node.isVariable()) {
        variables.add(Var.alloc(node));
      }
    }
  }
}

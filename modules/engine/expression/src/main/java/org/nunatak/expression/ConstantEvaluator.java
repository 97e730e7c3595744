package org.nunatak.expression;

import java.util.List;
import org.apache.jena.graph.Node;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** A constant of the expression. */
final class ConstantEvaluator implements Evaluator {
  private final EvaluationFrame frame;
  private final TermBatch term;
  private final Value value = new Value();

  ConstantEvaluator(EvaluationFrame frame, Node node) {
    this.frame = frame;
    this.term = TermBatch.fromNodes(List.of(node));
    long inlineId = InlineLiterals.encode(term.data(), 0, term.getEnd(0));
    value.setTerm(inlineId, term, 0);
    frame.addResetAction(() -> value.attachId(inlineId));
  }

  @Override
  public Value evaluate() {
    return value;
  }

  /** Returns the constant with its ID, so that comparing it with a column decodes nothing. */
  Value evaluateWithId() {
    if (value.getId() == TermIds.UNBOUND) {
      value.attachId(frame.getTerms().resolveTerms(term)[0]);
    }
    return value;
  }
}

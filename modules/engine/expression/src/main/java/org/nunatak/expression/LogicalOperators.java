package org.nunatak.expression;

import java.util.List;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermIds;

/** The operators that can recover from an error in an operand. */
final class LogicalOperators {
  private LogicalOperators() {}

  /** Returns {@code ||} if {@code decisiveId} is true, and {@code &&} if it is false. */
  static Evaluator createConnective(long decisiveId, List<Evaluator> operands, Value result) {
    Evaluator[] evaluators = operands.toArray(Evaluator[]::new);
    return () -> {
      boolean failed = false;
      for (Evaluator operand : evaluators) {
        long id = operand.evaluateBoolean();
        if (id == decisiveId) {
          return result.setId(id);
        }
        failed |= id == TermIds.UNBOUND;
      }
      return failed ? null : result.setBoolean(decisiveId == InlineLiterals.FALSE);
    };
  }

  static Evaluator createNegation(Evaluator operand, Value result) {
    return () -> {
      long id = operand.evaluateBoolean();
      return id == TermIds.UNBOUND ? null : result.setBoolean(id == InlineLiterals.FALSE);
    };
  }

  static Evaluator createConditional(Evaluator condition, Evaluator ifTrue, Evaluator ifFalse) {
    return () -> {
      long id = condition.evaluateBoolean();
      return id == TermIds.UNBOUND
          ? null
          : (id == InlineLiterals.TRUE ? ifTrue : ifFalse).evaluate();
    };
  }

  static Evaluator createCoalesce(List<Evaluator> operands) {
    return () -> {
      for (Evaluator operand : operands) {
        Value value = operand.evaluate();
        if (value != null) {
          return value;
        }
      }
      return null;
    };
  }

  /** Returns IN for {@code operands}: the tested value, then the candidates. */
  static Evaluator createMembership(EvaluationFrame frame, List<Evaluator> operands) {
    Value result = frame.createRegister();
    Evaluator[] evaluators = operands.toArray(Evaluator[]::new);
    return () -> {
      Value value = evaluators[0].evaluate();
      boolean failed = false;
      for (int index = 1; index < evaluators.length; index++) {
        Value candidate = evaluators[index].evaluate();
        long id =
            value == null || candidate == null
                ? TermIds.UNBOUND
                : Comparison.EQUAL.compareValues(value, candidate);
        frame.recordWork(candidate == null ? 0 : candidate.getLoadedSize());
        if (id == InlineLiterals.TRUE) {
          return result.setId(id);
        }
        failed |= id == TermIds.UNBOUND;
      }
      return failed ? null : result.setBoolean(false);
    };
  }
}

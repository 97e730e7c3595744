package org.nunatak.query.algebra;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.Set;
import org.apache.jena.sparql.expr.E_IsBlank;
import org.apache.jena.sparql.expr.E_IsIRI;
import org.apache.jena.sparql.expr.E_IsLiteral;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern.Quad;
import org.nunatak.term.TermKind;

/** Recognizes isIRI, isBlank and isLiteral, and their negations and disjunctions. */
final class KindTests {
  private static final Set<TermKind> STORED_KINDS =
      Sets.immutableEnumSet(EnumSet.range(TermKind.IRI, TermKind.TEMPORAL));

  private KindTests() {}

  /** Returns the restriction that {@code formula} is, if it only tests the kind of one variable. */
  static @Nullable Restriction findRestriction(Formula formula) {
    int[] operands = formula.operands();
    Set<TermKind> kinds =
        operands.length == 1 && Operands.isVariable(operands[0])
            ? findKinds(formula.source())
            : null;
    return kinds == null || kinds.isEmpty() ? null : new Restriction(operands[0], kinds);
  }

  /**
   * Returns whether an index has the kinds of {@code slot} as intervals of the matches of {@code
   * quad}. A pattern with a constant subject or object is excluded, since only whole prefixes are
   * read ahead.
   */
  static boolean limitsScan(Quad quad, int slot) {
    int[] operands = quad.operands();
    return Operands.isVariable(operands[Quad.SUBJECT])
        && Operands.isVariable(operands[Quad.OBJECT])
        && (operands[Quad.OBJECT] == slot
            || (operands[Quad.SUBJECT] == slot && Operands.isVariable(operands[Quad.PREDICATE])));
  }

  private static @Nullable Set<TermKind> findKinds(Expr expression) {
    return switch (expression) {
      case E_LogicalNot not -> {
        Set<TermKind> kinds = findKinds(not.getArg());
        yield kinds == null ? null : Sets.difference(STORED_KINDS, kinds).immutableCopy();
      }
      case E_LogicalOr or -> {
        Set<TermKind> left = findKinds(or.getArg1());
        Set<TermKind> right = findKinds(or.getArg2());
        yield left == null || right == null ? null : Sets.union(left, right).immutableCopy();
      }
      case E_IsIRI test when test.getArg().isVariable() -> Set.of(TermKind.IRI);
      case E_IsBlank test when test.getArg().isVariable() -> Set.of(TermKind.BLANK);
      case E_IsLiteral test when test.getArg().isVariable() ->
          EnumSet.range(TermKind.STRING, TermKind.TEMPORAL);
      default -> null;
    };
  }
}

package org.nunatak.bench.workload;

import java.math.BigDecimal;
import java.util.List;
import org.nunatak.bench.graph.Hashing;
import org.nunatak.bench.graph.NumberAttribute;
import org.nunatak.bench.graph.Texts;
import org.nunatak.bench.graph.Vocabulary;

/**
 * A condition on the values of an attribute. Its constant differs between the queries of a shape.
 *
 * @param index distinguishes the constant from the others of the same query
 */
record ValueCondition(EntityType.Attribute attribute, Operator operator, int index) {
  /** How a value is compared with the constant. */
  enum Operator {
    AT_LEAST,
    BELOW,
    /** The constant is the object of the triple pattern, which therefore has no filter. */
    SAME_TERM,
    DIFFERENT,
    CONTAINS
  }

  /** Only the most frequent words are searched, so that some titles match. */
  private static final int SEARCH_WORD_COUNT = 4;

  static List<Operator> getOperators(EntityType.Domain domain) {
    return switch (domain) {
      case NUMBER, IRREGULAR_NUMBER, DATE -> List.of(Operator.AT_LEAST, Operator.BELOW);
      case CATEGORY -> List.of(Operator.SAME_TERM, Operator.DIFFERENT);
      case SENTENCE -> List.of(Operator.CONTAINS);
      case TEXT -> List.of();
    };
  }

  /** Returns the filter expression, or only the constant for {@link Operator#SAME_TERM}. */
  String format(String variable, ShapeContext model) {
    Object constant = getConstant(model);
    String term =
        constant instanceof Double number
            ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
            : "\""
                + constant
                + (attribute.domain() == EntityType.Domain.DATE
                    ? "\"^^<" + Vocabulary.XSD + "date>"
                    : "\"");
    return switch (operator) {
      case AT_LEAST -> variable + " >= " + term;
      case BELOW -> variable + " < " + term;
      case SAME_TERM -> term;
      case DIFFERENT -> variable + " != " + term;
      case CONTAINS -> "CONTAINS(" + variable + ", " + term + ")";
    };
  }

  boolean accepts(Object cell, ShapeContext model) {
    Object constant = getConstant(model);
    return switch (operator) {
      case AT_LEAST -> compareCells(cell, constant) >= 0;
      case BELOW -> compareCells(cell, constant) < 0;
      case SAME_TERM -> cell.equals(constant);
      case DIFFERENT -> !cell.equals(constant);
      case CONTAINS -> cell.toString().contains(constant.toString());
    };
  }

  private static int compareCells(Object left, Object right) {
    return left instanceof Double number
        ? number.compareTo((Double) right)
        : left.toString().compareTo(right.toString());
  }

  /** Returns the constant as a cell. At least half of all numbers and dates pass their bound. */
  private Object getConstant(ShapeContext model) {
    long hash = Hashing.mix(model.number, index);
    NumberAttribute number = attribute.number();
    if (number != null) {
      long offset = Math.floorMod(hash, (number.limit() - number.minimum()) / 2);
      return ShapeContext.formatCell(
          number,
          operator == Operator.AT_LEAST ? number.minimum() + offset : number.limit() - offset);
    }
    return operator == Operator.CONTAINS
        ? Texts.WORDS.get(Math.floorMod(hash, SEARCH_WORD_COUNT))
        : attribute.cells().apply(model, hash).getFirst();
  }
}

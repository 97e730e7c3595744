package org.nunatak.query.algebra;

/**
 * An operand is an int that names a term in a pattern: a variable slot if it is not negative, and
 * otherwise an index in the constants of one execution.
 */
public final class Operands {
  /** The default graph in the graph position, and UNDEF in a VALUES row. */
  public static final int NONE = Integer.MIN_VALUE;

  /** In the graph position, the merge of all readable graphs, whatever the dataset is. */
  public static final int ALL_GRAPHS = NONE + 1;

  private Operands() {}

  public static int ofConstant(int constantIndex) {
    return ~constantIndex;
  }

  public static boolean isVariable(int operand) {
    return operand >= 0;
  }

  public static boolean isConstant(int operand) {
    return operand < 0 && operand > ALL_GRAPHS;
  }

  public static int getConstantIndex(int operand) {
    return ~operand;
  }

  /** Returns the term ID of a constant operand, or 0 for {@link #NONE} and {@link #ALL_GRAPHS}. */
  public static long getValue(int operand, long[] constants) {
    return operand <= ALL_GRAPHS ? 0 : constants[~operand];
  }
}

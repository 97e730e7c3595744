package org.nunatak.query.algebra;

import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TableFactory;
import org.apache.jena.sparql.algebra.op.OpLabel;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.core.Var;
import org.nunatak.query.table.SlotSet;

/**
 * A pattern whose solutions several {@link Pattern.SpoolScan}s read. It is evaluated once, or once
 * for each combination of the values that an enclosing EXISTS substitutes, so all scans get the
 * same solutions even if it is not repeatable.
 */
public final class Spool {
  /** The label of the operator that is spooled. */
  record Definition(int number) {}

  /** The label of a table without rows, whose variables are those to read. */
  record Reference(int number) {}

  private final SlotSet parameterSlots;
  private Pattern pattern;

  Spool(Pattern pattern, SlotSet parameterSlots) {
    this.pattern = pattern;
    this.parameterSlots = parameterSlots;
  }

  /** Returns an operator with the solutions of {@code source}, which later references also read. */
  public static Op createDefinition(int number, Op source) {
    return OpLabel.create(new Definition(number), source);
  }

  /**
   * Returns an operator with the {@code variable} of each solution of the last definition with
   * {@code number}. No GRAPH, EXISTS or projection without {@code variable} may separate the two.
   */
  public static Op createReference(int number, Var variable) {
    return OpLabel.create(
        new Reference(number), OpTable.create(TableFactory.create(List.of(variable))));
  }

  public Pattern getPattern() {
    return pattern;
  }

  /** Only the translation may call this, and {@code newPattern} may only bind further slots. */
  void setPattern(Pattern newPattern) {
    pattern = newPattern;
  }

  /** Returns the variables of the pattern that an enclosing EXISTS may substitute. */
  public SlotSet getParameterSlots() {
    return parameterSlots;
  }
}

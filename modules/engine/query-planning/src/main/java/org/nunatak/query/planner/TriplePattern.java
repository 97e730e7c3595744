package org.nunatak.query.planner;

import java.util.List;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermIds;

/** The subject, predicate and object IDs of a triple pattern, with 0 for a variable. */
record TriplePattern(long subject, long predicate, long object) implements RowCounts.KeySet {
  static TriplePattern of(Pattern.Quad quad, long[] constants) {
    int[] operands = quad.operands();
    return new TriplePattern(
        getValue(operands[0], constants),
        getValue(operands[1], constants),
        getValue(operands[2], constants));
  }

  long[] getValues() {
    return new long[] {subject, predicate, object, 0};
  }

  int getConstantMask() {
    return (subject == 0 ? 0 : 1) | (predicate == 0 ? 0 : 2) | (object == 0 ? 0 : 4);
  }

  /** Returns whether a constant is absent from the store. */
  boolean isUnsatisfiable() {
    return TermIds.isLocal(subject) || TermIds.isLocal(predicate) || TermIds.isLocal(object);
  }

  /** Returns this pattern with variables at the positions in {@code mask}. */
  TriplePattern removeConstants(int mask) {
    return new TriplePattern(
        (mask & 1) == 0 ? subject : 0,
        (mask & 2) == 0 ? predicate : 0,
        (mask & 4) == 0 ? object : 0);
  }

  AccessPath getPath() {
    return AccessPath.choosePath(getConstantMask(), 0, AccessPath.NO_POSITION);
  }

  @Override
  public IndexOrder order() {
    return getPath().order();
  }

  @Override
  public List<KeyInterval> intervals() {
    return List.of(getPath().createPrefix(getValues()).getInterval(0));
  }

  private static long getValue(int operand, long[] constants) {
    return Operands.isVariable(operand) ? 0 : Operands.getValue(operand, constants);
  }
}

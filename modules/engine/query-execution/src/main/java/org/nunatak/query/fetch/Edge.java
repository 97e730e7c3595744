package org.nunatak.query.fetch;

import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.table.Buffers;

/** A triple pattern, or a property path that repeats predicates in one direction. */
final class Edge {
  final int subject;
  final int object;

  /** The constant operands; none for a variable predicate. */
  final long[] predicates;

  /** Null for a path. */
  final Pattern.@Nullable Quad quad;

  final boolean allowsZeroLength;
  final Group group;

  Edge(Pattern.Quad quad, Group group) {
    int[] operands = quad.operands();
    int predicate = operands[Pattern.Quad.PREDICATE];
    subject = operands[Pattern.Quad.SUBJECT];
    object = operands[Pattern.Quad.OBJECT];
    predicates = Operands.isConstant(predicate) ? new long[] {predicate} : Buffers.NO_LONGS;
    allowsZeroLength = false;
    this.quad = quad;
    this.group = group;
  }

  Edge(int subject, long[] predicates, int object, boolean allowsZeroLength, Group group) {
    this.subject = subject;
    this.predicates = predicates;
    this.object = object;
    this.allowsZeroLength = allowsZeroLength;
    this.group = group;
    quad = null;
  }

  boolean isPath() {
    return quad == null;
  }

  boolean hasVariablePredicate() {
    return predicates.length == 0;
  }
}

package org.nunatak.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.DerivedValues;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** An evaluator tree with its state, and the loops that run it over a batch. Not thread-safe. */
final class Program {
  /** Below this, preparing a batch costs more than it saves. */
  private static final int MIN_BATCH_SIZE = 16;

  private static final int DEADLINE_CHECK_MASK = 0x3FF;

  /** An evaluator with its register. */
  private static final int NODE_BYTES = 384;

  final EvaluationFrame frame = new EvaluationFrame();

  private final Expr expr;
  private final Map<Var, Integer> columns;
  private final Evaluator root;
  private final boolean isPushdownCandidate;
  private final int[] inputColumns;
  private final boolean isDeterministic;
  private final @Nullable ComparisonFilter comparisonFilter;
  private final ColumnKernels.@Nullable Kernel kernel;
  private final long treeBytes;
  private DerivedValues.@Nullable Entry<Program> cacheEntry;

  Program(Expr expr, Map<Var, Integer> columns) {
    this.expr = expr;
    this.columns = columns;
    isPushdownCandidate = PortableFilter.isPushdownCandidate(expr);
    root = new EvaluatorCompiler(frame, columns).compileExpression(expr);
    inputColumns = columns.values().stream().mapToInt(Integer::intValue).toArray();
    isDeterministic = Expression.isDeterministic(expr);
    comparisonFilter = ComparisonFilter.compileFilter(expr, columns);
    kernel = ColumnKernels.compileKernel(expr, columns);
    treeBytes = estimateTreeBytes(expr);
  }

  /** Returns the entry that keeps this program between batches, and accounts for its size. */
  DerivedValues.Entry<Program> getCacheEntry(Deadline deadline) {
    long sizeBytes = treeBytes + frame.sumSizeEstimates();
    if (cacheEntry == null || cacheEntry.getSizeBytes() < sizeBytes) {
      cacheEntry = deadline.getMemory().getNode().getDerivedValues().addValue(this, sizeBytes);
    }
    return cacheEntry;
  }

  private static long estimateTreeBytes(Expr node) {
    long byteCount = NODE_BYTES;
    if (node instanceof ExprFunction function) {
      for (Expr argument : function.getArgs()) {
        byteCount += estimateTreeBytes(argument);
      }
    } else if (node.isConstant()) {
      Node term = node.getConstant().asNode();
      byteCount +=
          2L * (term.isLiteral() ? term.getLiteralLexicalForm() : term.toString()).length();
    }
    return byteCount;
  }

  /** Writes the passing rows to {@code selected}, which may be the frame's selection. */
  int filterRows(int[] selected) {
    int count = frame.selectedCount;
    if (comparisonFilter != null
        && count >= MIN_BATCH_SIZE
        && !comparisonFilter.comparesText(frame)) {
      return comparisonFilter.filterRows(frame, root, selected);
    }
    int[] rows = frame.selection;
    long[] knownIds = computeKnownIds();
    DistinctInputs distinct = knownIds == null ? selectRepresentatives() : null;
    byte[] passes = distinct == null ? null : testRemotely(distinct);
    if (passes == null) {
      passes = new byte[frame.selectedCount];
      for (int position = 0; position < passes.length; position++) {
        passes[position] =
            knownIds != null && TermIds.getTag(knownIds[position]) == TermIds.TAG_BOOLEAN
                ? (byte) (knownIds[position] - InlineLiterals.FALSE)
                : testRow(position);
      }
    }
    int selectedCount = 0;
    for (int position = 0; position < count; position++) {
      selected[selectedCount] = rows == null ? position : rows[position];
      selectedCount +=
          passes[distinct == null ? position : distinct.representativeIndexes()[position]];
    }
    return selectedCount;
  }

  /** Writes the ID of each row's value to {@code results}. The frame must select all rows. */
  void evaluateIds(long[] results, boolean needsStoreIds) {
    try (HeapReservation reservation = new HeapReservation(frame.getDeadline())) {
      evaluateIds(results, needsStoreIds, new ComputedTerms(reservation));
    }
  }

  private void evaluateIds(long[] results, boolean needsStoreIds, ComputedTerms computedTerms) {
    int count = frame.selectedCount;
    long[] knownIds = computeKnownIds();
    DistinctInputs distinct = knownIds == null ? selectRepresentatives() : null;

    IntArrayList computedPositions = new IntArrayList();
    long[] ids = distinct == null ? results : new long[frame.selectedCount];
    for (int position = 0; position < frame.selectedCount; position++) {
      if (knownIds != null
          && (needsStoreIds
              ? QueryTerms.isCanonical(knownIds[position])
              : knownIds[position] != TermIds.UNBOUND)) {
        ids[position] = knownIds[position];
        continue;
      }
      moveTo(position);
      Value value = root.evaluate();
      long id = value == null ? TermIds.UNBOUND : value.getId();
      ids[position] = id;
      if (value != null && (needsStoreIds ? !QueryTerms.isCanonical(id) : id == TermIds.UNBOUND)) {
        computedTerms.addValue(value);
        computedPositions.add(position);
        if (computedTerms.isFull()) {
          assignIds(computedTerms, computedPositions, ids, needsStoreIds);
        }
      }
    }
    if (!computedPositions.isEmpty()) {
      assignIds(computedTerms, computedPositions, ids, needsStoreIds);
    }
    for (int row = 0; distinct != null && row < count; row++) {
      results[row] = ids[distinct.representativeIndexes()[row]];
    }
  }

  /** Stores the IDs of {@code terms} at {@code positions} in {@code ids}, and clears both lists. */
  private void assignIds(
      ComputedTerms terms, IntArrayList positions, long[] ids, boolean needsStoreIds) {
    long[] computedIds = terms.drainIds(frame.getTerms(), needsStoreIds);
    for (int index = 0; index < computedIds.length; index++) {
      ids[positions.getInt(index)] = computedIds[index];
    }

    positions.clear();
  }

  TermBatch evaluateTerms(HeapReservation reservation) {
    ComputedTerms results = new ComputedTerms(reservation);
    for (int position = 0; position < frame.selectedCount && !results.isFull(); position++) {
      moveTo(position);
      Value value = root.evaluate();
      if (value == null) {
        results.prepareBuilder(0).finishTerm();
      } else {
        results.addValue(value);
      }
    }
    return results.getTerms();
  }

  /** Returns the outcome of each representative, or null if no other node tested any. */
  private byte @Nullable [] testRemotely(DistinctInputs distinct) {
    PortableFilter.RemoteTester tester = frame.getTerms().getRemoteTester();
    int column = distinct.varyingColumn();
    if (tester == null || !isPushdownCandidate || column < 0) {
      return null;
    }
    int[] rows = distinct.representatives().elements();
    long[] ids = new long[frame.selectedCount];
    Arrays.setAll(ids, index -> frame.columns[column][rows[index]]);
    byte[] outcomes =
        tester.testTerms(
            () -> PortableFilter.createFilter(expr, columns, frame, column),
            ids,
            frame.getDeadline());
    if (outcomes != null) {
      int[] undecided =
          IntStream.range(0, ids.length)
              .filter(index -> outcomes[index] == PortableFilter.UNDECIDED)
              .toArray();
      frame.selection = IntStream.of(undecided).map(index -> rows[index]).toArray();
      frame.selectedCount = undecided.length;
      for (int position = 0; position < undecided.length; position++) {
        outcomes[undecided[position]] = testRow(position);
      }
    }
    return outcomes;
  }

  /**
   * Returns the results that need no evaluator, with 0 for the others, or null if there are few.
   */
  private long @Nullable [] computeKnownIds() {
    if (kernel == null || frame.selectedCount < MIN_BATCH_SIZE) {
      return null;
    }
    long[] ids = kernel.computeIds(frame);
    long knownCount = 0;
    for (long id : ids) {
      knownCount += -id >>> 63;
    }
    return 2 * knownCount >= ids.length ? ids : null;
  }

  private byte testRow(int position) {
    moveTo(position);
    return (byte) (root.evaluateBoolean() == InlineLiterals.TRUE ? 1 : 0);
  }

  /** Narrows the frame to one row per input value. Returns null if it leaves the frame as it is. */
  private @Nullable DistinctInputs selectRepresentatives() {
    if (!isDeterministic || frame.selectedCount < MIN_BATCH_SIZE) {
      return null;
    }
    DistinctInputs distinct = DistinctInputs.findInputs(frame, inputColumns);
    frame.selection = distinct.representatives().elements();
    frame.selectedCount = distinct.representatives().size();
    return distinct;
  }

  private void moveTo(int position) {
    frame.moveTo(position);
    if ((position & DEADLINE_CHECK_MASK) == DEADLINE_CHECK_MASK) {
      frame.getDeadline().checkActive();
    }
  }
}

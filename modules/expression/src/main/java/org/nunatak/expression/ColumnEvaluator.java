package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Reads a variable. The first row that needs its term decodes the rest of the column at once. */
final class ColumnEvaluator implements Evaluator, Value.TermLoader {
  private static final int[] NO_INDEXES = {};

  private final Frame frame;
  private final int column;
  private final Value value = new Value(this);
  private @Nullable TermBatch terms;
  private int[] termIndexes = NO_INDEXES;

  ColumnEvaluator(Frame frame, int column) {
    this.frame = frame;
    this.column = column;
    frame.addResetAction(() -> {
      value.clear();
      terms = null;
      termIndexes = NO_INDEXES;
    });
  }

  @Override
  public @Nullable Value evaluate() {
    long id = frame.columns[column][frame.row];
    if (id == TermIds.UNBOUND) {
      return null;
    }
    return id == value.getId() ? value : value.setId(id);
  }

  @Override
  public void loadTerm(Value target) {
    if (terms == null) {
      terms = decodeRemainingRows();
    }
    int index = termIndexes[frame.position];
    target.attachTerm(terms.data(), terms.getStart(index), terms.getEnd(index));
  }

  private TermBatch decodeRemainingRows() {
    termIndexes = new int[frame.selectedCount];
    long[] columnIds = frame.columns[column];
    LongArrayList ids = new LongArrayList(frame.selectedCount - frame.position);
    long previousId = TermIds.UNBOUND;
    for (int position = frame.position; position < frame.selectedCount; position++) {
      long id = columnIds[frame.getRow(position)];
      if (id != previousId && id != TermIds.UNBOUND && !TermIds.isInline(id)) {
        ids.add(id);
        previousId = id;
      }
      termIndexes[position] = ids.size() - 1;
    }
    return frame.getTerms().getTerms(ids.elements(), ids.size());
  }
}

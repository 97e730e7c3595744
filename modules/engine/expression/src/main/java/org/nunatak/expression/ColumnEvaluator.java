package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Reads a variable. The first row that needs its term decodes the rest of the column at once. */
final class ColumnEvaluator implements Evaluator, Value.TermLoader {
  private static final int[] NO_INDEXES = {};

  private final EvaluationFrame frame;
  private final int column;
  private final Value value = new Value(this);
  private @Nullable TermBatch terms;
  private int[] termIndexes = NO_INDEXES;

  /** The position after the last decoded row. */
  private int decodedEnd;

  ColumnEvaluator(EvaluationFrame frame, int column) {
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
    long id = frame.getId(column, frame.row);
    if (id == TermIds.UNBOUND) {
      return null;
    }
    return id == value.getId() ? value : value.setId(id);
  }

  /** Returns the ID of a column that the batch gives as a constant, or else 0. */
  long findConstantId() {
    return frame.columns[column].length == 1 ? frame.columns[column][0] : TermIds.UNBOUND;
  }

  @Override
  public void loadTerm(Value target) {
    if (terms == null || frame.position >= decodedEnd) {
      terms = decodeNextRows();
    }
    int index = termIndexes[frame.position];
    target.attachTerm(terms.data(), terms.getStart(index), terms.getEnd(index));
  }

  /** Decodes the remaining rows, or fewer if their terms exceed the size limit of a batch. */
  private TermBatch decodeNextRows() {
    for (int rowCount = frame.selectedCount - frame.position; ; rowCount /= 2) {
      decodedEnd = frame.position + rowCount;
      try {
        return decodeRows();
      } catch (StoreException failure) {
        if (failure.getCode() != StoreException.Code.LIMIT_EXCEEDED || rowCount == 1) {
          throw failure;
        }
      }
    }
  }

  private TermBatch decodeRows() {
    termIndexes = new int[frame.selectedCount];
    LongArrayList ids = new LongArrayList(decodedEnd - frame.position);
    long previousId = TermIds.UNBOUND;
    long localByteCount = 0;
    for (int position = frame.position; position < decodedEnd; position++) {
      long id = frame.getId(column, frame.getRow(position));
      if (id != previousId && id != TermIds.UNBOUND && !Value.isSelfContained(id)) {
        ids.add(id);
        previousId = id;
        localByteCount += frame.getTerms().getLocalLength(id);
        if (localByteCount >= QueryTerms.PART_BYTE_LIMIT) {
          decodedEnd = position + 1;
        }
      }
      termIndexes[position] = ids.size() - 1;
    }
    return frame.getTerms().getTerms(ids.elements(), ids.size());
  }
}

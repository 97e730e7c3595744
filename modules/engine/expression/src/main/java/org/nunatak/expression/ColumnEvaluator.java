package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermPartReader;

/** Reads a variable. The first row that needs its term decodes a part of the column. */
final class ColumnEvaluator implements Evaluator, Value.TermLoader {
  private static final int[] NO_INDEXES = {};

  private final EvaluationFrame frame;
  private final int column;
  private final Value value = new Value(this);
  private @Nullable TermPartReader reader;

  /** The IDs that need decoding, from the first row that needed its term. */
  private long[] ids = LongArrays.EMPTY_ARRAY;

  private int idCount;

  /** For each position from {@link #firstPosition} on, its index in {@link #ids}. */
  private int[] termIndexes = NO_INDEXES;

  private int firstPosition;

  /** The terms of {@link #ids} from {@link #partStart} on. */
  private TermBatch part = TermBatch.EMPTY;

  private int partStart;

  ColumnEvaluator(EvaluationFrame frame, int column) {
    this.frame = frame;
    this.column = column;
    frame.addResetAction(() -> {
      value.clear();
      reader = null;
      ids = LongArrays.EMPTY_ARRAY;
      part = TermBatch.EMPTY;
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
    if (reader == null) {
      reader = new TermPartReader(frame.getTerms(), frame.getReservation());
      collectIds();
    }
    int idIndex = termIndexes[frame.position - firstPosition];
    if (idIndex < partStart || idIndex >= partStart + part.getCount()) {
      if (part.getCount() > 0) {
        frame.markRegistersStale();
        frame.getDeadline().checkActive();
      }
      // Nothing may refer to the previous part once its bytes are released.
      part = TermBatch.EMPTY;
      target.dropText();
      part = reader.readPart(ids, idIndex, idCount, 1);
      partStart = idIndex;
    }
    int index = idIndex - partStart;
    target.attachTerm(part.data(), part.getStart(index), part.getEnd(index));
  }

  private void collectIds() {
    firstPosition = frame.position;
    termIndexes = new int[frame.selectedCount - firstPosition];
    ids = new long[termIndexes.length];
    idCount = 0;
    long previousId = TermIds.UNBOUND;
    for (int offset = 0; offset < termIndexes.length; offset++) {
      long id = frame.getId(column, frame.getRow(firstPosition + offset));
      if (id != previousId && id != TermIds.UNBOUND && !Value.isSelfContained(id)) {
        ids[idCount++] = id;
        previousId = id;
      }
      termIndexes[offset] = idCount - 1;
    }
  }
}

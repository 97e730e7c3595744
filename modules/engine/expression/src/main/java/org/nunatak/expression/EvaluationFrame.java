package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.HeapReservation;

/** The batch that an evaluator tree is reading, and the registers of that tree. */
final class EvaluationFrame {
  private static final long[][] NO_COLUMNS = new long[0][];

  /** A few milliseconds of the slowest string functions. */
  private static final int WORK_BYTES_PER_DEADLINE_CHECK = 256 << 10;

  /** The work of a call apart from its operands. */
  private static final int CALL_WORK_BYTES = 4;

  private final List<Value> registers = new ArrayList<>();
  private final List<Runnable> resetActions = new ArrayList<>();
  private final List<LongSupplier> sizeEstimates = new ArrayList<>();
  private long uncheckedWorkBytes;
  private @Nullable QueryTerms terms;
  private @Nullable HeapReservation reservation;
  private boolean hasStaleRegisters;
  private boolean holdsLongString;

  /** A column of length 1 has that ID in every row. */
  long[][] columns = NO_COLUMNS;

  /** The selected rows, or null if all are selected. */
  int @Nullable [] selection;

  int selectedCount;

  /** The index of the current row among the selected rows. */
  int position;

  int row;

  /** Returns a register that is cleared after each batch. */
  Value createRegister() {
    Value register = new Value();
    registers.add(register);
    return register;
  }

  /**
   * Registers an action that discards state after each batch, and after a row with a long string.
   */
  void addResetAction(Runnable action) {
    resetActions.add(action);
  }

  /** Registers the size of state that outlasts a batch and does not follow from the expression. */
  void addSizeEstimate(LongSupplier estimate) {
    sizeEstimates.add(estimate);
  }

  long sumSizeEstimates() {
    long byteCount = 0;
    for (LongSupplier estimate : sizeEstimates) {
      byteCount += estimate.getAsLong();
    }
    return byteCount;
  }

  /** Records that a call has processed {@code byteCount}, and throws if the request must stop. */
  @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are not preempted.
  void recordWork(long byteCount) {
    uncheckedWorkBytes += CALL_WORK_BYTES + byteCount;
    if (uncheckedWorkBytes >= WORK_BYTES_PER_DEADLINE_CHECK) {
      uncheckedWorkBytes = 0;
      getDeadline().checkActive();
      if (Thread.currentThread().isVirtual()) {
        Thread.yield();
      }
    }
  }

  QueryTerms getTerms() {
    return requireNonNull(terms);
  }

  Deadline getDeadline() {
    return getTerms().getDeadline();
  }

  /** Returns the memory of the current batch, for its terms and for the strings in registers. */
  HeapReservation getReservation() {
    if (reservation == null) {
      reservation = new HeapReservation(getDeadline());
    }
    return reservation;
  }

  /** Clears the registers before the next row, because they may refer to released terms. */
  void markRegistersStale() {
    hasStaleRegisters = true;
  }

  /** Discards the state of the batch before the next row, which then has all memory for itself. */
  void markLongString() {
    holdsLongString = true;
  }

  /** Starts a batch. The caller must call {@link #closeBatch}, also after a failure. */
  void openBatch(long[][] newColumns, int @Nullable [] rows, int count, QueryTerms newTerms) {
    columns = newColumns;
    selection = rows;
    selectedCount = count;
    terms = newTerms;
  }

  void moveTo(int newPosition) {
    position = newPosition;
    row = getRow(newPosition);
    if (holdsLongString) {
      discardState();
    } else if (hasStaleRegisters) {
      hasStaleRegisters = false;
      registers.forEach(Value::clear);
    }
  }

  int getRow(int selectedIndex) {
    return selection == null ? selectedIndex : selection[selectedIndex];
  }

  long getId(int column, int rowIndex) {
    long[] ids = columns[column];
    return ids[ids.length == 1 ? 0 : rowIndex];
  }

  /** Returns a column with an element for every row. The frame selects at least one row. */
  long[] expandColumn(int column) {
    if (columns[column].length > 1) {
      return columns[column];
    }
    long[] ids = new long[getRow(selectedCount - 1) + 1];
    Arrays.fill(ids, columns[column][0]);
    return ids;
  }

  void closeBatch() {
    columns = NO_COLUMNS;
    selection = null;
    terms = null;
    discardState();
  }

  private void discardState() {
    holdsLongString = false;
    hasStaleRegisters = false;
    registers.forEach(Value::clear);
    resetActions.forEach(Runnable::run);
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }
}

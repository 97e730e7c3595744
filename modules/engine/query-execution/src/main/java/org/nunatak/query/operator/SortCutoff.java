package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.nunatak.expression.TermOrder;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.term.TermIds;

/**
 * The first sort key of the last row that an ORDER BY with LIMIT needs so far. The lookup that
 * binds the key drops later rows before they are joined. One instance serves all executions of a
 * plan.
 */
public final class SortCutoff {

  /** A first batch with this many times the needed rows is passed on in two parts. */
  private static final int MIN_SURPLUS_FACTOR = 2;

  private final Pattern.SortKey key;
  private final int rowLimit;

  /** The sort needs {@code rowLimit} rows, and must run once per execution. */
  public SortCutoff(Pattern.SortKey key, int rowLimit) {
    this.rowLimit = rowLimit;
    this.key = key;
  }

  /** Gives this cutoff to the first lookup of {@code pipeline} that binds the key, if any. */
  public void attachTo(Pipeline pipeline) {
    for (Step step : pipeline.steps()) {
      if (step instanceof DistinctStep) {
        attachTo(step.getChildren().getFirst());
      } else if (step instanceof LookupStep lookup
          && lookup.getQuad().scope().certain().contains(key.slot())) {
        lookup.setCutoff(this);
        return;
      }
    }
  }

  /** Returns the action by which a thread of the sort reports its last needed key. */
  public LongConsumer createReporter(Execution execution) {
    AtomicLong cutoff = getCutoff(execution);
    return id ->
        cutoff.updateAndGet(
            current -> current == TermIds.UNBOUND || isAfter(current, id) ? id : current);
  }

  boolean isDescending() {
    return key.isDescending();
  }

  /** Returns an operator that passes on the columns {@code slots} of the rows still needed. */
  Operator createFilter(PipelineDriver driver, int[] slots, boolean isJoinedLater, Operator next) {
    AtomicLong cutoff = getCutoff(driver.getExecution());
    BatchWriter writer = new BatchWriter(driver, slots, next);
    // On remote data a second part would repeat the rounds of all later steps.
    AtomicBoolean maySplit =
        new AtomicBoolean(rowLimit > 0 && isJoinedLater && driver.getBindings().source().isLocal());
    return batch -> {
      long[] ids = batch.getColumn(key.slot());
      int rowCount = batch.getRowCount();
      if (TermIds.isInline(cutoff.get())) {
        return pushRowsBetween(batch, TermIds.UNBOUND, cutoff.get(), writer);
      }
      if (rowCount < MIN_SURPLUS_FACTOR * rowLimit || !maySplit.getAndSet(false)) {
        return next.pushBatch(batch);
      }
      // If the leading rows survive the later steps, they set the cutoff for the others.
      long pivotId = selectPivot(ids, rowCount);
      return TermIds.isInline(pivotId)
          ? pushRowsBetween(batch, TermIds.UNBOUND, pivotId, writer)
              && pushRowsBetween(batch, pivotId, cutoff.get(), writer)
          : next.pushBatch(batch);
    };
  }

  /**
   * Returns the last needed inline key in the order of IDs, which is that of values within one
   * type, or 0.
   */
  private long selectPivot(long[] ids, int rowCount) {
    long[] inlineIds = new long[rowCount];
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      inlineIds[count] = ids[row];
      count += TermIds.isInline(ids[row]) ? 1 : 0;
    }
    Arrays.sort(inlineIds, 0, count);
    return count < rowLimit
        ? TermIds.UNBOUND
        : inlineIds[key.isDescending() ? count - rowLimit : rowLimit - 1];
  }

  /**
   * Pushes the rows that are after {@code firstId} and not after {@code lastId}. Only an inline ID
   * is a bound.
   */
  private boolean pushRowsBetween(Batch batch, long firstId, long lastId, BatchWriter writer) {
    long[] ids = batch.getColumn(key.slot());
    int[] rows = new int[batch.getRowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count +=
          (!TermIds.isInline(firstId) || isAfter(ids[row], firstId))
                  && !(TermIds.isInline(lastId) && isAfter(ids[row], lastId))
              ? 1
              : 0;
    }
    return writer.pushRows(batch, rows, count);
  }

  private boolean isAfter(long id, long otherId) {
    return TermOrder.compareIds(id, otherId) == (key.isDescending() ? -1 : 1);
  }

  private AtomicLong getCutoff(Execution execution) {
    return execution.getSharedValues().getValue(this, AtomicLong.class, AtomicLong::new);
  }
}

package org.nunatak.query.operator;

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
import org.nunatak.term.TermIds;

/**
 * The first sort key of the last row that an ORDER BY with LIMIT needs so far. The lookup that
 * binds the key drops later rows before they are joined. One instance serves all executions of a
 * plan.
 */
public final class SortCutoff {

  private final Pattern.SortKey key;

  /** The sort must run once per execution. */
  public SortCutoff(Pattern.SortKey key) {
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
  Operator createFilter(PipelineDriver driver, int[] slots, Operator next) {
    AtomicLong cutoff = getCutoff(driver.getExecution());
    BatchWriter writer = new BatchWriter(driver, slots, next);
    return batch -> {
      long lastId = cutoff.get();
      if (!TermIds.isInline(lastId)) {
        return next.pushBatch(batch);
      }
      long[] ids = batch.getColumn(key.slot());
      int[] rows = new int[batch.getRowCount()];
      int count = 0;
      for (int row = 0; row < rows.length; row++) {
        rows[count] = row;
        count += isAfter(ids[row], lastId) ? 0 : 1;
      }
      return writer.pushRows(batch, rows, count);
    };
  }

  private boolean isAfter(long id, long otherId) {
    return TermOrder.compareIds(id, otherId) == (key.isDescending() ? -1 : 1);
  }

  private AtomicLong getCutoff(Execution execution) {
    return execution.getSharedValues().getValue(this, AtomicLong.class, AtomicLong::new);
  }
}

package org.nunatak.query.execution;

import java.util.Arrays;
import org.nunatak.query.table.Batch;
import org.nunatak.runtime.memory.MemoryAccount;

/**
 * Passes on batches in slices for which the receivers' buffers are reserved. A {@link BatchWriter}
 * reserves those of only one receiver.
 */
public final class BatchSlicer implements Operator {
  private final MemoryAccount account;
  private final int receiverCount;
  private final Operator next;
  private int rowLimit = BatchWriter.SMALL_BATCH_ROW_COUNT;

  /** {@code next} passes each batch to {@code receiverCount} operators without a reservation. */
  public BatchSlicer(PipelineDriver driver, int receiverCount, Operator next) {
    this.account = driver.getBatchAccount();
    this.receiverCount = receiverCount;
    this.next = next;
  }

  @Override
  public boolean pushBatch(Batch batch) {
    int rowCount = batch.getRowCount();
    while (rowLimit < rowCount) {
      int newLimit = Math.min(Math.max(rowCount, Batch.MAX_ROW_COUNT), 4 * rowLimit);
      if (!account.tryReserveBytes(
          receiverCount * BatchWriter.getReceiverBytes(rowLimit, newLimit),
          BatchWriter.getPriority(newLimit))) {
        return pushSlices(batch);
      }
      rowLimit = newLimit;
    }
    return next.pushBatch(batch);
  }

  private boolean pushSlices(Batch batch) {
    for (int start = 0; start < batch.getRowCount(); start += rowLimit) {
      int end = Math.min(batch.getRowCount(), start + rowLimit);
      if (!next.pushBatch(
          batch.selectRows(Arrays.copyOfRange(Batch.ALL_ROWS, start, end), end - start))) {
        return false;
      }
    }
    return true;
  }
}

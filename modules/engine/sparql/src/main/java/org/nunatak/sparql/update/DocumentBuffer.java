package org.nunatak.sparql.update;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;

/** The quads of a request body, which can be parsed only once, for further evaluations. */
final class DocumentBuffer implements AutoCloseable {
  /** It takes at most this fraction of the request's memory limit. */
  private static final int LIMIT_DIVISOR = 4;

  private final MemoryAccount memory;
  private final List<long[]> batches = new ArrayList<>();
  private long quadCount;
  private boolean isComplete = true;

  DocumentBuffer(MemoryAccount requestMemory) {
    memory = requestMemory.openChild("its statements");
  }

  /**
   * Keeps a copy of {@code quads}. Beyond the size of a {@link Transaction}, it drops all quads if
   * memory is short.
   */
  synchronized void addQuads(long[] quads) {
    quadCount += quads.length / IndexOrder.COLUMN_COUNT;
    long byteCount = (long) quads.length * Long.BYTES;
    if (quadCount <= Transaction.QUAD_LIMIT) {
      memory.reserveBytes(byteCount);
    } else if (isComplete) {
      isComplete =
          memory.getUsedBytes() < memory.getLimitBytes() / LIMIT_DIVISOR
              && memory.tryReserveBytes(byteCount);
    }
    if (isComplete) {
      batches.add(quads.clone());
    } else {
      batches.clear();
      memory.shrinkTo(0);
    }
  }

  synchronized boolean isComplete() {
    return isComplete;
  }

  synchronized List<long[]> getBatches() {
    checkState(isComplete(), "the buffer has dropped %s quads", quadCount);
    return List.copyOf(batches);
  }

  @Override
  public void close() {
    memory.close();
  }
}

package org.nunatak.sparql.update;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;

/** The quads of a request body, which can be parsed only once, for further evaluations. */
final class DocumentBuffer implements AutoCloseable {
  private final MemoryAccount memory;
  private final List<long[]> batches = new ArrayList<>();
  private long quadCount;

  DocumentBuffer(MemoryAccount requestMemory) {
    memory = requestMemory.openChild("its statements");
  }

  /** Keeps a copy of {@code quads}, or drops all quads once they exceed a {@link Transaction}. */
  synchronized void addQuads(long[] quads) {
    quadCount += quads.length / IndexOrder.COLUMN_COUNT;
    if (isComplete()) {
      memory.reserveBytes((long) quads.length * Long.BYTES);
      batches.add(quads.clone());
    } else {
      batches.clear();
      memory.shrinkTo(0);
    }
  }

  synchronized boolean isComplete() {
    return quadCount <= Transaction.QUAD_LIMIT;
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

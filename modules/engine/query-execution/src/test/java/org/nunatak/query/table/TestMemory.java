package org.nunatak.query.table;

import java.nio.file.Path;
import java.time.Duration;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;

/** One request on a node of its own. */
public final class TestMemory {
  final RequestAccount account = new NodeMemory(4L << 30).openRequest("tester");

  public QueryMemory createQueryMemory(long heapByteLimit, Path spillDirectory) {
    return new QueryMemory(
        new MemoryLimits(heapByteLimit, Long.MAX_VALUE, spillDirectory),
        new ArrayPool(account.getNode()),
        Deadline.startRequest(Duration.ofHours(1), account));
  }
}

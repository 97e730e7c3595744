package org.nunatak.sparql.update;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.ReplicaDiskSpace;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Applies {@link ReplicaDiskSpace} to the terms of one request before they are interned, because
 * they stay on the replicas even if the request fails. Thread-safe.
 */
final class TermAdmission {
  /** Less than the first batch of a large document, so that a refused upload writes no terms. */
  private static final long UNCHECKED_BYTES = 128 << 10;

  private final Gateway gateway;
  private final Deadline deadline;
  private final AtomicLong termBytes = new AtomicLong();
  private final AtomicLong newTermBytes = new AtomicLong();

  TermAdmission(Gateway gateway, Deadline deadline) {
    this.gateway = gateway;
    this.deadline = deadline;
  }

  /** Admits the parsed statements of a document, whose terms all count as new. */
  void admitStatements(TermBatch statements) {
    if (termBytes.addAndGet(statements.getByteCount()) > UNCHECKED_BYTES) {
      ReplicaDiskSpace.checkReserve(gateway, deadline);
    }
  }

  /** Counts only the new ones among {@code terms}, so that stored statements can be retracted. */
  void admitTerms(TermBatch terms) {
    if (termBytes.addAndGet(terms.getByteCount()) > UNCHECKED_BYTES
        && !gateway.getBulkCommits().findRequiredNodesWithoutDiskSpace().isEmpty()
        && newTermBytes.addAndGet(countNewBytes(terms)) > UNCHECKED_BYTES) {
      ReplicaDiskSpace.checkReserve(gateway, deadline);
    }
  }

  private long countNewBytes(TermBatch terms) {
    // The transaction's own snapshot would become its base, which can cause conflicts.
    try (Snapshot snapshot = Futures.await(gateway.openSnapshot(deadline.getRemaining()))) {
      long[] ids = gateway.getDictionary().findIds(terms, snapshot.getTimestamp());
      return IntStream.range(0, ids.length)
          .filter(index -> ids[index] == TermIds.UNBOUND)
          .mapToLong(terms::getLength)
          .sum();
    }
  }
}

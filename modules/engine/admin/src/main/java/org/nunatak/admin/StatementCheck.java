package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StatementCursor;

/** Digests a prefix of a statement range on one replica. */
final class StatementCheck {
  private static final int BATCH_ROW_COUNT = 4096;
  private static final int BATCHES_PER_READ = 256;

  /** The approximate CPU time of decoding and hashing. */
  private static final long NANOS_PER_ROW = 20;

  /**
   * The statements from the start of the span to {@code end}.
   *
   * @param namedDigest covers the statements of named graphs only
   */
  record Result(Key end, Digest digest, Digest namedDigest, TermCheck.IdSamples idSamples) {
    @Override
    public String toString() {
      return digest.toString();
    }
  }

  private final TermCheck termCheck;
  private final WorkAccount account;

  StatementCheck(TermCheck termCheck, WorkAccount account) {
    this.account = account;
    this.termCheck = termCheck;
  }

  /**
   * Each quad column is the first key column of one index order, so resolving only that column, in
   * which duplicates are adjacent, covers every ID.
   */
  Result digestStatements(LocalRead read, List<Span> spans, boolean resolvesIds) {
    Span span = spans.getFirst();
    IndexOrder order = span.keyspace().getOrder();
    long[][] keyColumns = new long[IndexOrder.COLUMN_COUNT][BATCH_ROW_COUNT];
    long[][] quadColumns = new long[IndexOrder.COLUMN_COUNT][];
    for (int column = 0; column < keyColumns.length; column++) {
      quadColumns[order.getQuadColumn(column)] = keyColumns[column];
    }
    // Not read.openCursor, which would report this scan to the balancer as read load.
    StatementCursor cursor = read.openUnsampledCursor(order);
    cursor.seek(span.getStart().toArray(), span.getEnd().toArray());
    Digest defaultDigest = Digest.EMPTY;
    Digest namedDigest = Digest.EMPTY;
    LongArrayList ids = new LongArrayList();
    int rowCount = BATCH_ROW_COUNT;
    for (int batch = 0; batch < BATCHES_PER_READ && rowCount == BATCH_ROW_COUNT; batch++) {
      rowCount = cursor.read(keyColumns, 0, BATCH_ROW_COUNT);
      defaultDigest = defaultDigest.add(digestRows(quadColumns, rowCount, false));
      namedDigest = namedDigest.add(digestRows(quadColumns, rowCount, true));
      for (int row = 0; resolvesIds && row < rowCount; row++) {
        if (row == 0 || keyColumns[0][row] != keyColumns[0][row - 1]) {
          ids.add(keyColumns[0][row]);
        }
      }
    }
    Key end =
        cursor.read(keyColumns, 0, 1) == 0
            ? span.getEnd()
            : new Key(keyColumns[0][0], keyColumns[1][0], keyColumns[2][0], keyColumns[3][0]);
    Digest digest = defaultDigest.add(namedDigest);
    account.acquireNanos(digest.count() * NANOS_PER_ROW);
    return new Result(
        end, digest, namedDigest, termCheck.sampleIds(ids.toLongArray(), read.getTimestamp()));
  }

  private static Digest digestRows(long[][] quadColumns, int rowCount, boolean isNamed) {
    long count = 0;
    long hashSum = 0;
    for (int row = 0; row < rowCount; row++) {
      long graph = quadColumns[3][row];
      if (isNamed == (graph != IndexOrder.DEFAULT_GRAPH)) {
        count++;
        hashSum +=
            Digest.hashQuad(quadColumns[0][row], quadColumns[1][row], quadColumns[2][row], graph);
      }
    }
    return new Digest(count, hashSum);
  }
}

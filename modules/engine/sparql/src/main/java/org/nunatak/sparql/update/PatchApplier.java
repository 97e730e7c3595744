package org.nunatak.sparql.update;

import java.util.Arrays;
import org.nunatak.load.encode.QuadEncoder;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/** Applies each run of A rows or D rows as one operation, so that a statement's last row wins. */
record PatchApplier(ChangeSet changes, QuadEncoder encoder, Deadline deadline)
    implements PatchParser.RowConsumer {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  @Override
  public void acceptRows(TermBatch quads, boolean[] addFlags) {
    deadline.checkActive();
    // No operation looks up terms, so the transaction's dictionary need not record these.
    changes.beginOperation(false, false);
    long[] ids = changes.nameNewGraphs(encoder.encodeQuads(quads), quads, cell -> cell);
    for (int start = 0, end = 1; start < addFlags.length; start = end++) {
      while (end < addFlags.length && addFlags[end] == addFlags[start]) {
        end++;
      }
      changes.beginOperation(false, true);
      long[] runIds = Arrays.copyOfRange(ids, start * WIDTH, end * WIDTH);
      if (addFlags[start]) {
        changes.addQuads(runIds, end - start);
      } else {
        changes.retractQuads(runIds, end - start);
      }
    }
  }
}

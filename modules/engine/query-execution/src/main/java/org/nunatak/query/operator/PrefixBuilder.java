package org.nunatak.query.operator;

import java.util.Arrays;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.KeyGroups;

/** Turns the rows of a batch into the sorted, distinct key prefixes of an index lookup. */
final class PrefixBuilder {
  private final BoundQuad quad;
  private final AccessPath path;
  private final int[] keySlots;
  private final long[][] keyColumns;
  private final long[][] buffers;
  private final long[][] prefixColumns;
  private final KeyGroups groups = new KeyGroups();

  PrefixBuilder(BoundQuad quad, AccessPath path) {
    this.quad = quad;
    this.path = path;
    this.keySlots = quad.getKeySlots(path);
    this.keyColumns = new long[keySlots.length][];
    this.buffers = new long[path.prefixLength()][];
    this.prefixColumns = new long[path.prefixLength()][];
  }

  /** Returns the rows of the last batch, with one group per prefix. */
  KeyGroups getGroups() {
    return groups;
  }

  /** Returns prefixes that are valid until the next call, and while the batch is. */
  Prefixes buildPrefixes(Batch batch) {
    groups.groupRows(batch.getColumns(keySlots, keyColumns), batch.getRowCount());
    int count = groups.getGroupCount();
    for (int column = 0, keyIndex = 0; column < buffers.length; column++) {
      int position = path.order().getQuadColumn(column);
      boolean isVariable = quad.isBoundVariable(position);
      if (isVariable && Batch.isAllRows(groups.getFirstRows())) {
        prefixColumns[column] = keyColumns[keyIndex++];
        continue;
      }
      long[] buffer = Buffers.ensureLength(buffers[column], count);
      if (isVariable) {
        Buffers.gatherValues(keyColumns[keyIndex++], groups.getFirstRows(), count, buffer, 0);
      } else if (buffer[buffer.length - 1] == 0) {
        // A buffer that has grown ends in zeros.
        Arrays.fill(buffer, quad.values[position]);
      }
      buffers[column] = buffer;
      prefixColumns[column] = buffer;
    }
    return new Prefixes(prefixColumns, buffers.length, count);
  }
}

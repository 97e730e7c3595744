package org.nunatak.storage.read;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import org.nunatak.storage.row.Rows;

/**
 * Permits a reader to return one row for consecutive statements that agree in the first {@code
 * prefixLength} key columns and in all columns that are read. The reader stores the number of the
 * omitted statements at the index of that row, and leaves the other elements unchanged.
 */
public final class RunCounts {
  final int prefixLength;
  long[] omittedCounts = Rows.NONE;

  /** {@code prefixLength} is at most 2. */
  public RunCounts(int prefixLength) {
    checkArgument(prefixLength <= 2, "prefixLength=%s exceeds 2", prefixLength);
    this.prefixLength = prefixLength;
  }

  /** Prepares a read of up to {@code rowLimit} rows. */
  public void clearCounts(int rowLimit) {
    if (omittedCounts.length < rowLimit) {
      omittedCounts = new long[rowLimit];
    } else {
      Arrays.fill(omittedCounts, 0, rowLimit, 0);
    }
  }

  public long[] getOmittedCounts() {
    return omittedCounts;
  }
}

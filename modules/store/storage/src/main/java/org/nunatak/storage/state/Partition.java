package org.nunatak.storage.state;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.KeyRange;

/**
 * The slices that hold the keys from {@code start} to the start of the next partition. They may
 * overlap each other, so their number is the number of runs that a seek consults.
 */
public record Partition(Key start, List<Slice> slices) {
  public int getDepth() {
    return slices.size();
  }

  public long getRowCount() {
    long rowCount = 0;
    for (Slice slice : slices) {
      rowCount += slice.getRowCount();
    }
    return rowCount;
  }

  Partition addSlice(Slice slice) {
    return new Partition(start, ImmutableList.<Slice>builder().addAll(slices).add(slice).build());
  }

  Partition replaceSlices(Function<Slice, List<Slice>> replacement) {
    return new Partition(
        start, slices.stream().flatMap(slice -> replacement.apply(slice).stream()).toList());
  }

  /** Returns the partition of the keys in {@code interval}, which starts in this partition. */
  Partition clip(KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    return new Partition(
        interval.start(),
        slices.stream().map(slice -> slice.clip(range)).filter(slice -> !slice.isEmpty()).toList());
  }

  /** Joins this partition and the next, or returns null if that is deeper than both of them. */
  @Nullable Partition tryJoin(Partition next) {
    int maxDepth = Math.max(getDepth(), next.getDepth());
    List<Slice> joined = new ArrayList<>(slices);
    for (Slice right : next.slices) {
      int index = 0;
      while (index < joined.size() && !isContiguous(joined.get(index), right)) {
        index++;
      }
      if (index < joined.size()) {
        joined.set(index, right.selectRows(joined.get(index).firstRow(), right.rowLimit()));
      } else if (joined.size() < maxDepth) {
        joined.add(right);
      } else {
        return null;
      }
    }
    return new Partition(start, List.copyOf(joined));
  }

  private static boolean isContiguous(Slice left, Slice right) {
    return left.file() == right.file() && left.rowLimit() == right.firstRow();
  }
}

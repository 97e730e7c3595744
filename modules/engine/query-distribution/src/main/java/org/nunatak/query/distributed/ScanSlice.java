package org.nunatak.query.distributed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.storage.key.KeyInterval;

/** A part of the input of a stage that one task can run: the keys of each scan of the stage. */
record ScanSlice(List<ScanKeys> scans) {
  static final ScanSlice NO_SCANS = new ScanSlice(List.of());

  /** Returns the union of {@code slices}, which are of one stage. */
  static ScanSlice mergeSlices(List<ScanSlice> slices) {
    List<ScanKeys> merged = new ArrayList<>();
    for (ScanKeys first : slices.getFirst().scans) {
      List<KeyInterval> intervals = new ArrayList<>();
      slices.forEach(slice -> intervals.addAll(slice.scans.get(merged.size()).intervals()));
      intervals.sort(Comparator.comparing(KeyInterval::start));
      merged.add(new ScanKeys(first.path(), intervals));
    }
    return new ScanSlice(merged);
  }

  boolean hasKeys() {
    return scans.stream().anyMatch(keys -> !keys.intervals().isEmpty());
  }
}

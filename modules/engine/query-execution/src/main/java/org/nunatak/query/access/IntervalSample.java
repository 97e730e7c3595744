package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.storage.key.Key;

/** Evenly spaced keys of an interval that holds about {@code rowCount} statements. */
record IntervalSample(long rowCount, List<Key> keys) {
  /** Returns up to {@code count} keys that are evenly spaced over consecutive intervals. */
  static List<Key> mergeSamples(List<IntervalSample> samples, int count) {
    double spacing = samples.stream().mapToLong(IntervalSample::rowCount).sum() / (double) count;
    List<Key> keys = new ArrayList<>();
    double coveredRowCount = 0;
    for (IntervalSample sample : samples) {
      for (Key key : sample.keys) {
        coveredRowCount += sample.rowCount / (double) sample.keys.size();
        if (keys.size() < count && coveredRowCount >= (keys.size() + 0.5) * spacing) {
          keys.add(key);
        }
      }
    }
    return keys;
  }
}

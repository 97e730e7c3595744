package org.nunatak.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.Rows;

/** The specification of a statement store: a set of versions of one index order. */
final class ModelStore {
  private final NavigableMap<Key, NavigableSet<Long>> versionsByKey = new TreeMap<>();

  ModelStore copy() {
    ModelStore copy = new ModelStore();
    versionsByKey.forEach((key, versions) -> copy.versionsByKey.put(key, new TreeSet<>(versions)));
    return copy;
  }

  void addVersion(Key key, long version) {
    versionsByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(version);
  }

  void dropInterval(KeyInterval interval) {
    getVersions(interval).clear();
  }

  Map<Key, NavigableSet<Long>> getVersions(KeyInterval interval) {
    return versionsByKey.subMap(interval.start(), interval.end());
  }

  List<Key> getVisibleKeys(KeyInterval interval, long snapshot) {
    List<Key> keys = new ArrayList<>();
    getVersions(interval)
        .forEach((key, versions) -> {
          Long version = versions.floor(Rows.encodeVersion(snapshot, false));
          if (version != null && !Rows.isRetraction(version)) {
            keys.add(key);
          }
        });
    return keys;
  }

  long getLastChange(Key key, long snapshot) {
    Long version =
        versionsByKey.getOrDefault(key, new TreeSet<>()).floor(Rows.encodeVersion(snapshot, false));
    return version == null ? 0 : Rows.getTimestamp(version);
  }
}

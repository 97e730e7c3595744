package org.nunatak.storage.file;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * Missing or damaged files of a store.
 *
 * @param intervals for each affected order, the keys of which those files may hold versions
 */
public record StoreDamage(Set<String> fileNames, Map<IndexOrder, List<KeyInterval>> intervals) {
  public static final StoreDamage NONE = new StoreDamage(Set.of(), Map.of());

  public boolean isEmpty() {
    return fileNames.isEmpty();
  }
}

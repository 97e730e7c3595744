package org.nunatak.shacl;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/**
 * Reads only the first matches of patterns, for changes that are applied to valid data. A
 * validation then need not read all values of a node that has many. Methods block.
 */
interface SampleSource {
  /**
   * Some matches of a pattern after the changes.
   *
   * @param keptQuads those that were present before the changes too
   * @param addedQuads all that the changes add, whether or not they were present
   * @param isComplete whether there are no other matches
   */
  record Sample(Set<Key> keptQuads, Collection<Key> addedQuads, boolean isComplete) {}

  /** Like {@link DataSource#readMatches}, but returns a sample for each of {@code patterns}. */
  Map<Key, Sample> readSamples(Collection<Key> patterns, MemoryAccount memory);
}

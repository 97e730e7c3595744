package org.nunatak.gateway.commit;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * The predicates whose matches, as one large update reads them, have changed in two disjoint
 * intervals of timestamps. The update may precede only the changes of these, because a query can
 * see such a change without the update (journal/serializable-updates.md). Thread-safe.
 */
final class ContendedReads {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** Bounds the calls of a validation. Further predicates share the last group. */
  private static final int GROUP_LIMIT = 64;

  /** See {@link StaleReadFinder#findDifferences}. */
  interface DifferenceFinder {
    CompletableFuture<List<Key>> findDifferences(
        long[] patterns, long afterTimestamp, long throughTimestamp);
  }

  private final Map<Long, Integer> groupsByPredicate = new HashMap<>();

  /** The end of the first interval in which the matches of each group have changed. */
  private final Map<Integer, Long> changeTimestampsByGroup = new HashMap<>();

  private final Set<Integer> contendedGroups = new HashSet<>();

  /** Returns those {@code patterns} that are not known to be contended. */
  long[] selectStablePatterns(long[] patterns) {
    return joinPatterns(groupStablePatterns(patterns).values());
  }

  /** Detects contention between the timestamps, and returns differences of the stable patterns. */
  CompletableFuture<List<Key>> findStableDifferences(
      DifferenceFinder finder, long[] patterns, long afterTimestamp, long throughTimestamp) {
    long middleTimestamp = (afterTimestamp + throughTimestamp) / 2;
    CompletableFuture<List<Key>> result = CompletableFuture.completedFuture(List.of());
    for (Map.Entry<Integer, Collection<long[]>> entry :
        groupStablePatterns(patterns).asMap().entrySet()) {
      int group = entry.getKey();
      long[] groupPatterns = joinPatterns(entry.getValue());
      CompletableFuture<List<Key>> differences =
          finder
              .findDifferences(groupPatterns, afterTimestamp, middleTimestamp)
              .thenCombine(
                  finder.findDifferences(groupPatterns, middleTimestamp, throughTimestamp),
                  (earlier, later) -> {
                    boolean isContended =
                        (!earlier.isEmpty() && recordChange(group, afterTimestamp, middleTimestamp))
                            || (!later.isEmpty()
                                && recordChange(group, middleTimestamp, throughTimestamp));
                    return isContended ? List.of() : selectNonEmpty(earlier, later);
                  });
      result = result.thenCombine(differences, ContendedReads::selectNonEmpty);
    }
    return result;
  }

  /** Returns whether {@code group}, which has changed between the timestamps, is contended. */
  private synchronized boolean recordChange(int group, long afterTimestamp, long throughTimestamp) {
    if (changeTimestampsByGroup.computeIfAbsent(group, _ -> throughTimestamp) <= afterTimestamp) {
      contendedGroups.add(group);
    }
    return contendedGroups.contains(group);
  }

  private synchronized ListMultimap<Integer, long[]> groupStablePatterns(long[] patterns) {
    ListMultimap<Integer, long[]> patternsByGroup =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (int offset = 0; offset < patterns.length; offset += WIDTH) {
      int newGroup = Math.min(groupsByPredicate.size(), GROUP_LIMIT - 1);
      int group = groupsByPredicate.computeIfAbsent(patterns[offset + 1], _ -> newGroup);
      if (!contendedGroups.contains(group)) {
        patternsByGroup.put(group, Arrays.copyOfRange(patterns, offset, offset + WIDTH));
      }
    }
    return patternsByGroup;
  }

  private static long[] joinPatterns(Collection<long[]> patterns) {
    return Longs.concat(patterns.toArray(long[][]::new));
  }

  private static List<Key> selectNonEmpty(List<Key> first, List<Key> second) {
    return first.isEmpty() ? second : first;
  }
}

package org.nunatak.placement;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.KeySample;

/** The key samples of open loads, and which loads are prepared. Thread-safe. */
final class AnnouncedLoads {
  private static final Comparator<KeySample> SAMPLE_ORDER =
      Comparator.comparing(KeySample::keyspace).thenComparing(KeySample::key);

  private record Announcement(long loadId, List<KeySample> samples) {}

  private final Queue<Announcement> announcements = new ConcurrentLinkedQueue<>();
  private final Set<Long> preparedLoadIds = ConcurrentHashMap.newKeySet();

  // Only the planning thread accesses these.
  private final Map<Long, Set<KeySample>> samplesByLoad = new TreeMap<>();
  private List<KeySample> sortedSamples = List.of();

  void addSamples(long loadId, List<KeySample> samples) {
    announcements.add(new Announcement(loadId, samples));
  }

  boolean isPrepared(long loadId) {
    return preparedLoadIds.contains(loadId);
  }

  /** Takes in new samples and forgets the loads that have ended. Called by the planning thread. */
  void updateLoads(ClusterState state) {
    boolean hasChanged = samplesByLoad.keySet().removeIf(loadId -> !state.isLoadOpen(loadId));
    preparedLoadIds.retainAll(samplesByLoad.keySet());
    for (Announcement added = announcements.poll(); added != null; added = announcements.poll()) {
      // A set, because a retried request repeats its samples.
      samplesByLoad
          .computeIfAbsent(added.loadId(), _ -> new LinkedHashSet<>())
          .addAll(added.samples());
      hasChanged = true;
    }
    if (hasChanged) {
      sortedSamples =
          samplesByLoad.values().stream().flatMap(Set::stream).sorted(SAMPLE_ORDER).toList();
    }
  }

  List<KeySample> getSortedSamples() {
    return sortedSamples;
  }

  boolean isPreparing() {
    return preparedLoadIds.size() < samplesByLoad.size();
  }

  void markAllPrepared() {
    preparedLoadIds.addAll(samplesByLoad.keySet());
  }
}

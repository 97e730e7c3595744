package org.nunatak.clustersimulation;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nunatak.storage.key.Key;

/**
 * Promise 5: what an update has read still holds at its commit. Otherwise it has allowed to be
 * serialized earlier, and every commit since then has the same effect after it as before it.
 */
final class SerializableUpdates implements ReferenceModel.ChangeListener {
  private record Commit(Change change, boolean isReordered) {}

  private final ReferenceModel history;
  private final Recorder recorder;
  private final NavigableMap<Long, Commit> commitsByPosition = new TreeMap<>();
  private final Set<Key> outdatedMarkers = new HashSet<>();

  SerializableUpdates(RunContext context) {
    history = context.history();
    recorder = context.recorder();
  }

  /** Records that the base of {@code change} lacks a commit that preceded its request. */
  void addOutdatedChange(Change change) {
    recorder.countEvent("outdated evaluation");
    outdatedMarkers.add(change.getMarker());
  }

  @Override
  public void onChange(Change change, long position) {
    long stalePosition = findStalePosition(change);
    if (stalePosition != 0) {
      recorder.countEvent("reordered update");
      recorder.check(
          this,
          change.mayReorder()
              && !outdatedMarkers.contains(change.getMarker())
              && commitsByPosition.tailMap(stalePosition).values().stream()
                  .allMatch(later -> canPrecede(change, later)),
          "%s is committed at %d, although the matches of its reads %s have differed since %d",
          change,
          position,
          change.reads(),
          stalePosition);
    }
    commitsByPosition.put(position, new Commit(change, stalePosition != 0));
  }

  /**
   * Returns the position since which the reads have differed without a break, or 0 if they hold.
   */
  private long findStalePosition(Change change) {
    Set<Key> differences = new HashSet<>();
    long stalePosition = 0;
    for (Map.Entry<Long, List<Key>> entry : history.listPresenceChanges(change).entrySet()) {
      stalePosition = differences.isEmpty() ? entry.getKey() : stalePosition;
      for (Key quad : entry.getValue()) {
        if (!differences.add(quad)) {
          differences.remove(quad);
        }
      }
    }
    return differences.isEmpty() ? 0 : stalePosition;
  }

  private static boolean canPrecede(Change change, Commit later) {
    return !readsWrites(later.change(), change)
        && Collections.disjoint(later.change().retractions(), change.adds())
        && !(later.isReordered() && readsWrites(change, later.change()));
  }

  private static boolean readsWrites(Change reader, Change writer) {
    return Stream.concat(writer.adds().stream(), writer.retractions().stream())
        .anyMatch(reader::readsQuad);
  }
}

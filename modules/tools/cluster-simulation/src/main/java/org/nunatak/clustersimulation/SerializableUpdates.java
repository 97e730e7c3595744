package org.nunatak.clustersimulation;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nunatak.storage.key.Key;

/** Promise 5: what an update has read still holds at its commit. */
final class SerializableUpdates implements ReferenceModel.ChangeListener {
  private final ReferenceModel history;
  private final Recorder recorder;

  SerializableUpdates(RunContext context) {
    history = context.history();
    recorder = context.recorder();
  }

  @Override
  public void onChange(Change change, long position) {
    long stalePosition = findStalePosition(change);
    recorder.check(
        this,
        stalePosition == 0,
        "%s is committed at %d, although the matches of its reads %s have differed since %d",
        change,
        position,
        change.reads(),
        stalePosition);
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
}

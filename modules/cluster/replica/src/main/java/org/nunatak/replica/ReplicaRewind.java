package org.nunatak.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Disk;

/**
 * Removes from the files of a stopped storage node what a forced recovery does not keep.
 *
 * @param position no version after this position remains, and the node has applied at most this
 * @param hash the log hash at {@code position}
 * @param keptSpans the ranges that remain; the other stored keys become gaps
 * @param termCountLimitsByShard the shards of which only a prefix remains, and its length
 * @param keptLoadIds the loads whose staged segments remain
 * @param timeline forks at {@code position}. It stands until the log sets one, so that a second
 *     recovery keeps no old timestamp of an unconfirmed entry that the node has applied by then
 * @param keepsTentativeEntries whether a node that keeps any range reaches {@code position} by its
 *     tentative entries, rather than by the log
 */
public record ReplicaRewind(
    long position,
    long hash,
    List<Span> keptSpans,
    Map<Integer, Long> termCountLimitsByShard,
    Set<Long> keptLoadIds,
    Timeline timeline,
    boolean keepsTentativeEntries) {

  /**
   * Changes the files in {@code directory}. After a failure, the node must not start until a
   * repetition has succeeded. Blocking.
   */
  public void applyTo(Disk directory, long nodeId) {
    OfflineEnvironment environment = new OfflineEnvironment(directory);
    try (ReplicaStorage storage = environment.openStorage(nodeId)) {
      new ReplicaRewinder(this, environment, storage).rewindFiles();
    }
  }
}

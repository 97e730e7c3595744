package org.nunatak.storage;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nunatak.runtime.EventLoop;

/**
 * Limits how long a checksum verification is trusted. The operating system may evict a verified
 * page and later read it again from a disk that has damaged it meanwhile.
 */
final class Scrubber {
  private static final Duration INTERVAL = Duration.ofSeconds(30);
  private static final int INDEXES_PER_INTERVAL = 64;

  private final StateManager states;
  private final SegmentDirectory directory;
  private final EventLoop eventLoop;
  private int nextSegmentIndex;

  Scrubber(StateManager states, SegmentDirectory directory, EventLoop eventLoop) {
    this.states = states;
    this.directory = directory;
    this.eventLoop = eventLoop;
  }

  void scheduleScrub() {
    eventLoop.schedule(
        INTERVAL, () -> directory.runTask(this::scrubSegments).thenRun(this::scheduleScrub));
  }

  /** Makes readers verify every block again, and verifies the next few segment indexes. */
  private void scrubSegments() {
    StoreState state = states.retainState();
    try {
      Set<Segment> distinctSegments = new LinkedHashSet<>();
      state.indexSet().forEachFile(file -> distinctSegments.add(file.getSegment()));
      List<Segment> segments = List.copyOf(distinctSegments);
      segments.forEach(Segment::forgetVerifications);
      for (int i = 0; i < Math.min(segments.size(), INDEXES_PER_INTERVAL); i++) {
        nextSegmentIndex = (nextSegmentIndex + 1) % segments.size();
        segments.get(nextSegmentIndex).verifyIndex();
      }
    } finally {
      state.indexSet().release();
    }
  }
}

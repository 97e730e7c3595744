package org.nunatak.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Environment;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.StoreReads;
import org.nunatak.storage.compaction.CompactionJob;
import org.nunatak.storage.compaction.VersionRewriter;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.memtable.Memtable;
import org.nunatak.storage.read.SourceSelector;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.TermProvider;

/** Interleaves a flush or compaction with late versions, which the simulator runs as one step. */
class StateManagerTest {
  private static final long[] KEY = {5, 1, 1, 0};
  private static final int SEGMENT_ROW_COUNT = 64;

  private final SimulatedNode node = new Simulation(1).addNode("host");
  private final Environment environment = node.getEnvironment();
  private final SegmentDirectory directory =
      new SegmentDirectory(environment, environment.getDisk());
  private final StateManager states =
      new StateManager(
          Collections.nCopies(IndexOrder.values().length, SegmentIndex.EMPTY),
          Retention.ALL,
          view -> new Memtable(view, SEGMENT_ROW_COUNT, Runnable::run));

  @Test
  void anAddThatReturnsFromTheHistoryKeepsItsRetraction() {
    addVersion(KEY, 10, false);
    addVersion(KEY, 20, false);
    flushMemtable();
    addVersion(KEY, 30, true);
    addVersion(new long[] {7, 1, 1, 0}, 40, false);
    addVersion(new long[] {7, 1, 1, 0}, 50, false);
    flushMemtable();
    // The adds at 10 and 40 are now in the history, and the compaction moves the retraction there.
    StateManager.Task task = states.beginTask(IndexOrder.SPO);
    Rewrite rewrite =
        createRewriter(task)
            .compactSlices(
                new CompactionJob(
                    new SegmentIndex(task.getIndex().getPartitions(), List.of()), true, 1),
                task.getIndex(),
                TermProvider.NONE);

    // Restores the history of both keys, although the version is newer than the retraction.
    addVersion(new long[] {1, 1, 1, 0, 9, 1, 1, 0}, 49, false);
    states.installCompaction(task, rewrite);
    states.endTask(task);

    assertThat(findNewestCurrentVersion()).isEqualTo(Rows.encodeVersion(30, true));
  }

  @Test
  void aFlushWithLateVersionsDoesNotReadTheEarlierHistory() {
    addVersion(KEY, 10, false);
    addVersion(KEY, 20, true);
    flushMemtable();
    String historyName = getIndex().getHistory().getFirst().slice().file().getName();
    node.getDisk().corruptByte(historyName, 40);
    addVersion(KEY, 40, false);
    addVersion(KEY, 50, true);
    List<StateManager.Task> tasks = states.beginFlush();

    // Newer than the damaged history, but older than the retraction that the flush moves there.
    addVersion(KEY, 30, false);
    installFlush(tasks);

    assertThat(findNewestCurrentVersion()).isEqualTo(Rows.encodeVersion(50, true));
    assertThat(getIndex().getHistory())
        .extracting(entry -> entry.slice().file().getName())
        .containsExactly(historyName);
  }

  private SegmentIndex getIndex() {
    return states.retainState().getOrder(IndexOrder.SPO).index();
  }

  /** Returns the newest version of {@link #KEY} in the segments outside the history. */
  private long findNewestCurrentVersion() {
    return new SourceSelector(
            new SegmentIndex(getIndex().getPartitions(), List.of()), List.of(), VersionFilter.ALL)
        .findNewestVersion(KEY);
  }

  private void addVersion(long[] key, long timestamp, boolean isRetraction) {
    states.addRows(
        StoreReads.createBatch(IndexOrder.SPO, key, timestamp, isRetraction).sortRows(),
        timestamp,
        timestamp);
  }

  private void flushMemtable() {
    installFlush(states.beginFlush());
  }

  private void installFlush(List<StateManager.Task> tasks) {
    for (StateManager.Task task : tasks) {
      states.installFlush(
          task,
          createRewriter(task)
              .flushMemtable(
                  task.base.getOrder(task.order).frozen(), task.getIndex(), TermProvider.NONE));
      states.endTask(task);
    }
  }

  private VersionRewriter createRewriter(StateManager.Task task) {
    return new VersionRewriter(directory, SEGMENT_ROW_COUNT, task.retention, task.flushedTimestamp);
  }
}

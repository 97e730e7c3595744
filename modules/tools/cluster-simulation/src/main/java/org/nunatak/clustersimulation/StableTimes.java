package org.nunatak.clustersimulation;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.LeaderMethods.HistoryEntry;
import org.nunatak.protocol.LeaderMethods.HistoryPage;

/**
 * Times do not decrease along the log, and a time that has named a snapshot never names another. A
 * correction of the clock retires times, which then no longer restrict the later commits.
 */
final class StableTimes {
  private final Recorder recorder;
  private final ReferenceModel history;
  private final JustifiedRetirement retirement;
  private final NavigableMap<Long, Long> snapshotsByTime = new TreeMap<>();

  /** Also has the retired times. */
  private final NavigableMap<Long, Long> firstSnapshotsByTime = new TreeMap<>();

  StableTimes(RunContext context) {
    recorder = context.recorder();
    history = context.history();
    retirement = context.retirement();
  }

  List<Long> listResolvedTimes() {
    return List.copyOf(firstSnapshotsByTime.keySet());
  }

  void checkSnapshot(long epochMillis, long snapshot) {
    long firstSnapshot = firstSnapshotsByTime.computeIfAbsent(epochMillis, _ -> snapshot);
    recorder.check(
        this,
        snapshot == firstSnapshot,
        "time %d names snapshot %d after it has named %d",
        epochMillis,
        snapshot,
        firstSnapshot);
    history.runAt(snapshot, () -> checkOrder(epochMillis, snapshot));
  }

  private void checkOrder(long epochMillis, long snapshot) {
    snapshotsByTime.keySet().removeIf(retirement::isRetired);
    if (retirement.isRetired(epochMillis)) {
      return;
    }
    Map.Entry<Long, Long> earlier = snapshotsByTime.floorEntry(epochMillis);
    Map.Entry<Long, Long> later = snapshotsByTime.ceilingEntry(epochMillis);
    recorder.check(
        this,
        (earlier == null || earlier.getValue() <= snapshot)
            && (later == null || snapshot <= later.getValue()),
        "time %d names snapshot %d, which contradicts the previous answers %s and %s",
        epochMillis,
        snapshot,
        earlier,
        later);
    snapshotsByTime.put(epochMillis, snapshot);
  }

  /** Checks consecutive entries of the history against each other and the named snapshots. */
  void checkEntries(HistoryPage page) {
    List<HistoryEntry> entries = page.entries();
    if (!entries.isEmpty()) {
      // The entries have the times of later corrections, whose retired times must be known first.
      long position =
          page.corrections().stream()
              .mapToLong(ClockCorrection::position)
              .reduce(entries.getLast().position(), Math::max);
      history.runAt(position, () -> checkEntryTimes(entries));
    }
  }

  private void checkEntryTimes(List<HistoryEntry> entries) {
    snapshotsByTime.keySet().removeIf(retirement::isRetired);
    long previousMillis = Long.MIN_VALUE;
    for (HistoryEntry entry : entries) {
      long epochMillis = entry.attribution().epochMillis();
      recorder.check(
          this, epochMillis >= previousMillis, "%s follows time %d", entry, previousMillis);
      Map.Entry<Long, Long> later = snapshotsByTime.ceilingEntry(epochMillis);
      recorder.check(
          this,
          later == null || entry.position() <= later.getValue(),
          "%s is not in the snapshot of the answer %s",
          entry,
          later);
      retirement.addEntryTime(epochMillis);
      previousMillis = epochMillis;
    }
  }
}

package org.nunatak.admin.backup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.EmbeddedSnapshotRanges;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderMethods.SnapshotRange;

/** Collects the times of one {@link ArchiveRecord} from consecutive pages of the history. */
final class ArchiveTimesBuilder {
  private final long startMillis;
  private final LongArrayList positions = new LongArrayList();
  private final LongArrayList epochMillis = new LongArrayList();
  private final LongArrayList untimedSnapshots = new LongArrayList();
  private final NavigableMap<Long, ClockCorrection> correctionsByPosition = new TreeMap<>();
  private final Set<ClockState.Jump> jumps;
  private final NavigableMap<Long, SnapshotRange> untimedRangesByStart = new TreeMap<>();
  private final List<Attribution> attributions = new ArrayList<>();
  private long lastMillis;

  ArchiveTimesBuilder(ArchiveRecord.Times previous) {
    startMillis = previous.getEndMillis();
    lastMillis = startMillis;
    jumps = new LinkedHashSet<>(previous.jumps());
    EmbeddedSnapshotRanges.extractCorrections(previous.corrections()).forEach(this::addCorrection);
    previous.listUntimedRanges().forEach(this::addUntimedRange);
  }

  void addPage(LeaderMethods.HistoryPage page) {
    page.corrections().forEach(this::addCorrection);
    jumps.addAll(page.jumps());
    page.earlierUntimedRanges().forEach(this::addUntimedRange);

    untimedSnapshots.addAll(page.untimedSnapshots());
    for (LeaderMethods.HistoryEntry entry : page.entries()) {
      long millis = entry.attribution().epochMillis();
      if (millis < lastMillis && correctionsByPosition.ceilingKey(entry.position()) == null) {
        // The log released this correction before it was archived, so any earlier time may be
        // wrong.
        addCorrection(
            new ClockCorrection(
                entry.position(), lastMillis, millis, 0, new ClockState.Jump(0, lastMillis)));
      }
      positions.add(entry.position());
      epochMillis.add(millis);
      attributions.add(entry.attribution());
      lastMillis = millis;
    }
  }

  /** Returns one for each position of {@link #buildTimes}. */
  List<Attribution> getAttributions() {
    return attributions;
  }

  ArchiveRecord.Times buildTimes() {
    return new ArchiveRecord.Times(
        startMillis,
        positions.toLongArray(),
        epochMillis.toLongArray(),
        untimedSnapshots.toLongArray(),
        List.copyOf(correctionsByPosition.values()),
        List.copyOf(jumps),
        List.copyOf(untimedRangesByStart.values()));
  }

  private void addUntimedRange(SnapshotRange range) {
    untimedRangesByStart.merge(
        range.firstPosition(),
        range,
        BinaryOperator.maxBy(Comparator.comparingLong(SnapshotRange::lastPosition)));
  }

  private void addCorrection(ClockCorrection correction) {
    correctionsByPosition.put(correction.position(), correction);
  }
}

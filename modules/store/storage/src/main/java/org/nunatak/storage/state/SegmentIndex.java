package org.nunatak.storage.state;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.SegmentSearch;

/**
 * The segment slices of one index order: current versions in key partitions, and beside them the
 * history, which only old snapshots read. Immutable.
 */
public final class SegmentIndex {
  public static final SegmentIndex EMPTY =
      new SegmentIndex(List.of(new Partition(Key.MIN, List.of())), List.of());

  private final List<Partition> partitions;
  private final Slice[][] slicesByPartition;
  private final List<HistorySlice> history;

  /** The start key of each partition, followed by {@link Key#MAX}. */
  private final long[] boundaries;

  public SegmentIndex(List<Partition> partitions, List<HistorySlice> history) {
    this.partitions = List.copyOf(partitions);
    this.history = List.copyOf(history);
    slicesByPartition =
        partitions.stream()
            .map(partition -> partition.slices().toArray(Slice[]::new))
            .toArray(Slice[][]::new);
    boundaries = new long[(partitions.size() + 1) * Rows.KEY_WIDTH];
    for (int i = 0; i <= partitions.size(); i++) {
      Key start = i < partitions.size() ? partitions.get(i).start() : Key.MAX;
      Rows.copyKey(start.toArray(), 0, boundaries, i * Rows.KEY_WIDTH);
    }
  }

  public List<Partition> getPartitions() {
    return partitions;
  }

  /** Returns the history slices in ascending order of their obsolete timestamps. */
  public List<HistorySlice> getHistory() {
    return history;
  }

  /** Returns the slices of a partition without the indirections of {@link #getPartitions}. */
  public Slice[] getSlices(int partitionIndex) {
    return slicesByPartition[partitionIndex];
  }

  /** Returns whether the page cache is missing data, which all files of a process report alike. */
  public boolean isCacheCold() {
    Slice[] slices = slicesByPartition[0];
    return slices.length > 0 && slices[0].getSegment().isCacheCold();
  }

  public long[] getBoundaries() {
    return boundaries;
  }

  public KeyInterval getPartitionInterval(int partitionIndex) {
    return getInterval(partitions, partitionIndex);
  }

  public int findPartition(long[] key) {
    int low = 0;
    for (int high = partitions.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (Rows.compareKeys(boundaries, middle * Rows.KEY_WIDTH, key, 0) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the current slices in partition order. */
  public List<Slice> listSlices() {
    return partitions.stream().flatMap(partition -> partition.slices().stream()).toList();
  }

  /** Returns the non-empty parts of the current slices in {@code range}, in partition order. */
  public List<Slice> clipSlices(KeyRange range) {
    List<Slice> result = new ArrayList<>();
    int firstIndex = findPartition(range.start);
    for (int i = firstIndex; i < partitions.size() && isBoundaryBelow(i, range.end); i++) {
      boolean isEnclosed = i > firstIndex && isBoundaryBelow(i + 1, range.end);
      for (Slice slice : slicesByPartition[i]) {
        Slice part = isEnclosed ? slice : slice.clip(range);
        if (!part.isEmpty()) {
          result.add(part);
        }
      }
    }
    return result;
  }

  /** Passes the file of each slice to {@code action}, once per slice. */
  void forEachFile(Consumer<SegmentFile> action) {
    partitions.forEach(
        partition -> partition.slices().forEach(slice -> action.accept(slice.file())));
    history.forEach(entry -> action.accept(entry.slice().file()));
  }

  /** Adds non-empty slices that are in key order and do not overlap each other. */
  public SegmentIndex addRun(List<Slice> run) {
    return replaceSlices(List.of(), run);
  }

  /**
   * Adds non-empty slices in any order. One that is larger than all rows between its bounds gets a
   * partition of its own, so that adjacent chunks of a transfer need no compaction.
   */
  SegmentIndex importSlices(List<Slice> slices) {
    List<Partition> result = new ArrayList<>(partitions);
    for (Slice slice : slices) {
      KeyInterval bounds = slice.getBounds();
      Predicate<Partition> isOutnumbered =
          partition -> partition.clip(bounds).getRowCount() < slice.getRowCount();
      splitPartition(result, bounds.start(), isOutnumbered);
      splitPartition(result, bounds.end(), isOutnumbered);
      insertSlice(result, slice, -1);
    }
    return new SegmentIndex(joinPartitions(result), history);
  }

  /** Removes whatever remains of {@code inputs}, and adds {@code run} as {@link #addRun} does. */
  public SegmentIndex replaceSlices(List<Slice> inputs, List<Slice> run) {
    Map<SegmentFile, List<Slice>> inputsByFile = new HashMap<>();
    for (Slice input : inputs) {
      inputsByFile.computeIfAbsent(input.file(), _ -> new ArrayList<>()).add(input);
    }
    List<Partition> result = new ArrayList<>(partitions.size() + run.size());
    for (Partition partition : partitions) {
      result.add(
          partition.slices().stream().noneMatch(slice -> inputsByFile.containsKey(slice.file()))
              ? partition
              : partition.replaceSlices(
                  slice -> subtractAll(slice, inputsByFile.getOrDefault(slice.file(), List.of()))));
    }
    int previousIndex = -1;
    for (Slice slice : run) {
      previousIndex = insertSlice(result, slice, previousIndex);
    }
    return new SegmentIndex(joinPartitions(result), history);
  }

  /** Returns intervals that contain all keys of the slices of {@code fileNames}. Reads no file. */
  public List<KeyInterval> findIntervals(Set<String> fileNames) {
    List<KeyInterval> intervals = new ArrayList<>();
    for (int i = 0; i < partitions.size(); i++) {
      for (Slice slice : slicesByPartition[i]) {
        if (fileNames.contains(slice.file().getName())) {
          intervals.add(getPartitionInterval(i).intersect(Slice.of(slice.file(), 0).getBounds()));
        }
      }
    }
    for (HistorySlice entry : history) {
      if (fileNames.contains(entry.slice().file().getName())) {
        intervals.add(entry.bounds());
      }
    }
    return intervals;
  }

  /** Removes the slices of {@code fileNames}. Reads no file. */
  SegmentIndex removeFiles(Set<String> fileNames) {
    return new SegmentIndex(
        partitions.stream()
            .map(partition ->
                partition.replaceSlices(slice ->
                    fileNames.contains(slice.file().getName()) ? List.of() : List.of(slice)))
            .toList(),
        history.stream()
            .filter(entry -> !fileNames.contains(entry.slice().file().getName()))
            .toList());
  }

  SegmentIndex removeInterval(KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    List<Partition> result = new ArrayList<>(partitions);
    for (int i = 0; i < result.size(); i++) {
      if (getPartitionInterval(i).overlaps(interval)) {
        result.set(i, result.get(i).replaceSlices(slice -> slice.subtract(range)));
      }
    }
    return new SegmentIndex(joinPartitions(result), subtractHistory(interval));
  }

  SegmentIndex addHistory(List<Slice> slices, long obsoleteTimestamp) {
    long timestamp = Math.max(obsoleteTimestamp, getMaxObsoleteTimestamp());
    List<HistorySlice> result = new ArrayList<>(history);
    slices.forEach(slice -> result.add(new HistorySlice(slice, timestamp)));
    return new SegmentIndex(partitions, result);
  }

  /** Replaces consecutive history slices by {@code run}, unless one of them has changed. */
  SegmentIndex replaceHistory(List<HistorySlice> inputs, List<Slice> run) {
    int start = Collections.indexOfSubList(history, inputs);
    if (start < 0) {
      return this;
    }
    List<HistorySlice> result = new ArrayList<>(history.subList(0, start));
    run.forEach(slice -> result.add(new HistorySlice(slice, inputs.getLast().obsoleteTimestamp())));
    result.addAll(history.subList(start + inputs.size(), history.size()));
    return new SegmentIndex(partitions, result);
  }

  /**
   * Replaces consecutive history slices by retained ones, unless one of {@code inputs} has changed.
   */
  SegmentIndex retainHistory(List<HistorySlice> inputs, List<HistorySlice> outputs) {
    int start = Collections.indexOfSubList(history, inputs);
    if (start < 0) {
      return this;
    }
    List<HistorySlice> entries = new ArrayList<>(history);
    entries.subList(start, start + inputs.size()).clear();
    entries.addAll(start, outputs);
    // The sort is stable, so an add stays before a retraction with the same last snapshot.
    List<HistorySlice> result =
        new ArrayList<>(
            entries.stream()
                .filter(HistorySlice::isRetained)
                .sorted(Comparator.comparingLong(HistorySlice::obsoleteTimestamp))
                .toList());
    long minTimestamp = result.isEmpty() ? 0 : result.getLast().obsoleteTimestamp();
    for (HistorySlice entry : entries) {
      if (!entry.isRetained()) {
        long timestamp = Math.max(entry.obsoleteTimestamp(), minTimestamp);
        result.add(new HistorySlice(entry.slice(), entry.bounds(), timestamp, false));
      }
    }
    return new SegmentIndex(partitions, result);
  }

  boolean hasExpiredHistory(long watermark) {
    return !history.isEmpty() && history.getFirst().obsoleteTimestamp() <= watermark;
  }

  SegmentIndex removeExpiredHistory(long watermark) {
    return new SegmentIndex(
        partitions,
        history.stream().filter(entry -> entry.obsoleteTimestamp() > watermark).toList());
  }

  /**
   * Prepares for versions from {@code timestamp} on that arrive out of order in {@code interval}. A
   * retraction in the history may shadow them, so the history there becomes current again.
   */
  SegmentIndex restoreHistory(KeyInterval interval, long timestamp) {
    KeyRange range = KeyRange.of(interval);
    List<Partition> result = new ArrayList<>(partitions);
    boolean isAffected = false;
    for (HistorySlice entry : history.reversed()) {
      if (!isAffected && entry.obsoleteTimestamp() <= timestamp) {
        return this;
      }
      Slice part = entry.bounds().overlaps(interval) ? entry.slice().clip(range) : null;
      if (part != null && !part.isEmpty()) {
        isAffected = true;
        insertSlice(result, part, -1);
      }
    }
    return isAffected ? new SegmentIndex(result, subtractHistory(interval)) : this;
  }

  long getMaxObsoleteTimestamp() {
    return history.isEmpty() ? 0 : history.getLast().obsoleteTimestamp();
  }

  private boolean isBoundaryBelow(int partitionIndex, long[] key) {
    return Rows.compareKeys(boundaries, partitionIndex * Rows.KEY_WIDTH, key, 0) < 0;
  }

  private List<HistorySlice> subtractHistory(KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    List<HistorySlice> result = new ArrayList<>();
    for (HistorySlice entry : history) {
      if (entry.bounds().overlaps(interval)) {
        for (Slice part : entry.slice().subtract(range)) {
          result.add(entry.withSlice(part));
        }
      } else {
        result.add(entry);
      }
    }
    return result;
  }

  /**
   * Distributes {@code slice} over the partitions and returns the index of the last one used. The
   * first one is split if it already received the previous slice of the run, or if {@code slice} is
   * a substantial extension beyond its last key.
   */
  private static int insertSlice(List<Partition> partitions, Slice slice, int previousIndex) {
    Key firstKey = slice.getSegment().getKey(slice.firstRow());
    int index = Collections.binarySearch(Lists.transform(partitions, Partition::start), firstKey);
    if (index < 0) {
      index = -index - 2;
      boolean hasPreviousSlice = index == previousIndex;
      index +=
          splitPartition(
                  partitions,
                  firstKey,
                  partition -> hasPreviousSlice || isExtension(partition, slice, firstKey))
              ? 1
              : 0;
    }
    Key fileEnd = Slice.of(slice.file(), 0).getBounds().end();
    for (int row = slice.firstRow(); ; index++) {
      Key end = getInterval(partitions, index).end();
      // A file that needs no cut is not read, so that its damage does not fail a publication.
      int endRow =
          fileEnd.compareTo(end) <= 0
              ? slice.rowLimit()
              : new SegmentSearch()
                  .findRow(slice.getSegment(), end.toArray(), row, slice.rowLimit());
      if (endRow > row) {
        partitions.set(index, partitions.get(index).addSlice(slice.selectRows(row, endRow)));
      }
      row = endRow;
      if (row == slice.rowLimit()) {
        return index;
      }
    }
  }

  /**
   * Returns whether it has split the partition of {@code key} there, which {@code condition} must
   * allow.
   */
  private static boolean splitPartition(
      List<Partition> partitions, Key key, Predicate<Partition> condition) {
    int index = -Collections.binarySearch(Lists.transform(partitions, Partition::start), key) - 2;
    try {
      if (index < 0 || key.equals(Key.MAX) || !condition.test(partitions.get(index))) {
        return false;
      }
      Partition partition = partitions.get(index);
      Partition left = partition.clip(new KeyInterval(partition.start(), key));
      partitions.add(index + 1, partition.clip(new KeyInterval(key, Key.MAX)));
      partitions.set(index, left);
      return true;
    } catch (DamagedReplicaException _) {
      // A split only lowers the depth, and the damage is recorded for repair.
      return false;
    }
  }

  private static boolean isExtension(Partition partition, Slice slice, Key firstKey) {
    return slice.getRowCount() * 8L >= partition.getRowCount()
        && partition.slices().stream()
            .allMatch(existing -> existing.getBounds().end().compareTo(firstKey) <= 0);
  }

  private static List<Slice> subtractAll(Slice slice, List<Slice> removedSlices) {
    List<Slice> parts = List.of(slice);
    for (Slice removed : removedSlices) {
      if (removed.firstRow() < slice.rowLimit() && slice.firstRow() < removed.rowLimit()) {
        parts = parts.stream().flatMap(part -> part.subtract(removed).stream()).toList();
      }
    }
    return parts;
  }

  private static List<Partition> joinPartitions(List<Partition> partitions) {
    List<Partition> result = new ArrayList<>(partitions.size());
    for (Partition partition : partitions) {
      Partition joined = result.isEmpty() ? null : result.getLast().tryJoin(partition);
      if (joined == null) {
        result.add(partition);
      } else {
        result.set(result.size() - 1, joined);
      }
    }
    return result;
  }

  public static KeyInterval getInterval(List<Partition> partitions, int index) {
    return new KeyInterval(
        partitions.get(index).start(),
        index + 1 < partitions.size() ? partitions.get(index + 1).start() : Key.MAX);
  }
}

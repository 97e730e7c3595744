package org.nunatak.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.ScrubbedFile;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.storage.file.RecoveredFiles;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.state.HistorySlice;
import org.nunatak.storage.state.IndexSet;
import org.nunatak.storage.state.Partition;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * The contents of a checkpoint.
 *
 * @param orders the slices of each {@link IndexOrder}, by ordinal
 * @param namedSnapshots the snapshots up to {@code collectedTimestamp} that are still exact
 */
record Manifest(
    byte[] metadata,
    long collectedTimestamp,
    List<OrderEntry> orders,
    @Since(4) List<Long> namedSnapshots) {
  private static final String FILE_NAME = "manifest";
  private static final FileFormat FORMAT = new FileFormat("statement-manifest", 2, 1);

  record OrderEntry(List<PartitionEntry> partitions, List<HistoryEntry> history) {}

  record PartitionEntry(Key start, List<SliceEntry> slices) {}

  record HistoryEntry(
      SliceEntry slice, KeyInterval bounds, long obsoleteTimestamp, @Since(4) boolean isRetained) {}

  record SliceEntry(String fileName, int firstRow, int rowLimit, long loadTimestamp) {
    static SliceEntry of(Slice slice) {
      return new SliceEntry(
          slice.file().getName(), slice.firstRow(), slice.rowLimit(), slice.loadTimestamp());
    }

    @Nullable Slice openSlice(RecoveredFiles files) {
      SegmentFile file = files.openFile(fileName);
      return file == null ? null : new Slice(file, firstRow, rowLimit, loadTimestamp);
    }
  }

  static Manifest describeIndexes(IndexSet indexes, byte[] metadata) {
    return new Manifest(
        metadata,
        indexes.getRetention().watermark(),
        indexes.getIndexes().stream().map(Manifest::describeIndex).toList(),
        indexes.getRetention().namedSnapshots());
  }

  static Manifest describeEmptyStore() {
    return new Manifest(
        new byte[0],
        0,
        Collections.nCopies(IndexOrder.values().length, describeIndex(SegmentIndex.EMPTY)),
        List.of());
  }

  Retention getRetention() {
    return new Retention(collectedTimestamp, namedSnapshots);
  }

  static ScrubbedFile locateFile(Disk disk) {
    return new ScrubbedFile(disk, FILE_NAME, FORMAT);
  }

  static @Nullable Manifest readFile(ScrubbedFile file) {
    byte[] payload = file.recoverPayload();
    return payload == null ? null : Codecs.of(Manifest.class).decode(payload);
  }

  /** Replaces the manifest durably, after making the names of its segment files durable. */
  void writeFile(Disk disk, ScrubbedFile file) {
    disk.syncDirectory();
    file.writePayload(Codecs.of(Manifest.class).encode(this));
  }

  /** Omits the slices of lost files, and adds their keys to {@code files}. */
  List<SegmentIndex> openIndexes(RecoveredFiles files) {
    if (orders.size() != IndexOrder.values().length) {
      throw new UnsupportedFormatException(
          "the store has %d index orders; this program uses %d"
              .formatted(orders.size(), IndexOrder.values().length));
    }
    return Stream.of(IndexOrder.values())
        .map(order ->
            openIndex(
                orders.get(order.ordinal()),
                files,
                interval -> files.addLostInterval(order, interval)))
        .toList();
  }

  private static OrderEntry describeIndex(SegmentIndex index) {
    List<PartitionEntry> partitions = new ArrayList<>();
    for (Partition partition : index.getPartitions()) {
      List<SliceEntry> slices = partition.slices().stream().map(SliceEntry::of).toList();
      partitions.add(new PartitionEntry(partition.start(), slices));
    }
    List<HistoryEntry> history = new ArrayList<>();
    for (HistorySlice entry : index.getHistory()) {
      history.add(
          new HistoryEntry(
              SliceEntry.of(entry.slice()),
              entry.bounds(),
              entry.obsoleteTimestamp(),
              entry.isRetained()));
    }
    return new OrderEntry(partitions, history);
  }

  private static SegmentIndex openIndex(
      OrderEntry order, RecoveredFiles files, Consumer<KeyInterval> lossListener) {
    List<Partition> partitions = new ArrayList<>();
    for (PartitionEntry entry : order.partitions()) {
      List<Slice> slices =
          entry.slices().stream()
              .flatMap(slice -> Stream.ofNullable(slice.openSlice(files)))
              .toList();
      partitions.add(new Partition(entry.start(), slices));
    }
    for (int index = 0; index < partitions.size(); index++) {
      if (partitions.get(index).getDepth() < order.partitions().get(index).slices().size()) {
        lossListener.accept(SegmentIndex.getInterval(partitions, index));
      }
    }
    List<HistorySlice> history = new ArrayList<>();
    for (HistoryEntry entry : order.history()) {
      Slice slice = entry.slice().openSlice(files);
      if (slice == null) {
        lossListener.accept(entry.bounds());
      } else {
        history.add(
            new HistorySlice(slice, entry.bounds(), entry.obsoleteTimestamp(), entry.isRetained()));
      }
    }
    return new SegmentIndex(partitions, history);
  }
}

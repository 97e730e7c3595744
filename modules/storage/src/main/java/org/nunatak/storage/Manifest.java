package org.nunatak.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.UnsupportedFormatException;

/**
 * The contents of a checkpoint.
 *
 * @param orders the slices of each {@link IndexOrder}, by ordinal
 */
record Manifest(byte[] metadata, long collectedTimestamp, List<OrderEntry> orders) {
  private static final String FILE_NAME = "manifest";
  private static final FileFormat FORMAT = new FileFormat("statement-manifest", 1);

  record OrderEntry(List<PartitionEntry> partitions, List<HistoryEntry> history) {}

  record PartitionEntry(Key start, List<SliceEntry> slices) {}

  record HistoryEntry(SliceEntry slice, KeyInterval bounds, long obsoleteTimestamp) {}

  record SliceEntry(String fileName, int firstRow, int rowLimit, long loadTimestamp) {
    static SliceEntry of(Slice slice) {
      return new SliceEntry(
          slice.file().getName(), slice.firstRow(), slice.rowLimit(), slice.loadTimestamp());
    }

    Slice openSlice(Function<String, SegmentFile> fileOpener) {
      return new Slice(fileOpener.apply(fileName), firstRow, rowLimit, loadTimestamp);
    }
  }

  static Manifest describeIndexes(IndexSet indexes, byte[] metadata) {
    return new Manifest(
        metadata,
        indexes.getCollectedTimestamp(),
        indexes.getIndexes().stream().map(Manifest::describeIndex).toList());
  }

  static @Nullable Manifest readFile(Disk disk) {
    byte[] payload = FORMAT.readFile(disk, FILE_NAME);
    return payload == null ? null : Codecs.of(Manifest.class).decode(payload);
  }

  /** Replaces the manifest durably, after making the names of its segment files durable. */
  void writeFile(Disk disk) {
    disk.syncDirectory();
    FORMAT.writeFile(disk, FILE_NAME, Codecs.of(Manifest.class).encode(this));
  }

  List<SegmentIndex> openIndexes(Function<String, SegmentFile> fileOpener) {
    if (orders.size() != IndexOrder.values().length) {
      throw new UnsupportedFormatException(
          "the store has %d index orders; this program uses %d"
              .formatted(orders.size(), IndexOrder.values().length));
    }
    return orders.stream().map(order -> openIndex(order, fileOpener)).toList();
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
              SliceEntry.of(entry.slice()), entry.bounds(), entry.obsoleteTimestamp()));
    }
    return new OrderEntry(partitions, history);
  }

  private static SegmentIndex openIndex(
      OrderEntry order, Function<String, SegmentFile> fileOpener) {
    List<Partition> partitions = new ArrayList<>();
    for (PartitionEntry entry : order.partitions()) {
      List<Slice> slices =
          entry.slices().stream().map(slice -> slice.openSlice(fileOpener)).toList();
      partitions.add(new Partition(entry.start(), slices));
    }
    List<HistorySlice> history = new ArrayList<>();
    for (HistoryEntry entry : order.history()) {
      Slice slice = entry.slice().openSlice(fileOpener);
      history.add(new HistorySlice(slice, entry.bounds(), entry.obsoleteTimestamp()));
    }
    return new SegmentIndex(partitions, history);
  }
}

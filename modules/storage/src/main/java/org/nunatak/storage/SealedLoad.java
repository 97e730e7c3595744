package org.nunatak.storage;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;

/**
 * The durable, merged segments of a load. It owns one reference to each file.
 *
 * @param segmentIds the sorted IDs of the segments that were merged
 * @param runs for each {@link IndexOrder} by ordinal, non-overlapping files in key order
 */
record SealedLoad(long loadId, long[] segmentIds, List<List<SegmentFile>> runs) {
  static final String FILE_SUFFIX = ".load";
  private static final FileFormat FORMAT = new FileFormat("sealed-load", 1);

  record Contents(long loadId, long[] segmentIds, List<List<String>> fileNames) {}

  static SealedLoad readFile(Disk disk, String name, Function<String, SegmentFile> fileOpener) {
    Contents contents =
        Codecs.of(Contents.class).decode(requireNonNull(FORMAT.readFile(disk, name)));
    List<List<SegmentFile>> runs =
        contents.fileNames().stream()
            .map(names -> names.stream().map(fileOpener).toList())
            .toList();
    runs.forEach(run -> run.forEach(SegmentFile::retain));
    return new SealedLoad(contents.loadId(), contents.segmentIds(), runs);
  }

  List<SegmentFile> getRun(IndexOrder order) {
    return runs.get(order.ordinal());
  }

  void writeFile(Disk disk) {
    List<List<String>> fileNames =
        runs.stream().map(run -> run.stream().map(SegmentFile::getName).toList()).toList();
    disk.syncDirectory();
    FORMAT.writeFile(
        disk,
        loadId + FILE_SUFFIX,
        Codecs.of(Contents.class).encode(new Contents(loadId, segmentIds, fileNames)));
  }

  /** Deletes the load's file durably, which must precede {@link #releaseFiles}. */
  void deleteFile(Disk disk) {
    disk.delete(loadId + FILE_SUFFIX);
    disk.syncDirectory();
  }

  void releaseFiles() {
    runs.forEach(run -> run.forEach(SegmentFile::release));
  }
}

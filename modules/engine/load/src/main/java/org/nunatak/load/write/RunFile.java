package org.nunatak.load.write;

import static org.nunatak.protocol.Heartbeat.RESERVED_DISK_BYTES;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.load.protocol.DiskSpaceFailures;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.MappedFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;

/**
 * A scratch file of sorted runs, each a sequence of segments that do not overlap. It is not synced,
 * since a restart discards it. Thread-safe.
 */
final class RunFile implements AutoCloseable {
  /** A segment in the file. */
  record Extent(long offset, int length, Key firstKey, Key lastKey) {}

  record Run(IndexOrder order, List<Extent> extents) {}

  /** The runs that were complete when it was opened. */
  static final class View implements AutoCloseable {
    private final MappedFile file;

    private View(MappedFile file) {
      this.file = file;
    }

    SegmentReader mergeRuns(List<Run> runs, KeyInterval interval) {
      return new SegmentReader(
          runs.stream()
              .flatMap(run -> run.extents().stream())
              .filter(extent ->
                  extent.firstKey.compareTo(interval.end()) < 0
                      && extent.lastKey.compareTo(interval.start()) >= 0)
              .map(extent -> file.getMemory().asSlice(extent.offset, extent.length))
              .toList(),
          interval);
    }

    @Override
    public void close() {
      file.close();
    }
  }

  private final Disk directory;
  private final String name;
  private final DiskFile file;
  private final AtomicLong size = new AtomicLong();

  RunFile(Disk directory, String name) {
    this.directory = directory;
    this.name = name;
    file = directory.openFile(name);
  }

  Extent appendSegment(byte[] segment, Key firstKey, Key lastKey) {
    long usableBytes = directory.getUsableBytes();
    if (usableBytes < RESERVED_DISK_BYTES + segment.length) {
      throw DiskSpaceFailures.createFailure(usableBytes, RESERVED_DISK_BYTES + segment.length);
    }
    long offset = size.getAndAdd(segment.length);
    file.write(offset, ByteBuffer.wrap(segment));
    return new Extent(offset, segment.length, firstKey, lastKey);
  }

  View openView() {
    return new View(directory.mapFile(name));
  }

  @Override
  public void close() {
    file.close();
    directory.delete(name);
  }
}

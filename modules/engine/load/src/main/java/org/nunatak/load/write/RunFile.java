package org.nunatak.load.write;

import static org.nunatak.protocol.Heartbeat.RESERVED_DISK_BYTES;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.load.protocol.DiskSpaceFailures;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * A scratch file of sorted runs, each a sequence of segments that do not overlap. It is not synced,
 * since a restart discards it. Thread-safe.
 */
final class RunFile implements AutoCloseable {
  /** A segment in the file. */
  record Extent(long offset, int length, Key firstKey, Key lastKey) {}

  record Run(IndexOrder order, List<Extent> extents) {}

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

  long getByteCount() {
    return size.get();
  }

  /** Maps {@code runs}, which must be complete. */
  SortedRuns mapRuns(List<Run> runs) {
    return new SortedRuns(directory.mapFile(name), runs);
  }

  @Override
  public void close() {
    file.close();
    directory.delete(name);
  }
}

package org.nunatak.storage.compaction;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.file.SegmentWriter;

/**
 * Writes the files of one compaction within reserved disk space. The output can exceed the input:
 * it may gain filters and timestamps, and merged rows may compress worse. Not thread-safe.
 */
final class OutputReservation implements SegmentWriter, AutoCloseable {
  /** The account has refused the space for a file. The earlier files are already released. */
  static final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    RefusedException(long byteCount) {
      super("cannot reserve %d bytes for a segment".formatted(byteCount));
    }
  }

  private final SegmentDirectory directory;
  private final DiskAccount account;
  private final DiskAccount.Floor floor;
  private final List<SegmentFile> files = new ArrayList<>();
  private long reservedBytes;

  OutputReservation(SegmentDirectory directory, DiskAccount.Floor floor) {
    this.directory = directory;
    account = directory.getDiskAccount();
    this.floor = floor;
  }

  /** Extends the reservation, if necessary, to {@code byteCount} bytes of further output. */
  boolean tryReserveBytes(long byteCount) {
    if (byteCount > reservedBytes) {
      if (!account.tryReserveBytes(byteCount - reservedBytes, floor)) {
        return false;
      }
      reservedBytes = byteCount;
    }
    return true;
  }

  @Override
  public SegmentFile writeSegment(String label, byte[] data) {
    if (!tryReserveBytes(data.length)) {
      files.forEach(SegmentFile::release);
      throw new RefusedException(data.length);
    }
    SegmentFile file = directory.writeSegment(label, data);
    files.add(file);
    // The free space now accounts for the file.
    reservedBytes -= data.length;
    account.releaseBytes(data.length);
    return file;
  }

  @Override
  public boolean isCompact() {
    return directory.isCompact();
  }

  @Override
  public void close() {
    account.releaseBytes(reservedBytes);
  }
}

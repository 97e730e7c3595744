package org.nunatak.simulatedruntime;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.FileStamp;

/** The contents of a simulated file. */
final class FileInode implements Inode {
  /** Smaller than a real sector, so that the short records of tests are torn too. */
  static final int SECTOR_BYTES = 64;

  /** A write, or a truncation to {@code offset} if {@code bytes} is null. */
  private record Change(int offset, byte @Nullable [] bytes) {}

  private static final class Contents {
    byte[] bytes = new byte[0];
    int size;

    void applyChange(Change change) {
      byte[] written = change.bytes();
      if (written != null) {
        int end = change.offset() + written.length;
        if (end > bytes.length) {
          bytes = Arrays.copyOf(bytes, Math.max(end, bytes.length * 2));
        }
        System.arraycopy(written, 0, bytes, change.offset(), written.length);
        size = Math.max(size, end);
      } else if (change.offset() < size) {
        Arrays.fill(bytes, change.offset(), size, (byte) 0);
        size = change.offset();
      }
    }

    Contents copy() {
      Contents copy = new Contents();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      return copy;
    }
  }

  private final List<Change> unsyncedChanges = new ArrayList<>();
  private Contents visible = new Contents();
  private Contents durable = new Contents();

  /** Zero until it is first asked for, also in a copy. It also serves as the birth time. */
  private long inodeNumber;

  private long changeCount;
  private long modificationCount;

  FileStamp getStamp(RandomGenerator random) {
    if (inodeNumber == 0) {
      inodeNumber = random.nextLong(1, Long.MAX_VALUE);
    }
    return new FileStamp(inodeNumber, changeCount, modificationCount, inodeNumber, 0);
  }

  void setStamp(FileStamp stamp) {
    inodeNumber = stamp.inodeNumber();
    changeCount = stamp.changeNanos();
    modificationCount = stamp.modificationNanos();
  }

  void changeAttributes() {
    changeCount++;
  }

  void read(long offset, ByteBuffer target) {
    if (offset + target.remaining() > visible.size) {
      throw new UncheckedIOException(
          new IOException(
              "cannot read %d bytes at offset %d of %d"
                  .formatted(target.remaining(), offset, visible.size)));
    }
    target.put(visible.bytes, (int) offset, target.remaining());
  }

  void write(long offset, ByteBuffer source) {
    byte[] bytes = new byte[source.remaining()];
    source.get(bytes);
    addChange(new Change(Math.toIntExact(offset), bytes));
  }

  void truncate(long size) {
    addChange(new Change(Math.toIntExact(size), null));
  }

  void sync() {
    unsyncedChanges.forEach(durable::applyChange);
    unsyncedChanges.clear();
  }

  /** As Linux does after a failed fsync, leaves the changes readable but never writes them. */
  void discardUnsyncedChanges() {
    unsyncedChanges.clear();
  }

  void flipBit(int offset, int bit) {
    checkArgument(
        offset < visible.size, "offset %s is not below the size %s", offset, visible.size);
    visible.bytes[offset] ^= (byte) (1 << bit);
    if (offset < durable.size) {
      durable.bytes[offset] ^= (byte) (1 << bit);
    }
  }

  /** Returns a copy with the alignment of a real mapping. */
  MemorySegment copyToMemory() {
    MemorySegment memory = MemorySegment.ofArray(new long[Math.ceilDiv(visible.size, Long.BYTES)]);
    MemorySegment.copy(MemorySegment.ofArray(visible.bytes), 0, memory, 0, visible.size);
    return memory.asSlice(0, visible.size).asReadOnly();
  }

  @Override
  public void crash(RandomGenerator random) {
    List<Change> sectors = splitIntoSectors();
    int mode = random.nextInt(4);
    int keptCount = mode == 0 ? 0 : mode == 1 ? random.nextInt(sectors.size() + 1) : sectors.size();
    for (Change sector : sectors.subList(0, keptCount)) {
      if (mode != 2 || random.nextBoolean()) {
        durable.applyChange(sector);
      }
    }
    unsyncedChanges.clear();
    visible = durable.copy();
  }

  @Override
  public FileInode copy() {
    FileInode copy = new FileInode();
    copy.visible = visible.copy();
    copy.durable = visible.copy();
    return copy;
  }

  @Override
  public FileInode copyDurable() {
    FileInode copy = new FileInode();
    copy.visible = durable.copy();
    copy.durable = durable.copy();
    return copy;
  }

  @Override
  public long getSize() {
    return visible.size;
  }

  private void addChange(Change change) {
    modificationCount = ++changeCount;
    visible.applyChange(change);
    unsyncedChanges.add(change);
  }

  private List<Change> splitIntoSectors() {
    List<Change> sectors = new ArrayList<>();
    for (Change change : unsyncedChanges) {
      byte[] bytes = change.bytes();
      if (bytes == null) {
        sectors.add(change);
        continue;
      }
      int start = 0;
      while (start < bytes.length) {
        int end =
            Math.min(bytes.length, start + SECTOR_BYTES - (change.offset() + start) % SECTOR_BYTES);
        sectors.add(new Change(change.offset() + start, Arrays.copyOfRange(bytes, start, end)));
        start = end;
      }
    }
    return sectors;
  }
}

package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.ForwardingDisk;

/**
 * A new directory tree in which a write past a total size fails, as on a full disk. Thread-safe.
 */
final class QuotaDisk extends ForwardingDisk {
  private final long byteLimit;
  private final AtomicLong usedBytes;
  private final Map<String, AtomicLong> sizesByName = new ConcurrentHashMap<>();

  QuotaDisk(Disk directory, long byteLimit) {
    this(directory, byteLimit, new AtomicLong());
  }

  private QuotaDisk(Disk directory, long byteLimit, AtomicLong usedBytes) {
    super(directory);
    this.byteLimit = byteLimit;
    this.usedBytes = usedBytes;
  }

  /** Returns the size of all files in the tree. */
  long getUsedBytes() {
    return usedBytes.get();
  }

  /** Each subdirectory may be opened once. */
  @Override
  public Disk openDirectory(String name) {
    return new QuotaDisk(super.openDirectory(name), byteLimit, usedBytes);
  }

  @Override
  public DiskFile openFile(String name) {
    return new CountedFile(
        super.openFile(name), sizesByName.computeIfAbsent(name, _ -> new AtomicLong()));
  }

  @Override
  public void rename(String sourceName, String targetName) {
    super.rename(sourceName, targetName);
    releaseBytes(sizesByName.put(targetName, requireNonNull(sizesByName.remove(sourceName))));
  }

  @Override
  public void delete(String name) {
    super.delete(name);
    releaseBytes(sizesByName.remove(name));
  }

  private void releaseBytes(@Nullable AtomicLong size) {
    if (size != null) {
      usedBytes.addAndGet(-size.get());
    }
  }

  private synchronized void extendFile(AtomicLong size, long endOffset) {
    long addedBytes = Math.max(0, endOffset - size.get());
    size.addAndGet(addedBytes);
    if (usedBytes.addAndGet(addedBytes) > byteLimit) {
      throw new UncheckedIOException(
          new IOException("the read copies would exceed max-local-copy-size=" + byteLimit));
    }
  }

  private final class CountedFile implements DiskFile {
    private final DiskFile file;
    private final AtomicLong size;

    CountedFile(DiskFile file, AtomicLong size) {
      this.file = file;
      this.size = size;
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      extendFile(size, offset + source.remaining());
      file.write(offset, source);
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      file.read(offset, target);
    }

    @Override
    public long getSize() {
      return file.getSize();
    }

    /** The file counts with its largest size until it is deleted. */
    @Override
    public void truncate(long newSize) {
      file.truncate(newSize);
    }

    @Override
    public void sync() {
      file.sync();
    }

    @Override
    public void close() {
      file.close();
    }
  }
}

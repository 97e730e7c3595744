package org.nunatak.storage.file;

import com.google.common.util.concurrent.MoreExecutors;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DeletedFiles;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.MappedFile;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, maps and deletes the segment files of a store, and runs its background tasks. */
public final class SegmentDirectory implements SegmentWriter {

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentDirectory.class);
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /** Bounds how long a commit's fsync queues behind that of a segment. */
  private static final int SYNC_BYTES = 1 << 20;

  private final Environment environment;

  /**
   * The JVM unmaps one file at a time, after a handshake with every thread. The thousands of files
   * that a publication releases would otherwise block all background threads.
   */
  private final Executor deletionExecutor;

  private final Disk disk;
  private final SegmentVerifier verifier;
  private final AtomicLong lastFileNumber = new AtomicLong();
  private volatile DiskAccount diskAccount;
  private volatile IntSupplier clusterVersion = () -> 0;
  private volatile boolean isClosed;

  public SegmentDirectory(Environment environment, Disk disk) {
    this.environment = environment;
    deletionExecutor = MoreExecutors.newSequentialExecutor(environment.getBackgroundExecutor());
    this.disk = disk;
    diskAccount = new DiskAccount(disk::getUsableBytes);
    verifier = new SegmentVerifier(disk);

    for (String name : disk.listNames()) {
      if (name.endsWith(TEMPORARY_SUFFIX)) {
        disk.delete(name);
      } else if (name.endsWith(SegmentNames.SUFFIX)) {
        reserveName(name);
      }
    }
  }

  /** Keeps new files from taking the number of {@code name}. */
  void reserveName(String name) {
    lastFileNumber.accumulateAndGet(SegmentNames.parseNumber(name), Math::max);
  }

  public DiskAccount getDiskAccount() {
    return diskAccount;
  }

  public void setDiskAccount(DiskAccount account) {
    diskAccount = account;
  }

  public void setClusterVersion(IntSupplier activeVersion) {
    clusterVersion = activeVersion;
  }

  @Override
  public boolean isCompact() {
    return clusterVersion.getAsInt() >= SegmentFormat.COMPACT_CLUSTER_VERSION;
  }

  public SegmentVerifier getVerifier() {
    return verifier;
  }

  /** Returns the disk, or fails if the store is closed. */
  public Disk getDisk() {
    if (isClosed) {
      throw new StoreException(StoreException.Code.CANCELLED, "the statement store is closed");
    }
    return disk;
  }

  @Override
  public SegmentFile writeSegment(String label, byte[] data) {
    try {
      return DeletedFiles.retryWrite(() -> createSegment(label, data));
    } catch (CorruptDataException failure) {
      // The data is still on the heap. A second failure means that the disk cannot store it.
      LOGGER.error("writing a damaged new segment again: {}", failure.getMessage());
      return DeletedFiles.retryWrite(() -> createSegment(label, data));
    }
  }

  private SegmentFile createSegment(String label, byte[] data) {
    Segment copy = new Segment(MemorySegment.ofArray(data), label);
    String name = SegmentNames.createName(lastFileNumber.incrementAndGet(), copy, label);
    try (DiskFile file = getDisk().openFile(name + TEMPORARY_SUFFIX)) {
      for (int offset = 0; offset < data.length; offset += SYNC_BYTES) {
        file.write(
            offset, ByteBuffer.wrap(data, offset, Math.min(SYNC_BYTES, data.length - offset)));
        file.sync();
      }
    }
    getDisk().rename(name + TEMPORARY_SUFFIX, name);
    SegmentFile file;
    try {
      file = openSegment(name);
    } catch (CorruptDataException failure) {
      getDisk().delete(name);
      throw failure;
    }
    // Otherwise the first scan for a predicate would read every zone in order to skip it.
    file.getSegment().getZoneMap().computeFilters(copy);
    return file;
  }

  /** Returns an unused name, whose file the next start deletes. */
  public String createTemporaryName() {
    return lastFileNumber.incrementAndGet() + TEMPORARY_SUFFIX;
  }

  /** Maps an existing file. The caller owns one reference. */
  SegmentFile openSegment(String name) {
    if (!getDisk().exists(name)) {
      throw new CorruptDataException(
          "segment %s is missing from %s".formatted(name, disk), new NoSuchFileException(name));
    }
    MappedFile mappedFile = disk.mapFileForRandomAccess(name);
    try {

      Segment segment =
          new Segment(mappedFile, name, failure -> verifier.reportDamage(name, failure));
      SegmentNames.checkFingerprint(name, segment);
      verifier.addFile(name, segment.getByteCount());
      return new SegmentFile(this, name, mappedFile, segment);
    } catch (RuntimeException failure) {
      mappedFile.close();
      throw failure;
    } catch (InternalError failure) {
      mappedFile.close();
      throw new CorruptDataException("cannot read a page of " + name, failure);
    }
  }

  public void disposeFile(String name, MappedFile mappedFile) {
    verifier.removeFile(name);
    if (isClosed) {
      mappedFile.close();
      return;
    }
    runTask(
        deletionExecutor,
        () -> {
          mappedFile.close();
          getDisk().delete(name);
        });
  }

  /**
   * Runs {@code task} on the background executor. A {@link StoreException}, or damage, which the
   * verifier records for repair, only fails the result; any other exception, such as a failed
   * write, also halts the node.
   */
  public CompletableFuture<Void> runTask(Runnable task) {
    return runTask(environment.getBackgroundExecutor(), task);
  }

  private CompletableFuture<Void> runTask(Executor executor, Runnable task) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    executor.execute(() -> {
      try {
        task.run();
      } catch (RuntimeException failure) {
        if (!isClosed
            && !(failure instanceof StoreException || failure instanceof CorruptDataException)) {
          environment.halt(failure);
        }
        result.completeExceptionally(failure);
        return;
      }
      result.complete(null);
    });
    return result;
  }

  /** Stops all changes to the directory. Files released from now on are only unmapped. */
  public void close() {
    isClosed = true;
  }
}

package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file of checksummed records. Thread-safe: one thread can append while another
 * syncs, which gives group commit.
 *
 * <p>Layout: a {@link FileFormat} header, then for each record a {@link RecordFrame} and the
 * payload, then possibly zeros. Each frame states how much of the file was durable when it was
 * written. Recovery therefore removes an invalid tail only if no later frame proves that the tail
 * had been synced. No frame follows the last batch, so a {@link TailCheck} decides about it.
 *
 * <p>After a write or sync has failed, all later ones fail.
 */
public final class RecordFile implements AutoCloseable {
  /** Receives the recovered records in order. */
  public interface Visitor {
    void visitRecord(long offset, byte[] payload);
  }

  /** Learns where the valid records end before the rest is removed, and may throw to keep it. */
  public interface TailCheck {
    /**
     * Checks a file whose valid records end at {@code validSize}.
     *
     * @param isDamaged whether what follows is something that no interrupted write leaves behind
     */
    void checkTail(long validSize, boolean isDamaged);
  }

  private static final int WRITE_BATCH_BYTES = 1 << 20;
  private static final int MAX_WRITE_BYTES = WRITE_BATCH_BYTES + RecordFrame.HEADER_BYTES;

  /**
   * Zeros are written ahead of small batches. Their syncs then change no file metadata, which makes
   * them faster (journal/transport.md).
   */
  private static final byte[] ZEROS = new byte[1 << 18];

  private static final int MAX_PADDED_BATCH_BYTES = ZEROS.length / 8;

  private final DiskFile file;
  private final String fileName;
  private final int version;

  // Lock order: syncLock, writeLock, this. The lock on this is never held during I/O.
  private final Object syncLock = new Object();
  private final Object writeLock = new Object();
  private final ArrayDeque<ByteChunks> pendingPayloads = new ArrayDeque<>();
  private volatile long appendedSize;
  private volatile long writtenSize;
  private volatile long syncedSize;
  private long paddedSize;
  private volatile @Nullable UncheckedIOException firstFailure;

  private RecordFile(DiskFile file, String fileName, int version, long size) {
    this.version = version;
    this.file = file;
    this.fileName = fileName;
    appendedSize = size;
    writtenSize = size;
    syncedSize = size;
  }

  /** Opens a file whose last batch can be fetched again if it is damaged. */
  public static RecordFile open(Disk disk, String fileName, FileFormat format, Visitor visitor) {
    return open(disk, fileName, format, visitor, (_, _) -> {});
  }

  /**
   * Opens a file, creating it durably if it is absent. All records passed to {@code visitor} are
   * durable on return.
   *
   * @throws CorruptDataException if a record that was synced is invalid
   */
  public static RecordFile open(
      Disk disk, String fileName, FileFormat format, Visitor visitor, TailCheck tailCheck) {
    if (!disk.exists(fileName)) {
      FileFormat.replaceFile(disk, fileName, ByteBuffer.wrap(format.createHeader()));
      return new RecordFile(
          disk.openFile(fileName), fileName, format.version(), FileFormat.HEADER_BYTES);
    }
    DiskFile file = disk.openFile(fileName);
    try {
      RecordFileScanner scanner = new RecordFileScanner(file, fileName);
      long size = scanner.scanRecords(format, visitor);
      tailCheck.checkTail(size, !scanner.isUnwrittenAt(size));
      file.truncate(size);
      rewriteRecords(file, fileName, scanner.getProvenSize(), size);
      // A killed process leaves writes and renames that are readable but not yet durable.
      file.sync();
      disk.syncDirectory();
      return new RecordFile(file, fileName, scanner.getVersion(), size);
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  /**
   * Visits all intact records of a damaged file, and calls {@code tailCheck} after each sequence of
   * consecutive ones. It ignores the header, and changes nothing.
   */
  public static void salvageRecords(
      Disk disk, String fileName, Visitor visitor, TailCheck tailCheck) {
    try (DiskFile file = disk.openFileForReading(fileName)) {
      new RecordFileScanner(file, fileName).salvageRecords(visitor, tailCheck);
    }
  }

  /** Returns the version in the file's header. */
  public int getVersion() {
    return version;
  }

  /**
   * Queues {@code payload}, without I/O or a copy, and returns the offset of its record. The caller
   * bounds the queue by calling {@link #flush} or {@link #sync}.
   */
  public synchronized long append(ByteChunks payload) {
    long offset = appendedSize;
    pendingPayloads.add(payload);
    appendedSize = offset + RecordFrame.HEADER_BYTES + payload.getByteCount();
    return offset;
  }

  public long append(byte[] payload) {
    return append(ByteChunks.of(payload));
  }

  /** Writes all records appended before this call, without making them durable. */
  public void flush() {
    synchronized (writeLock) {
      long targetSize = appendedSize;
      while (writtenSize < targetSize) {
        runIo(this::writeBatch);
      }
    }
  }

  /** Makes all records appended before this call durable, and returns the durable size. */
  public long sync() {
    synchronized (syncLock) {
      flush();
      long size = writtenSize;
      if (size > syncedSize) {
        runIo(file::sync);
        syncedSize = size;
      }
      return size;
    }
  }

  /** Returns the verified payload of the record at {@code offset}. */
  public byte[] read(long offset) {
    if (offset >= writtenSize) {
      flush();
    }
    ByteBuffer header = ByteBuffer.allocate(RecordFrame.HEADER_BYTES);
    file.read(offset, header);
    RecordFrame frame = RecordFrame.parseHeader(header, 0, offset);
    if (frame == null) {
      throw new CorruptDataException(
          "invalid record header in %s at offset %d".formatted(fileName, offset));
    }
    byte[] payload = new byte[frame.payloadBytes()];
    file.read(offset + RecordFrame.HEADER_BYTES, ByteBuffer.wrap(payload));
    Checksums.verifyChecksum(
        frame.payloadChecksum(),
        Checksums.computeChecksum(payload, 0, payload.length),
        fileName,
        offset);
    return payload;
  }

  /**
   * Verifies the synced records as the next start would find them in {@code disk}. Must not run
   * concurrently with {@link #truncate}.
   *
   * @throws CorruptDataException if one is missing or damaged
   */
  public void scrubRecords(Disk disk, FileFormat format) {
    long expectedSize = syncedSize;
    if (!disk.exists(fileName)) {
      throw CorruptDataException.forFileSize(fileName, -1, expectedSize);
    }
    try (DiskFile reopened = disk.openFileForReading(fileName)) {
      RecordFileScanner scanner = new RecordFileScanner(reopened, fileName);
      scanner.checkHeader(format);
      long validSize = scanner.visitRecords(FileFormat.HEADER_BYTES, (_, _) -> {});
      if (validSize < expectedSize) {
        throw new CorruptDataException(
            "%s has valid records in %d of its %d synced bytes"
                .formatted(fileName, validSize, expectedSize));
      }
    }
    disk.scrubDevice(fileName, 0, expectedSize);
  }

  /** Durably removes the records from {@code offset} on. Must not run concurrently with appends. */
  public void truncate(long offset) {
    synchronized (syncLock) {
      synchronized (writeLock) {
        checkArgument(
            offset >= FileFormat.HEADER_BYTES && offset <= appendedSize,
            "offset %s is outside %s",
            offset,
            fileName);
        flush();
        runIo(() -> file.truncate(offset));
        runIo(file::sync);
        appendedSize = offset;
        writtenSize = offset;
        syncedSize = offset;
        paddedSize = offset;
      }
    }
  }

  /** Returns the offset that the next record will have. */
  public long getSize() {
    return appendedSize;
  }

  /** Closes the file. Records that were not synced may be lost. */
  @Override
  public void close() {
    file.close();
  }

  /**
   * After a failed fsync Linux keeps the pages readable but marks them clean, so that a later fsync
   * succeeds without writing them. Writing them again makes them dirty.
   */
  private static void rewriteRecords(
      DiskFile file, String fileName, long startOffset, long endOffset) {
    for (long offset = startOffset; offset < endOffset; offset += WRITE_BATCH_BYTES) {
      ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(endOffset - offset, WRITE_BATCH_BYTES));
      file.read(offset, bytes);
      file.write(offset, bytes.flip());
    }
    // Such a page may have been evicted since the records were visited.
    long validSize = new RecordFileScanner(file, fileName).visitRecords(startOffset, (_, _) -> {});
    if (validSize != endOffset) {
      throw new UncheckedIOException(
          new IOException(
              "the record at offset %d of %s changed during recovery"
                  .formatted(validSize, fileName)));
    }
  }

  private void writeBatch() {
    List<ByteChunks> payloads = new ArrayList<>();
    int batchBytes = 0;
    synchronized (this) {
      while (batchBytes < WRITE_BATCH_BYTES && !pendingPayloads.isEmpty()) {
        payloads.add(pendingPayloads.remove());
        batchBytes += RecordFrame.HEADER_BYTES + payloads.getLast().getByteCount();
      }
    }
    long batchOffset = writtenSize;
    // Only the last payload can exceed this buffer, so every frame fits.
    ByteBuffer batch = ByteBuffer.allocate(Math.min(batchBytes, MAX_WRITE_BYTES));
    long writeOffset = batchOffset;
    for (ByteChunks payload : payloads) {
      long offset = writeOffset + batch.position();
      int checksum = Checksums.computeChecksum(payload);
      new RecordFrame(payload.getByteCount(), checksum, Ints.saturatedCast(offset - syncedSize))
          .writeHeader(batch, offset);
      for (byte[] chunk : payload.chunks()) {
        if (chunk.length <= batch.remaining()) {
          batch.put(chunk);
        } else {
          writeOffset = writeBuffer(writeOffset, batch.flip());
          writeOffset = writeBuffer(writeOffset, ByteBuffer.wrap(chunk));
          batch.clear();
        }
      }
    }
    writeBuffer(writeOffset, batch.flip());
    long endOffset = batchOffset + batchBytes;
    if (endOffset > paddedSize && batchBytes <= MAX_PADDED_BATCH_BYTES) {
      int paddingBytes = (int) Math.min(endOffset / 2, ZEROS.length);
      file.write(endOffset, ByteBuffer.wrap(ZEROS, 0, paddingBytes));
      paddedSize = endOffset + paddingBytes;
    }
    writtenSize = endOffset;
  }

  /** Returns the offset that follows the written bytes. */
  private long writeBuffer(long offset, ByteBuffer buffer) {
    long endOffset = offset + buffer.remaining();
    file.write(offset, buffer);
    return endOffset;
  }

  private void runIo(Runnable operation) {
    UncheckedIOException earlierFailure = firstFailure;
    if (earlierFailure != null) {
      throw earlierFailure;
    }
    try {
      operation.run();
    } catch (UncheckedIOException failure) {
      firstFailure = failure;
      throw failure;
    }
  }
}

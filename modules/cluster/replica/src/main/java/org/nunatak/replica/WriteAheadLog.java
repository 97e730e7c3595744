package org.nunatak.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.RecordFile;

/**
 * The node's write-ahead log, in numbered files. Callers are on one thread and never block; one I/O
 * task at a time writes and fsyncs everything that has been queued.
 */
final class WriteAheadLog implements AutoCloseable {
  private static final FileFormat FORMAT = new FileFormat("replica-wal", 3, 1);

  private record Write(long fileNumber, ByteChunks payload, CompletableFuture<Void> future) {}

  private final Disk directory;
  private final long nodeId;
  private final Executor syncExecutor;
  private final AtomicLong unsyncedBytes = new AtomicLong();

  // Guarded by this.
  private List<Write> queue = new ArrayList<>();
  private boolean isWriting;
  private boolean isFlushRequested;

  // Used by the caller's thread.
  private long fileNumber;
  private final AtomicLong bytesSinceRoll = new AtomicLong();

  // Used by the I/O task.
  private @Nullable RecordFile openFile;
  private long openFileNumber;

  /** Opens the log and passes the records of the files from {@code firstFileNumber} on. */
  WriteAheadLog(
      Disk directory,
      long nodeId,
      Executor syncExecutor,
      long firstFileNumber,
      Consumer<WalRecord> replay) {
    this.directory = directory;
    this.nodeId = nodeId;
    this.syncExecutor = syncExecutor;
    fileNumber = firstFileNumber;
    for (long number : listFileNumbers()) {
      if (number < firstFileNumber) {
        continue;
      }
      RecordFile.open(
              directory,
              getFileName(number),
              FORMAT,
              (_, payload) -> {
                bytesSinceRoll.addAndGet(payload.length);
                replay.accept(WalRecord.CODEC.decode(payload));
              })
          .close();
      fileNumber = number + 1;
    }
  }

  static void createFirstFile(Disk directory) {
    RecordFile.open(directory, getFileName(0), FORMAT, (_, _) -> {}).close();
  }

  static boolean hasFile(Disk directory, long number) {
    return directory.exists(getFileName(number));
  }

  /**
   * Queues a record. The future completes, on an I/O thread, once a {@link #flush} has fsynced it.
   */
  CompletableFuture<Void> append(WalRecord record) {
    Write write =
        new Write(fileNumber, WalRecord.CODEC.encodeChunks(record), new CompletableFuture<>());
    bytesSinceRoll.addAndGet(write.payload().getByteCount());
    unsyncedBytes.addAndGet(write.payload().getByteCount());
    synchronized (this) {
      queue.add(write);
    }
    return write.future();
  }

  /** Starts to write and fsync the queued records. */
  void flush() {
    synchronized (this) {
      isFlushRequested = !queue.isEmpty();
      if (!isFlushRequested || isWriting) {
        return;
      }
      isWriting = true;
    }
    // Outside the lock, because the woken thread may preempt this one and needs the lock at once.
    syncExecutor.execute(this::writeQueue);
  }

  /** Directs later records to a new file, and returns its number. */
  long roll() {
    flush();
    bytesSinceRoll.set(0);
    return ++fileNumber;
  }

  /** Thread-safe. */
  long getBytesSinceRoll() {
    return bytesSinceRoll.get();
  }

  long getUnsyncedBytes() {
    return unsyncedBytes.get();
  }

  /** Blocking and thread-safe. */
  void deleteFilesBefore(long firstFileNumber) {
    for (long number : listFileNumbers()) {
      if (number < firstFileNumber) {
        directory.delete(getFileName(number));
      }
    }
    // Recovery takes the first file as proof that no checkpoint has been written.
    directory.syncDirectory();
  }

  @Override
  public void close() {
    if (openFile != null) {
      openFile.close();
    }
  }

  private void writeQueue() {
    List<Write> writes;
    synchronized (this) {
      writes = queue;
      isFlushRequested = false;
      queue = new ArrayList<>();
    }
    writes.forEach(write -> getFile(write.fileNumber()).append(write.payload()));
    requireNonNull(openFile).sync();
    for (Write write : writes) {
      unsyncedBytes.addAndGet(-write.payload().getByteCount());
      write.future().complete(null);
    }
    synchronized (this) {
      isWriting = isFlushRequested;
      if (isWriting) {
        syncExecutor.execute(this::writeQueue);
      }
    }
  }

  private RecordFile getFile(long number) {
    if (openFile != null && openFileNumber != number) {
      openFile.sync();
      openFile.close();
      openFile = null;
    }
    if (openFile == null) {
      openFile = RecordFile.open(directory, getFileName(number), FORMAT, (_, _) -> {});
      openFile.append(WalRecord.CODEC.encode(new WalRecord.Owner(nodeId)));
      openFileNumber = number;
    }
    return openFile;
  }

  private List<Long> listFileNumbers() {
    return directory.listNames().stream()
        .filter(name -> name.endsWith(".wal"))
        .map(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
        .toList();
  }

  private static String getFileName(long number) {
    return String.format(Locale.ROOT, "%012d.wal", number);
  }
}

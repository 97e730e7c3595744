package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/**
 * A file of the file system. It uses an asynchronous channel that runs on the calling thread,
 * because interrupting one user of a {@code FileChannel} closes the channel for all users.
 */
final class ChannelFile implements DiskFile {
  /** Bounds the direct buffer that the JDK caches for each thread that transfers heap memory. */
  private static final int MAX_TRANSFER_BYTES = 1 << 18;

  private final Path path;
  private final AsynchronousFileChannel channel;
  private final SyncMonitor syncMonitor;
  private final AtomicLong unsyncedBytes = new AtomicLong();

  ChannelFile(Path path, Set<StandardOpenOption> options, SyncMonitor syncMonitor) {
    this.syncMonitor = syncMonitor;
    this.path = path;
    channel =
        syncMonitor.runWrite(() ->
            IoOperation.run(() ->
                AsynchronousFileChannel.open(
                    path, options, MoreExecutors.newDirectExecutorService())));
  }

  static void syncDirectory(Path directory) {
    try (AsynchronousFileChannel channel =
        AsynchronousFileChannel.open(
            directory, Set.of(StandardOpenOption.READ), MoreExecutors.newDirectExecutorService())) {
      channel.force(true);
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot sync " + directory, failure);
    }
  }

  @Override
  public void read(long offset, ByteBuffer target) {
    transferBytes("read", offset, target, channel::read);
  }

  @Override
  public void write(long offset, ByteBuffer source) {
    transferBytes("write", offset, source, this::writeChunk);
  }

  private Future<Integer> writeChunk(ByteBuffer chunk, long offset) {
    int byteCount = chunk.remaining();
    Future<Integer> result = syncMonitor.runWrite(() -> channel.write(chunk, offset));
    syncMonitor.recordBytes(byteCount);
    unsyncedBytes.addAndGet(byteCount);
    return result;
  }

  @Override
  public long getSize() {
    return IoOperation.run(channel::size);
  }

  @Override
  public void truncate(long size) {
    syncMonitor.runWrite(() -> IoOperation.run(() -> channel.truncate(size)));
  }

  @Override
  public void sync() {
    long byteCount = unsyncedBytes.getAndSet(0);
    syncMonitor.runSync(this::forceContents);
    syncMonitor.recordBytes(byteCount);
  }

  private void forceContents() {
    try {
      channel.force(false);
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot sync " + path, failure);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot close " + path, failure);
    }
  }

  private void transferBytes(
      String verb,
      long offset,
      ByteBuffer buffer,
      BiFunction<ByteBuffer, Long, Future<Integer>> operation) {
    long nextOffset = offset;
    try {
      while (buffer.hasRemaining()) {
        ByteBuffer chunk =
            buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
        int byteCount =
            requireNonNull(Uninterruptibles.getUninterruptibly(operation.apply(chunk, nextOffset)));
        if (byteCount < 0) {
          throw new EOFException("end of file");
        }
        buffer.position(buffer.position() + byteCount);
        nextOffset += byteCount;
      }
    } catch (IOException | ExecutionException failure) {
      String message =
          "cannot %s %s at offset %d: %s".formatted(verb, path, nextOffset, failure.getMessage());
      throw new UncheckedIOException(
          message,
          failure instanceof IOException cause ? cause : new IOException(failure.getCause()));
    }
  }
}

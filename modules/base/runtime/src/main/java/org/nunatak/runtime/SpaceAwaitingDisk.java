package org.nunatak.runtime;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Repeats each change that fails for lack of space, so that a full disk acts like a stalled one. A
 * failed fsync is never repeated, because the kernel may have dropped the data.
 */
final class SpaceAwaitingDisk extends ForwardingDisk {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Java exposes ENOSPC and EDQUOT only as text. */
  private static final Pattern NO_SPACE_MESSAGE =
      Pattern.compile("(No space left on device|(Disk q|Q)uota exceeded)$");

  private final DiskSpaceMonitor monitor;
  private final BooleanSupplier isStopped;

  /** Once {@code isStopped} holds, waiting changes fail. */
  SpaceAwaitingDisk(Disk delegate, DiskSpaceMonitor monitor, BooleanSupplier isStopped) {
    super(delegate);
    this.monitor = monitor;
    this.isStopped = isStopped;
  }

  @Override
  public Disk openDirectory(String name) {
    // This also syncs the parent, whose failure is no FileSystemException.
    Disk directory =
        retryChange(() -> super.openDirectory(name), FileSystemException.class::isInstance);
    return new SpaceAwaitingDisk(directory, monitor, isStopped);
  }

  @Override
  public DiskFile openFile(String name) {
    return new SpaceAwaitingFile(retryChange(() -> super.openFile(name), _ -> true));
  }

  @Override
  public void rename(String sourceName, String targetName) {
    retryChange(() -> super.rename(sourceName, targetName));
  }

  private void retryChange(Runnable change) {
    retryChange(
        () -> {
          change.run();
          return Empty.INSTANCE;
        },
        _ -> true);
  }

  private <T> T retryChange(Supplier<T> change, Predicate<Throwable> isRepeatable) {
    boolean isBlocked = false;
    try {
      while (true) {
        try {
          return change.get();
        } catch (UncheckedIOException failure) {
          Throwable cause = Throwables.getRootCause(failure);
          if (!NO_SPACE_MESSAGE.matcher(String.valueOf(cause.getMessage())).find()
              || !isRepeatable.test(cause)
              || isStopped.getAsBoolean()) {
            throw failure;
          }
          if (!isBlocked) {
            isBlocked = true;
            // This may release the ballast, so a retry precedes the release of the vote reserve.
            monitor.beginBlockedWrite(failure);
          } else if (!monitor.tryReleaseVoteReserve()) {
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
          }
        }
      }
    } finally {
      if (isBlocked) {
        monitor.endBlockedWrite();
      }
    }
  }

  private final class SpaceAwaitingFile implements DiskFile {
    private final DiskFile file;

    SpaceAwaitingFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      file.read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      // A failed write has advanced the position by the bytes that it has written.
      int startPosition = source.position();
      retryChange(() -> file.write(offset + source.position() - startPosition, source));
    }

    @Override
    public long getSize() {
      return file.getSize();
    }

    @Override
    public int getSectorBytes() {
      return file.getSectorBytes();
    }

    @Override
    public void truncate(long size) {
      retryChange(() -> file.truncate(size));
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

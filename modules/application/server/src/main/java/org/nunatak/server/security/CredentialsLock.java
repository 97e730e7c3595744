package org.nunatak.server.security;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** The exclusive right to change a directory of credentials, among processes and threads. */
final class CredentialsLock implements Closeable {
  /** A file lock belongs to the process, and so excludes none of its threads. */
  private static final Semaphore PROCESS_PERMIT = new Semaphore(1);

  private final FileChannel channel;

  private CredentialsLock(FileChannel channel) {
    this.channel = channel;
  }

  /** Waits until no other command changes {@code directory}. */
  static CredentialsLock acquireLock(Path directory) throws IOException {
    CredentialsLock lock =
        new CredentialsLock(
            FileChannel.open(
                directory.resolve(".lock"),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(
                    PosixFilePermissions.fromString("rw-------"))));
    PROCESS_PERMIT.acquireUninterruptibly();
    try {
      lock.channel.lock();
      return lock;
    } catch (IOException | RuntimeException failure) {
      lock.close();
      throw failure;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      PROCESS_PERMIT.release();
    }
  }
}

package org.nunatak.runtime;

import java.util.List;

/**
 * A directory of files. Thread-safe. Failures are thrown as {@link UncheckedIOException}.
 *
 * <p>File contents are durable after {@link DiskFile#sync}; creations, renames and deletions are
 * durable after {@link #syncDirectory}.
 */
public interface Disk {
  /** Returns the subdirectory {@code name}, creating it durably if it is absent. */
  Disk openDirectory(String name);

  /** Opens the file {@code name} for reading and writing, creating it if it is absent. */
  DiskFile openFile(String name);

  /** Opens the existing file {@code name} without needing the permission to write it. */
  default DiskFile openFileForReading(String name) {
    return openFile(name);
  }

  /** Maps the current length of the file {@code name} read-only. */
  MappedFile mapFile(String name);

  /**
   * Like {@link #mapFile}, but a page fault reads only its own page. Sequential readers must call
   * {@link MappedFile#prefetch}.
   */
  default MappedFile mapFileForRandomAccess(String name) {
    return mapFile(name);
  }

  boolean exists(String name);

  /** Returns the stamp of the existing file {@code name}. */
  FileStamp getStamp(String name);

  /** Returns the size of the file {@code name}, or -1 if it is absent. */
  default long getFileSize(String name) {
    if (!exists(name)) {
      return -1;
    }
    try (MappedFile file = mapFile(name)) {
      return file.getMemory().byteSize();
    }
  }

  /**
   * Compares the bytes {@code [startOffset, endOffset)} of the file {@code name} on the device with
   * the page cache, and writes those that differ again. The caller must have verified them through
   * the cache, and nothing may change them or replace the file meanwhile.
   *
   * @throws CorruptDataException if the device still differs
   */
  default void scrubDevice(String name, long startOffset, long endOffset) {}

  /** Returns the names of the files and subdirectories, sorted. */
  List<String> listNames();

  /** Renames a file or subdirectory atomically. A file replaces an existing {@code targetName}. */
  void rename(String sourceName, String targetName);

  /** Deletes a file or a subdirectory with its contents, if it exists. */
  void delete(String name);

  void syncDirectory();

  long getUsableBytes();

  /** Returns whether an fsync in this directory tree has stalled; see {@link SyncMonitor}. */
  default boolean isStalled() {
    return false;
  }

  /** Returns the speed of the recent writes and fsyncs in this directory tree. */
  default DiskSpeed getSpeed() {
    return DiskSpeed.NORMAL;
  }
}

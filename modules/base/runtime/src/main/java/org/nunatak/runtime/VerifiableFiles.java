package org.nunatak.runtime;

import java.util.List;

/**
 * Files that can be checked in the background. A check that finds damage records it, as a read
 * would, and returns normally. Blocking and thread-safe.
 */
public interface VerifiableFiles {
  /** Reads about {@code byteCount} bytes, and does nothing if their file is no longer in use. */
  record Task(long byteCount, Runnable verification) {}

  /** Finds missing and truncated files among the mapped ones, without reading any. */
  default void checkFileSizes() {}

  /** Returns tasks that together verify every checksum of the files that are in use now. */
  List<Task> listVerificationTasks();

  default void verifyAllFiles() {
    listVerificationTasks().forEach(task -> task.verification().run());
  }
}

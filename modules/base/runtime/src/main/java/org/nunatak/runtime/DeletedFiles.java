package org.nunatak.runtime;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.function.Supplier;

/** Handles files and directories that another program deletes during a write. */
public final class DeletedFiles {
  /** One recursive deletion can remove a new file, and then the directory of the next attempt. */
  private static final int ATTEMPT_LIMIT = 3;

  private DeletedFiles() {}

  /** Runs {@code write}, which creates its file, again if that file goes missing meanwhile. */
  public static <T> T retryWrite(Supplier<T> write) {
    for (int attemptNumber = 1; ; attemptNumber++) {
      try {
        return write.get();
      } catch (UncheckedIOException | CorruptDataException failure) {
        if (attemptNumber == ATTEMPT_LIMIT
            || !(failure.getCause() instanceof NoSuchFileException)) {
          throw failure;
        }
      }
    }
  }
}

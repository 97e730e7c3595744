package org.nunatak.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;

/** An operation whose {@link IOException} is rethrown unchecked. */
interface IoOperation<T> {
  T call() throws IOException;

  static <T> T run(IoOperation<T> operation) {
    try {
      return operation.call();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

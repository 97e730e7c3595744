package org.nunatak.runtime;

import java.nio.ByteBuffer;

/** An open file with positional access. Thread-safe. */
public interface DiskFile extends AutoCloseable {
  /** Fills the remainder of {@code target} from {@code offset}; fails at the end of the file. */
  void read(long offset, ByteBuffer target);

  /** Writes the remainder of {@code source} at {@code offset}. */
  void write(long offset, ByteBuffer source);

  long getSize();

  /** Returns the size of the aligned units that a power loss leaves either old or new. */
  default int getSectorBytes() {
    return 512;
  }

  void truncate(long size);

  /** Makes all completed writes durable. */
  void sync();

  @Override
  void close();
}

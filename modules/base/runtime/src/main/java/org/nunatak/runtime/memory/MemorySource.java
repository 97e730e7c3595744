package org.nunatak.runtime.memory;

/** The policy and counter behind an account that has no parent. Thread-safe, and never blocks. */
interface MemorySource {
  /** Returns whether {@code byteCount} was added to an account that holds {@code heldBytes}. */
  boolean tryAcquireBytes(long byteCount, long heldBytes, Priority priority);

  /** Takes {@code byteCount} from an account that then holds {@code heldBytes}. */
  void returnBytes(long byteCount, long heldBytes);
}

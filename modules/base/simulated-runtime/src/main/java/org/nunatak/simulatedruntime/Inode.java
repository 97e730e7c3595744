package org.nunatak.simulatedruntime;

import java.util.random.RandomGenerator;

/** A file or a directory, with its visible and its durable state. */
sealed interface Inode permits FileInode, DirectoryInode {
  /** Keeps a random part of the unsynced changes and makes the result durable. */
  void crash(RandomGenerator random);

  /** Returns a durable deep copy of the visible state. */
  Inode copy();

  /** Returns a deep copy of the synced state. */
  Inode copyDurable();

  long getSize();
}

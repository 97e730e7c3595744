package org.nunatak.log;

import java.util.ArrayList;
import java.util.List;

/** Collects consecutive entries up to a size limit. The first entry is accepted at any size. */
final class EntryBatch {
  private final List<Entry> entries = new ArrayList<>();
  private long remainingBytes;

  EntryBatch(int byteLimit) {
    remainingBytes = byteLimit;
  }

  /** Adds {@code entry} and returns true, or returns false if it does not fit. */
  boolean tryAdd(Entry entry) {
    if (!hasCapacity(entry.getSizeInBytes())) {
      return false;
    }
    remainingBytes -= entry.getSizeInBytes();
    entries.add(entry);
    return true;
  }

  boolean hasCapacity(int entryBytes) {
    return entries.isEmpty() || entryBytes <= remainingBytes;
  }

  List<Entry> getEntries() {
    return entries;
  }
}

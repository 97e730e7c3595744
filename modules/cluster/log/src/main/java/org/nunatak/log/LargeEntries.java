package org.nunatak.log;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stored entries that exceed a batch, and so have a record to themselves. All readers of such
 * an entry share one copy of its payload, however many they are. Thread-safe.
 */
final class LargeEntries {
  private record Key(long segmentNumber, long offset) {}

  /** An entry whose payload is on the heap only while somebody else refers to it. */
  final class Handle {
    private final Entry header;
    private final int sizeInBytes;
    private WeakReference<byte[]> payload;

    private Handle(Entry entry) {
      header = entry.withPayload(Entry.NO_PAYLOAD);
      sizeInBytes = entry.getSizeInBytes();
      payload = new WeakReference<>(entry.payload());
    }

    int getSizeInBytes() {
      return sizeInBytes;
    }

    /** Returns the record, from {@code reader} unless it is in use. One read runs at a time. */
    Entry @Nullable [] readRecord(Supplier<Entry @Nullable []> reader) {
      synchronized (LargeEntries.this) {
        byte[] sharedPayload = payload.get();
        if (sharedPayload != null) {
          return new Entry[] {header.withPayload(sharedPayload)};
        }
        Entry[] run = reader.get();
        if (run != null) {
          payload = new WeakReference<>(run[0].payload());
        }
        return run;
      }
    }
  }

  private final Map<Key, Handle> handles = new ConcurrentHashMap<>();

  /** Adds the record {@code run} if it is a large entry. */
  void addRecord(Entry[] run, long segmentNumber, long offset) {
    if (run.length == 1 && run[0].isLarge()) {
      handles.put(new Key(segmentNumber, offset), new Handle(run[0]));
    }
  }

  @Nullable Handle findHandle(RecordIndex.Location location) {
    return handles.get(new Key(location.segmentNumber(), location.offset()));
  }

  void removeSegmentsBefore(long segmentNumber) {
    handles.keySet().removeIf(key -> key.segmentNumber() < segmentNumber);
  }
}

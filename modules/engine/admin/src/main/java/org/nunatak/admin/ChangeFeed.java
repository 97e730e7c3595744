package org.nunatak.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StoreView;

/**
 * Lists committed changes in timestamp order. The indexes hold them in key order, so it reads a
 * window of timestamps from all SPO ranges and sorts it. A window that exceeds the memory limit is
 * shortened, and a single commit that exceeds it is streamed without sorting.
 */
final class ChangeFeed {
  private static final int READ_BYTE_LIMIT = 1 << 20;
  private static final int BYTES_PER_CHANGE = 80;
  private static final int RESERVATION_STEP = 1 << 14;

  /** One version of a statement. */
  record Change(long timestamp, Key quad, boolean isRetraction) {}

  /** The timestamps in (after, through]. */
  record Window(long after, long through) {}

  private final AdminReads reads;
  private final int bufferLimit;
  private final RangeReader.Operation<Window, StoreView.VersionChunk> versionRead;

  /** Creates a feed that buffers at most {@code bufferLimit} changes per request. */
  ChangeFeed(AdminReads reads, int bufferLimit) {
    this.reads = reads;
    this.bufferLimit = bufferLimit;
    versionRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readChanges", Window.class, StoreView.VersionChunk.class),
            ChangeFeed::exportChanges);
  }

  /** Passes the changes of {@code window}, whose start must be pinned, to {@code consumer}. */
  void readChanges(Window window, Consumer<Change> consumer, LongPredicate memoryReserver) {
    WindowBuffer buffer = new WindowBuffer(window, memoryReserver);
    for (long after = window.after(); after < window.through(); ) {
      buffer.changes.clear();
      buffer.window = new Window(after, window.through());
      scanChanges(buffer::getWindow, buffer::addChange);
      if (buffer.window.through() > after) {
        buffer.changes.sort(Comparator.comparingLong(Change::timestamp));
        buffer.changes.forEach(consumer);
        after = buffer.window.through();
      } else {
        Window commit = new Window(after, after + 1);
        scanChanges(() -> commit, consumer);
        after++;
      }
    }
  }

  /** Scans in key order, and stops if the window, which may shrink, becomes empty. */
  private void scanChanges(Supplier<Window> windowSupplier, Consumer<Change> consumer) {
    AdminReads.scanSpan(
        Span.ofAll(Keyspace.SPO),
        remainder -> {
          Window window = windowSupplier.get();
          if (window.through() <= window.after()) {
            return remainder.getEnd();
          }
          StoreView.VersionChunk chunk =
              reads.readFirstRange(versionRead, window.through(), remainder, window);
          Change previous = null;
          for (SegmentReader reader = new SegmentReader(chunk.data()); reader.next(); ) {
            Key quad =
                new Key(
                    reader.getColumn(0),
                    reader.getColumn(1),
                    reader.getColumn(2),
                    reader.getColumn(3));
            // The retraction of a statement that the same commit adds has no effect.
            if (previous == null
                || previous.timestamp() != reader.getTimestamp()
                || !previous.quad().equals(quad)) {
              previous = new Change(reader.getTimestamp(), quad, reader.isRetraction());
              consumer.accept(previous);
            }
          }
          return chunk.end();
        });
  }

  private static StoreView.VersionChunk exportChanges(
      LocalRead read, List<Span> spans, Window window) {
    // Fails if the start of the window is collected, which exportVersions accepts for 0.
    read.getView().openCursor(IndexOrder.SPO, window.after());
    return read.getView()
        .exportVersions(
            IndexOrder.SPO,
            spans.getFirst().interval(),
            window.after(),
            window.through(),
            READ_BYTE_LIMIT);
  }

  private final class WindowBuffer {
    final List<Change> changes = new ArrayList<>();
    final LongPredicate memoryReserver;
    Window window;
    int reservedCount = RESERVATION_STEP;

    WindowBuffer(Window window, LongPredicate memoryReserver) {
      this.memoryReserver = memoryReserver;
      this.window = window;
    }

    Window getWindow() {
      return window;
    }

    void addChange(Change change) {
      if (change.timestamp() <= window.through()) {
        changes.add(change);
      }
      if (changes.size() > reservedCount
          && memoryReserver.test((long) RESERVATION_STEP * BYTES_PER_CHANGE)) {
        reservedCount += RESERVATION_STEP;
      }
      if (changes.size() > Math.min(bufferLimit, reservedCount)) {
        changes.sort(Comparator.comparingLong(Change::timestamp));
        window = new Window(window.after(), changes.get(changes.size() / 2).timestamp() - 1);
        changes.removeIf(buffered -> buffered.timestamp() > window.through());
      }
    }
  }
}

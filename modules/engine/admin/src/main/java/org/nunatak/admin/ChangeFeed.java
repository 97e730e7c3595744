package org.nunatak.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StoreView;

/**
 * Lists committed changes in timestamp order. The indexes hold them in key order, so it reads a
 * window of timestamps from the selected spans and sorts it. A window that exceeds the memory limit
 * is shortened, and a single commit that exceeds it is streamed without sorting.
 */
final class ChangeFeed {
  private static final int BYTES_PER_CHANGE = 80;
  private static final int RESERVATION_STEP = 1 << 14;

  /** One version of a statement. */
  record Change(long timestamp, Key quad, boolean isRetraction) {}

  /** The timestamps in (after, through]. */
  record Window(long after, long through) {}

  record Request(Window window, ChangeSelector selector) {}

  private final AdminReads reads;
  private final int bufferLimit;
  private final RangeReader.Operation<Request, StoreView.VersionChunk> versionRead;

  /** Creates a feed that buffers at most {@code bufferLimit} changes per request. */
  ChangeFeed(AdminReads reads, int bufferLimit) {
    this.reads = reads;
    this.bufferLimit = bufferLimit;
    versionRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readChanges", Request.class, StoreView.VersionChunk.class),
            (read, spans, request) ->
                ChangeChunks.exportChunk(
                    read.getView(), spans.getFirst(), request.window(), request.selector()));
  }

  /** Passes the changes of {@code window}, whose start must be pinned, to {@code consumer}. */
  void readChanges(
      Window window,
      ChangeSelector selector,
      Deadline deadline,
      Consumer<Change> consumer,
      LongPredicate memoryReserver) {
    // A name keeps its snapshot, but not the commits after it.
    reads.getGateway().getClusterState().checkReadable(window.after());
    WindowBuffer buffer = new WindowBuffer(window, memoryReserver);
    for (long after = window.after(); after < window.through(); ) {
      buffer.changes.clear();
      buffer.window = new Window(after, window.through());
      scanChanges(selector, deadline, buffer::getWindow, buffer::addChange);
      if (buffer.window.through() > after) {
        buffer.changes.sort(Comparator.comparingLong(Change::timestamp));
        buffer.changes.forEach(consumer);
        after = buffer.window.through();
      } else {
        Window commit = new Window(after, after + 1);
        scanChanges(selector, deadline, () -> commit, consumer);
        after++;
      }
    }
  }

  /** Scans in key order, and stops if the window, which may shrink, becomes empty. */
  private void scanChanges(
      ChangeSelector selector,
      Deadline deadline,
      Supplier<Window> windowSupplier,
      Consumer<Change> consumer) {
    for (Span span : selector.listSpans()) {
      AdminReads.scanSpan(
          span,
          remainder -> {
            Window window = windowSupplier.get();
            if (window.through() <= window.after()) {
              return remainder.getEnd();
            }
            StoreView.VersionChunk chunk =
                reads.readFirstRange(
                    versionRead,
                    window.through(),
                    remainder,
                    new Request(window, selector),
                    deadline);
            ChangeChunks.decodeChunk(chunk, span.keyspace().getOrder(), consumer);
            return chunk.end();
          });
    }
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

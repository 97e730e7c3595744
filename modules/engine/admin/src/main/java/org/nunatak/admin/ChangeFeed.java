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
public final class ChangeFeed {
  private static final int BYTES_PER_CHANGE = 80;
  private static final int RESERVATION_STEP = 1 << 14;

  /** One version of a statement. */
  public record Change(long timestamp, Key quad, boolean isRetraction) {}

  /** The timestamps in (after, through]. */
  public record Window(long after, long through) {
    public boolean isEmpty() {
      return through <= after;
    }

    public boolean containsPosition(long position) {
      return after < position && position <= through;
    }

    public Window intersect(Window other) {
      return new Window(Math.max(after, other.after), Math.min(through, other.through));
    }
  }

  /** Passes the changes of a window, which may shrink meanwhile, in any order. */
  @FunctionalInterface
  interface Scanner {
    void scanChanges(Supplier<Window> windowSupplier, Consumer<Change> consumer);
  }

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
      Sorter sorter,
      Consumer<Change> consumer) {
    // A name keeps its snapshot, but not the commits after it.
    reads.getGateway().getClusterState().checkReadable(window.after());
    sorter.sortChanges(
        window,
        (windows, target) ->
            selector
                .listSpans()
                .forEach(span -> scanSpan(span, selector, deadline, windows, target)),
        consumer);
  }

  /** See {@link HistoryService#writeChanges} for {@code memoryReserver}. */
  Sorter createSorter(LongPredicate memoryReserver) {
    return new Sorter(memoryReserver);
  }

  /** Scans in key order, and stops if the window, which may shrink, becomes empty. */
  void scanSpan(
      Span span,
      ChangeSelector selector,
      Deadline deadline,
      Supplier<Window> windowSupplier,
      Consumer<Change> consumer) {
    AdminReads.scanSpan(
        span,
        remainder -> {
          Window window = windowSupplier.get();
          if (window.isEmpty()) {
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

  /** Holds the buffer of one request. */
  final class Sorter {
    private final List<Change> changes = new ArrayList<>();
    private final LongPredicate memoryReserver;
    private Window window = new Window(0, 0);
    private int reservedCount = RESERVATION_STEP;

    private Sorter(LongPredicate memoryReserver) {
      this.memoryReserver = memoryReserver;
    }

    /** Passes the changes that {@code scanner} finds in {@code wholeWindow} in timestamp order. */
    void sortChanges(Window wholeWindow, Scanner scanner, Consumer<Change> consumer) {
      for (long after = wholeWindow.after(); after < wholeWindow.through(); ) {
        changes.clear();
        window = new Window(after, wholeWindow.through());
        scanner.scanChanges(() -> window, this::addChange);
        if (!window.isEmpty()) {
          changes.sort(Comparator.comparingLong(Change::timestamp));
          changes.forEach(consumer);
          after = window.through();
        } else {
          Window commit = new Window(after, after + 1);
          scanner.scanChanges(() -> commit, consumer);
          after++;
        }
      }
    }

    private void addChange(Change change) {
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

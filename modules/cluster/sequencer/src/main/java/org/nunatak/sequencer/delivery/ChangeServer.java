package org.nunatak.sequencer.delivery;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ChangeWindow;
import org.nunatak.runtime.StoreException;

/** Tells a node whose log is late what the missing entries change. Thread-safe. */
public record ChangeServer(ServedLog log) {
  /** Few enough commits for a summary to keep its keys. */
  private static final int ENTRIES_PER_SUMMARY = 32;

  /** A node that lacks more is catching up, and the entries may be on the disk. */
  private static final int MAX_ENTRY_COUNT = 1024;

  /**
   * May block for the disk. Fails unless this voter has committed the sender's log and its sequel.
   */
  public CompletableFuture<ChangeWindow> handleRequest(ChangeWindow.Request request) {
    long entryCount = request.position() - request.afterPosition();
    List<LogEntry> entries =
        entryCount > MAX_ENTRY_COUNT || log.getLastPosition() < request.position()
            ? List.of()
            : log.readEntries(request.afterPosition(), ServedLog.BATCH_BYTE_LIMIT);
    if (entries.size() <= entryCount || entries.getFirst().hash() != request.afterHash()) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.WRONG_NODE,
              "the voter does not serve the entries from %d through %d"
                  .formatted(request.afterPosition(), request.position())));
    }
    return CompletableFuture.completedFuture(
        new ChangeWindow(
            Lists.partition(entries.subList(1, (int) entryCount + 1), ENTRIES_PER_SUMMARY).stream()
                .map(part -> BatchChanges.summarizeEntries(log, part))
                .toList()));
  }
}

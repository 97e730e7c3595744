package org.nunatak.sequencer.delivery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.LogFetch;

/**
 * The position of a stream. The subscriber has received the entries through the position of {@code
 * fetch}, and has been told that those through {@code committedPosition} are committed.
 */
public record StreamCursor(LogFetch fetch, long committedPosition) {
  /** Returns the cursor of a subscriber's own request, which names a committed entry. */
  public static StreamCursor ofRequest(LogFetch fetch) {
    return new StreamCursor(fetch, fetch.afterPosition());
  }

  /**
   * Returns whether {@code log} has further entries, or has committed more of the received ones.
   */
  public boolean canAdvance(ServedLog log) {
    long lastPosition = log.getLastPosition();
    long endPosition = lastPosition + log.getTentativeEntries().size();
    return endPosition > fetch.afterPosition()
        || (endPosition == fetch.afterPosition() && lastPosition > committedPosition);
  }

  /** Returns whether the next part consists of committed entries. */
  public boolean precedesCommittedEntries(ServedLog log) {
    return committedPosition == fetch.afterPosition() && log.getLastPosition() > committedPosition;
  }

  /** Returns the committed position of the next tentative part. */
  public long findCommittedPosition(ServedLog log) {
    return Math.clamp(log.getLastPosition(), committedPosition, fetch.afterPosition());
  }

  /**
   * Returns the entries of the next tentative part, or null if {@code log} has another entry at
   * this cursor. There are none if committed entries follow. Requires {@link #canAdvance}.
   */
  public @Nullable List<LogEntry> readTentativeEntries(ServedLog log) {
    long offset = fetch.afterPosition() - log.getLastPosition();
    List<LogEntry> entries = log.getTentativeEntries();
    List<LogEntry> previous =
        offset > 0
            ? List.of(entries.get((int) offset - 1))
            : log.readEntries(fetch.afterPosition(), 0);
    if (previous.isEmpty() || previous.getFirst().hash() != fetch.afterHash()) {
      return null;
    }
    return offset < 0 ? List.of() : entries.subList((int) offset, entries.size());
  }

  /** Returns the cursor after {@code response}, or null if the subscriber must act on that. */
  @Nullable StreamCursor findNextCursor(LogFetch.Response response) {
    return switch (response) {
      case LogFetch.Batch batch when !batch.changesRanges() ->
          ofRequest(fetch.continueAfter(batch.position(), batch.hash()));
      case LogFetch.Tail tail -> ofRequest(continueAfter(tail.entries()));
      case LogFetch.TentativeBatch(LogFetch.Batch batch, long position) ->
          new StreamCursor(fetch.continueAfter(batch.position(), batch.hash()), position);
      case LogFetch.TentativeTail tail ->
          new StreamCursor(continueAfter(tail.entries()), tail.committedPosition());
      default -> null;
    };
  }

  private LogFetch continueAfter(List<LogFetch.HashedEntry> entries) {
    return entries.isEmpty()
        ? fetch
        : fetch.continueAfter(entries.getLast().position(), entries.getLast().hash());
  }
}

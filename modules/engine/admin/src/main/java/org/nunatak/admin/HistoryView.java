package org.nunatak.admin;

import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;

/**
 * The commits in {@code window}: those after {@code retainedStart} from the replicas, and earlier
 * ones from {@code archive}.
 *
 * @param latest a pinned snapshot that has all terms of the window
 */
public record HistoryView(
    Window window, @Nullable ArchivedHistory archive, Snapshot retainedStart, Snapshot latest)
    implements AutoCloseable {
  Window getRetainedWindow() {
    return new Window(retainedStart.getTimestamp(), window.through());
  }

  ArchivedHistory.Query createArchiveQuery(
      ChangeSelector selector,
      GraphScope readableGraphs,
      GraphFilter graphFilter,
      @Nullable String user) {
    return new ArchivedHistory.Query(
        window.intersect(new Window(0, retainedStart.getTimestamp())),
        selector.subjectId() == PatternSet.WILDCARD ? null : new long[] {selector.subjectId()},
        selector.predicateId(),
        selector.graphIds(),
        readableGraphs.includesAll() ? null : graphFilter::includesGraph,
        user);
  }

  @Override
  public void close() {
    latest.close();
    retainedStart.close();
  }
}

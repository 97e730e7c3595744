package org.nunatak.admin;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;

/** Finds the newest commits that have a selected change, for one request. Blocks. */
final class CommitSearch {
  /** The commits that are counted at a time if some may be of other users. */
  private static final int CANDIDATE_LIMIT = 1 << 14;

  /** Each window of retained positions is this many times as long as the one after it. */
  private static final int WINDOW_GROWTH = 8;

  private final AdminReads reads;
  private final ChangeFeed feed;
  private final ChangeSelector selector;
  private final GraphScope readableGraphs;
  private final GraphFilter graphFilter;
  private final @Nullable String user;
  private final int limit;
  private final Deadline deadline;
  private final List<CommitList.Commit> commits = new ArrayList<>();

  CommitSearch(
      AdminReads reads,
      ChangeFeed feed,
      ChangeSelector selector,
      GraphScope readableGraphs,
      @Nullable String user,
      int limit,
      Deadline deadline) {
    this.reads = reads;
    this.feed = feed;
    this.selector = selector;
    this.readableGraphs = readableGraphs;
    this.user = user;
    this.limit = limit;
    this.deadline = deadline;
    graphFilter =
        GraphFilter.create(readableGraphs, reads.getGateway().getTermResolver(), deadline);
  }

  List<CommitList.Commit> findCommits(HistoryView view) {
    if (selector.listSpans().isEmpty()) {
      return commits;
    }
    searchRetained(view.getRetainedWindow());
    ArchivedHistory archive = view.archive();
    if (archive != null && commits.size() < limit) {
      ArchivedHistory.Query query =
          view.createArchiveQuery(selector, readableGraphs, graphFilter, user);
      archive.visitRounds(
          query,
          /* isNewestFirst= */ true,
          round -> {
            searchRound(round, round.getWindow().intersect(query.window()));
            return commits.size() < limit;
          });
    }
    return commits;
  }

  private void searchRetained(Window wholeWindow) {
    List<Span> spans =
        selector.listSpans().stream()
            .flatMap(span ->
                reads.getRangeSpans(span.keyspace()).stream()
                    .filter(span::overlaps)
                    .map(span::intersect))
            .toList();
    // A subject has few versions, however long the window is.
    long length =
        selector.subjectId() == PatternSet.WILDCARD
            ? (long) WINDOW_GROWTH * limit
            : wholeWindow.through();
    for (long through = wholeWindow.through();
        through > wholeWindow.after() && commits.size() < limit; ) {
      Window window = wholeWindow.intersect(new Window(through - length, through));
      CommitTally tally = createTally(window);
      AdminReads.runInParallel(
          spans,
          reads.getParallelism(),
          span -> {
            CommitTally spanTally = createTally(window);
            feed.scanSpan(
                span,
                selector,
                deadline,
                spanTally::getWindow,
                change -> countChange(change, spanTally));
            synchronized (tally) {
              tally.addTally(spanTally);
            }
          });
      addCommits(
          tally,
          new AttributionReader(reads.getGateway().getCommitHistory(), through, deadline)
              ::findAttribution);
      through = tally.getWindow().after();
      length = Math.min(WINDOW_GROWTH * length, wholeWindow.through());
    }
  }

  private void searchRound(ArchivedHistory.Round round, Window wholeWindow) {
    List<ArchivedHistory.GraphCount> counts = round.listCounts();
    boolean selectsAllGraphs = selector.graphIds() == null && readableGraphs.includesAll();
    boolean needsScan =
        selector.subjectId() != PatternSet.WILDCARD
            || selector.predicateId() != PatternSet.WILDCARD
            || (!selectsAllGraphs
                && counts.stream()
                    .anyMatch(count ->
                        count.graphId() == ArchivedHistory.GraphCount.OTHER_GRAPHS
                            && wholeWindow.containsPosition(count.position())));
    for (Window window = wholeWindow; !window.isEmpty() && commits.size() < limit; ) {
      CommitTally tally = createTally(window);
      if (needsScan) {
        round.scanChanges(
            selector.getSubjectInterval(),
            tally::getWindow,
            /* isNet= */ true,
            change -> countChange(change, tally));
      } else {
        for (ArchivedHistory.GraphCount count : counts) {
          if (window.containsPosition(count.position())
              && selector.includesGraph(count.graphId())
              && graphFilter.includesGraph(count.graphId())) {
            tally.addCounts(count.position(), count.addedCount(), count.retractedCount());
          }
        }
      }
      addCommits(tally, round::findAttribution);
      window = new Window(window.after(), tally.getWindow().after());
    }
  }

  private CommitTally createTally(Window window) {
    return new CommitTally(window, user == null ? limit - commits.size() : CANDIDATE_LIMIT);
  }

  private void countChange(Change change, CommitTally tally) {
    if (selector.includesQuad(change.quad()) && graphFilter.includesGraph(change.quad().fourth())) {
      tally.addChange(change);
    }
  }

  /** {@code attributions} gets ascending positions. */
  private void addCommits(CommitTally tally, LongFunction<@Nullable Attribution> attributions) {
    List<CommitList.Commit> matches = new ArrayList<>();
    tally
        .getCounts()
        .forEach((position, counts) -> {
          Attribution attribution = attributions.apply(position);
          if (HistoryService.hasUser(attribution, user)) {
            matches.add(
                new CommitList.Commit(
                    reads.toTimestamp(position),
                    attribution == null ? null : attribution.formatTime(),
                    attribution == null ? null : attribution.user(),
                    attribution == null ? null : Strings.emptyToNull(attribution.message()),
                    counts.addedCount,
                    counts.retractedCount));
          }
        });
    commits.addAll(matches.reversed().subList(0, Math.min(matches.size(), limit - commits.size())));
  }
}

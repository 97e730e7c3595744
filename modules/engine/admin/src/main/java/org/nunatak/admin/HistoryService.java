package org.nunatak.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Lists commits and their changes, from the replicas and, before the retained snapshots, from the
 * archive (journal/archived-history.md). Methods block and are thread-safe.
 */
public final class HistoryService {
  /** The watermark, and the archive's end, may advance before this node learns of it. */
  private static final int ATTEMPT_LIMIT = 10;

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final AdminReads reads;
  private final ChangeFeed feed;
  private final OutputOrder outputOrder;
  private volatile Function<Deadline, Optional<ArchivedHistory>> archiveSource =
      _ -> Optional.empty();

  HistoryService(AdminReads reads, ChangeFeed feed, OutputOrder outputOrder) {
    this.reads = reads;
    this.feed = feed;
    this.outputOrder = outputOrder;
  }

  /** Sets what finds the running archive. It must not access the storage. */
  public void setArchiveSource(Function<Deadline, Optional<ArchivedHistory>> source) {
    archiveSource = source;
  }

  /**
   * Applies {@code reader} to the commits in ({@code after}, {@code through}], by default from the
   * start of the history to the current snapshot.
   *
   * @param isRepeatable says whether {@code reader} may start again, after it has found a snapshot
   *     collected
   * @throws StoreException {@code SNAPSHOT_COLLECTED} if {@code after} is before that start
   */
  public <T> T readHistory(
      OptionalLong after,
      OptionalLong through,
      Deadline deadline,
      BooleanSupplier isRepeatable,
      Function<HistoryView, T> reader) {
    for (int attempt = 1; ; attempt++) {
      ArchivedHistory archive = archiveSource.apply(deadline).orElse(null);
      ClusterState state = reads.getGateway().getClusterState();
      long archiveStart = archive == null ? Long.MAX_VALUE : archive.getWindow().after();
      long oldest = Math.min(archiveStart, state.getWatermark());
      long start = after.orElse(Math.min(oldest, through.orElse(oldest)));
      boolean usesArchive =
          archive != null
              && start >= archiveStart
              && start < archive.getWindow().through()
              && (start < state.getWatermark() || attempt > 1);
      try {
        // A name keeps its snapshot, but not the commits after it.
        if (start < archiveStart) {
          state.checkReadable(start);
        }
        try (HistoryView view = pinView(start, through, usesArchive ? archive : null, deadline)) {
          return reader.apply(view);
        }
      } catch (StoreException failure) {
        if (failure.getCode() != StoreException.Code.SNAPSHOT_COLLECTED) {
          throw failure;
        }
        if (start < oldest || (after.isPresent() && start < archiveStart)) {
          throw explainStart(failure, archive);
        }
        if (attempt == ATTEMPT_LIMIT || !isRepeatable.getAsBoolean()) {
          throw new StoreException(
              StoreException.Code.UNAVAILABLE,
              "this node is behind the cluster: " + failure.getMessage());
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  private HistoryView pinView(
      long after, OptionalLong through, @Nullable ArchivedHistory archive, Deadline deadline) {
    long split = archive == null ? after : archive.getWindow().through();
    Snapshot retainedStart = reads.openSnapshot(OptionalLong.of(split), deadline);
    try {
      Snapshot latest =
          reads.openSnapshot(
              through.stream().map(position -> Math.max(position, split)).findAny(), deadline);
      return new HistoryView(
          new Window(after, through.orElse(latest.getTimestamp())), archive, retainedStart, latest);
    } catch (RuntimeException failure) {
      retainedStart.close();
      throw failure;
    }
  }

  /**
   * Returns the position that a time names, which the log has refused with {@code
   * collectedFailure}.
   */
  public long findArchivedSnapshot(
      long epochMillis, StoreException collectedFailure, Deadline deadline) {
    ArchivedHistory archive = archiveSource.apply(deadline).orElse(null);
    if (archive == null || epochMillis < archive.getStartMillis()) {
      throw explainStart(collectedFailure, archive);
    }
    return archive.findSnapshot(epochMillis);
  }

  private StoreException explainStart(StoreException failure, @Nullable ArchivedHistory archive) {
    return new StoreException(
        failure.getCode(),
        failure.getMessage()
            + (archive == null
                ? ". To list and undo commits for longer than retention, run 'nunatak archive LOCATION'"
                : ". The archive has the commits after timestamp %d, from %s on"
                    .formatted(
                        reads.toTimestamp(archive.getWindow().after()),
                        new Attribution(archive.getStartMillis(), Attribution.NO_USER)
                            .formatTime())));
  }

  /** Returns the newest {@code limit} commits with a net change that passes {@code filter}. */
  public CommitList listCommits(
      HistoryView view,
      ChangeFilter filter,
      GraphScope readableGraphs,
      int limit,
      Deadline deadline) {
    ChangeSelector selector = resolveFilter(view, filter, deadline);
    return new CommitList(
        new CommitSearch(reads, feed, selector, readableGraphs, filter.user(), limit, deadline)
            .findCommits(view),
        reads.toTimestamp(view.window().after()),
        view.archive() != null);
  }

  /**
   * Writes the changes that pass {@code filter} as RDF Patch.
   *
   * @param memoryReserver is asked for the bytes by which the buffer of changes would grow beyond
   *     its first 1.3 MB; a smaller buffer needs more scans
   */
  public void writeChanges(
      HistoryView view,
      ChangeFilter filter,
      GraphScope readableGraphs,
      Deadline deadline,
      OutputStream output,
      LongPredicate memoryReserver) {
    Gateway gateway = reads.getGateway();
    PatchWriter writer = new PatchWriter(gateway, output, deadline);
    GraphFilter graphFilter =
        GraphFilter.create(readableGraphs, gateway.getTermResolver(), deadline);
    ChangeSelector selector = resolveFilter(view, filter, deadline);
    ChangeFeed.Sorter sorter = feed.createSorter(memoryReserver);
    BiConsumer<Consumer<Consumer<Change>>, LongFunction<@Nullable Attribution>> writeScan =
        (scan, attributions) ->
            outputOrder.orderChanges(
                readableGraphs,
                view.latest(),
                deadline,
                consumer ->
                    scan.accept(change -> {
                      if (graphFilter.includesGraph(change.quad().fourth())) {
                        consumer.accept(change);
                      }
                    }),
                change -> {
                  Attribution attribution = attributions.apply(change.timestamp());
                  if (hasUser(attribution, filter.user())) {
                    writer.addChange(change, attribution);
                  }
                });
    ArchivedHistory archive = view.archive();
    if (archive != null && !selector.listSpans().isEmpty()) {
      ArchivedHistory.Query query =
          view.createArchiveQuery(selector, readableGraphs, graphFilter, filter.user());
      archive.visitRounds(
          query,
          /* isNewestFirst= */ false,
          round -> {
            view.retainedStart().renewPin();
            view.latest().renewPin();
            writeScan.accept(
                consumer -> readRound(round, query.window(), selector, sorter, consumer),
                round::findAttribution);
            return true;
          });
    }
    Window window = view.getRetainedWindow();
    writeScan.accept(
        consumer -> feed.readChanges(window, selector, deadline, sorter, consumer),
        new AttributionReader(gateway.getCommitHistory(), window.through(), deadline)
            ::findAttribution);
    writer.finish();
  }

  private static void readRound(
      ArchivedHistory.Round round,
      Window window,
      ChangeSelector selector,
      ChangeFeed.Sorter sorter,
      Consumer<Change> consumer) {
    sorter.sortChanges(
        round.getWindow().intersect(window),
        (windows, target) ->
            round.scanChanges(
                selector.getSubjectInterval(),
                windows,
                selector.isNet(),
                change -> {
                  if (selector.includesQuad(change.quad())) {
                    target.accept(change);
                  }
                }),
        consumer);
  }

  /** A null {@code user} matches every commit. */
  static boolean hasUser(@Nullable Attribution attribution, @Nullable String user) {
    return user == null || (attribution != null && attribution.user().equals(user));
  }

  private ChangeSelector resolveFilter(HistoryView view, ChangeFilter filter, Deadline deadline) {
    return ChangeSelector.resolveFilter(
        filter,
        new RequestDictionary(reads.getGateway().getTermResolver(), deadline),
        view.latest().getTimestamp());
  }
}

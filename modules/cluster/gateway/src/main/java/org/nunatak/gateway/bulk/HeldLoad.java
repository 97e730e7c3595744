package org.nunatak.gateway.bulk;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.snapshot.PreviewSnapshot;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LoadHold;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.StoreException;

/**
 * One attempt of an owner to read, check or publish a held load. See journal/held-loads.md. Does
 * not block.
 */
public final class HeldLoad {
  /** Tests the state that a load would leave. */
  @FunctionalInterface
  public interface Verifier {
    /** {@code position} is committed, and the load's correction is the one there. */
    CompletableFuture<Void> verifyLoad(LogRecord.Publish load, long position);
  }

  /** Some net changes of the load, and the keys that remain to be read. */
  public record ChangePage(long[] adds, long[] retractions, List<Span> remainingSpans) {}

  private final GatewayContext context;
  private final BulkCommitService service;
  private final LoadRequests requests;
  private final long loadId;
  private final LoadHold hold;

  HeldLoad(
      GatewayContext context,
      BulkCommitService service,
      LoadRequests requests,
      long loadId,
      LoadHold hold) {
    this.context = context;
    this.service = service;
    this.requests = requests;
    this.loadId = loadId;
    this.hold = hold;
  }

  public long getLoadId() {
    return loadId;
  }

  public LoadHold getHold() {
    return hold;
  }

  /** Returns {@code snapshot} as if the load were published. Closing the result closes it. */
  public Snapshot openPreview(Snapshot snapshot) {
    try {
      return new PreviewSnapshot(
          snapshot, loadId, context.replica().openPreview(snapshot.getLocalRead(), loadId));
    } catch (RuntimeException failure) {
      snapshot.close();
      throw failure;
    }
  }

  /** Counts what the load's rows change at {@code snapshot}, which must be pinned. */
  public CompletableFuture<ChangeCounts> countChanges(long snapshot) {
    return requests
        .getSealedChanges()
        .countLoad(createUnplacedRecord(), SealedChanges.Mode.COUNT_CHANGES, snapshot);
  }

  /** Returns the IDs of the graphs in which the load has rows, or that it replaces. */
  public CompletableFuture<long[]> listGraphs(long snapshot) {
    return requests
        .getSealedChanges()
        .countLoad(createUnplacedRecord(), SealedChanges.Mode.COUNT_ROWS, snapshot)
        .thenApply(counts ->
            Stream.concat(
                    counts.graphs().stream().map(ChangeCounts.GraphCounts::graphId),
                    hold.replacedGraphIds().stream())
                .mapToLong(Long::longValue)
                .distinct()
                .toArray());
  }

  /** Returns the argument of the first {@link #readChanges}. */
  public List<Span> listChangeSpans() {
    return SealedChanges.listSubjectSpans(createUnplacedRecord());
  }

  /**
   * Reads the first changes of {@code spans} that {@link #countChanges} counts, from each of their
   * nodes.
   */
  public CompletableFuture<List<ChangePage>> readChanges(List<Span> spans, long snapshot) {
    return requests
        .getSealedChanges()
        .readPages(
            new SealedChanges.Request(SealedChanges.Mode.LIST_CHANGES, loadId), spans, snapshot)
        .thenApply(pages ->
            Lists.transform(
                pages,
                page -> new ChangePage(page.adds(), page.retractions(), page.remainingSpans())));
  }

  /**
   * Makes the checks of a publication at {@code snapshot}, which must be pinned, and returns the
   * record that has passed them. The load stays held in any case.
   *
   * @param mayRebase whether a replacement may invert the edits of its graphs, instead of failing
   *     with {@code CONFLICT}
   */
  public CompletableFuture<LogRecord.Publish> checkLoad(
      long snapshot, boolean mayRebase, Verifier verifier) {
    // Any other load has passed this check before it was held.
    CompletableFuture<Void> limitCheck =
        hold.policy().isDryRun() && hold.baseSnapshot() != 0
            ? requests
                .getGuard()
                .checkLoad(
                    createUnplacedRecord(), hold.baseSnapshot(), hold.policy().retractionLimit())
            : CompletableFuture.completedFuture(null);
    return limitCheck
        .thenCompose(_ -> locateSeals())
        .thenCompose(record -> rebaseIfColliding(record, snapshot, mayRebase && hold.isRebasable()))
        .thenCompose(record -> verifier.verifyLoad(record, snapshot).thenApply(_ -> record));
  }

  private CompletableFuture<LogRecord.Publish> rebaseIfColliding(
      LogRecord.Publish record, long snapshot, boolean mayRebase) {
    BulkCommits.RetractionCheck check = createCheck();
    if (check == null) {
      return CompletableFuture.completedFuture(record);
    }
    // Only the leader knows of later replacements that have kept a statement. It finds them on
    // submission.
    return requests
        .findLoadCollisions(record, check.baseSnapshot(), snapshot, List.of())
        .thenCompose(collisions -> {
          if (collisions.isEmpty()) {
            return CompletableFuture.completedFuture(record);
          }
          if (!mayRebase) {
            throw createConflict(
                hold.isRebasable()
                    ? "to overwrite those edits, publish it with --rebase"
                    : "abort it, and load again");
          }
          return requests
              .createRebaser(record, check)
              .rebaseLoad(snapshot)
              .thenCompose(result -> {
                LogRecord.Publish rebased =
                    result.orElseThrow(() ->
                        createConflict(
                            "the edits are too many for a rebase, so abort it and load again"));
                return requests
                    .getGuard()
                    .checkLoad(rebased, snapshot, hold.policy().retractionLimit())
                    .thenApply(_ -> rebased);
              });
        });
  }

  private StoreException createConflict(String advice) {
    return new StoreException(
        StoreException.Code.CONFLICT,
        "other commits have changed statements that load %d replaces; %s"
            .formatted(loadId, advice));
  }

  /** Returns what to pass to the result of {@link #startPublication}. */
  public BulkCommits.Publication createPublication(boolean mayRebase) {
    return new BulkCommits.Publication(
            List.of(), PatternSet.createUniversalPattern(), createCheck(), null, null, hold.user())
        .withRebase(mayRebase && hold.isRebasable())
        .withMessage(hold.message());
  }

  /**
   * Returns the commit that publishes a load after {@link #checkLoad} has returned {@code
   * checkedRecord}. Any failure from then on aborts the load.
   */
  public BulkCommit startPublication(LogRecord.Publish checkedRecord, Verifier verifier) {
    if (hold.policy().isDryRun()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "load %d is a dry run, which cannot be published".formatted(loadId));
    }
    // Every rebase leaves exactly the input in the replaced graphs, so one verification covers all.
    AtomicBoolean hasVerifiedRebase = new AtomicBoolean(checkedRecord.correction() != null);
    Verifier rebaseVerifier =
        (rebased, position) ->
            hasVerifiedRebase.get()
                ? CompletableFuture.completedFuture(null)
                : verifier.verifyLoad(rebased, position).thenRun(() -> hasVerifiedRebase.set(true));
    return service.resumeHeldLoad(
        loadId,
        publication ->
            locateSeals()
                .thenCompose(record ->
                    requests.commitSealedLoad(record, publication, hold.policy(), rebaseVerifier)));
  }

  /**
   * Aborts the load. Returns its timestamp if it was published first, and otherwise fails with
   * {@code cause}.
   */
  public CompletableFuture<Long> abortLoad(StoreException cause) {
    return service
        .resumeHeldLoad(loadId, _ -> CompletableFuture.failedFuture(cause))
        .abortLoad(cause);
  }

  private BulkCommits.@Nullable RetractionCheck createCheck() {
    return hold.baseSnapshot() == 0
        ? null
        : new BulkCommits.RetractionCheck(
            hold.baseSnapshot(),
            Longs.toArray(hold.retractionScope()),
            /* isReplacement= */ true,
            Longs.toArray(hold.replacedGraphIds()));
  }

  /** Returns a record for reads, which find the replicas themselves. */
  private LogRecord.Publish createUnplacedRecord() {
    return LoadRequests.createRecord(
        loadId,
        null,
        hold.spans().stream().map(span -> new LogRecord.StagedSpan(span, List.of())).toList());
  }

  /**
   * Asks the replicas, since ranges may have been split or repaired, and seals lost, during the
   * hold.
   */
  private CompletableFuture<LogRecord.Publish> locateSeals() {
    RangeMap rangeMap = context.getState().getRangeMap();
    List<Long> nodeIds =
        hold.spans().stream()
            .flatMap(span -> rangeMap.findRanges(span).stream())
            .flatMap(range -> range.getReplicas().stream())
            .distinct()
            .toList();
    return Futures.collect(
            nodeIds.stream()
                .map(nodeId -> requests.getStaging().listSealedSpans(nodeId, loadId))
                .toList())
        .thenApplyAsync(
            sealedSpans -> {
              List<LogRecord.StagedSpan> stagedSpans = new ArrayList<>();
              for (Span heldSpan : hold.spans()) {
                for (Range range : rangeMap.findRanges(heldSpan)) {
                  Span span = range.span().intersect(heldSpan);
                  List<Long> sealedNodeIds =
                      range.getReplicas().stream()
                          .filter(nodeId -> sealedSpans.get(nodeIds.indexOf(nodeId)).contains(span))
                          .toList();
                  if (!range.hasMajority(sealedNodeIds::contains)) {
                    throw context.getState().isLoadOpen(loadId)
                        ? new StoreException(
                            StoreException.Code.UNAVAILABLE,
                            "no majority of the replicas of a %s range answers and still has load %d; start the nodes that are down, or else load again"
                                .formatted(span.keyspace(), loadId))
                        : LoadHold.createMissingHoldException(loadId);
                  }
                  stagedSpans.add(new LogRecord.StagedSpan(span, sealedNodeIds));
                }
              }
              return LoadRequests.createRecord(loadId, null, stagedSpans);
            },
            context.environment().getBackgroundExecutor());
  }
}

package org.nunatak.replica;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TransactionId;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.staging.SealCoverage;

/** Receives the segments and terms that loaders stage on this node. */
final class StagingServer {
  /** A seal can take minutes; the caller polls so that it notices a failure of this node. */
  private static final Duration SEAL_POLL_INTERVAL = Duration.ofSeconds(1);

  private static final int DISCARDED_ID_LIMIT = 4096;

  private final ReplicaContext context;
  private final DiskAccount diskAccount;
  private final long stagedTermByteLimit;

  /** A discard can overtake its batch, which would then count toward the limit until it expires. */
  private final LinkedHashSet<TransactionId> discardedIds = new LinkedHashSet<>();

  StagingServer(ReplicaContext context, DiskAccount diskAccount, long stagedTermByteLimit) {
    this.diskAccount = diskAccount;
    this.context = context;
    this.stagedTermByteLimit = stagedTermByteLimit;
  }

  void registerHandlers() {
    Transport transport = context.transport();
    transport.register(ReplicaMethods.STAGE_SEGMENT, Runnable::run, this::stageSegment);
    transport.register(
        ReplicaMethods.LIST_SEGMENTS,
        Runnable::run,
        loadId ->
            CompletableFuture.completedFuture(context.storage().store.listStagedSegments(loadId)));
    transport.register(
        ReplicaMethods.READ_SEGMENT,
        Runnable::run,
        name -> context.storage().store.readStagedSegment(name.loadId(), name.segmentId()));
    transport.register(
        ReplicaMethods.DISCARD_RUN,
        context.environment().getIoExecutor(),
        run -> {
          context.storage().store.discardStagedRun(run.loadId(), run.runId());
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
    transport.register(ReplicaMethods.SEAL_LOAD, Runnable::run, this::sealLoad);
    transport.register(
        ReplicaMethods.LIST_SEALED_SPANS,
        Runnable::run,
        loadId ->
            CompletableFuture.completedFuture(
                new ReplicaMethods.SealedSpans(
                    toSpans(context.storage().store.listSeals().get(loadId)).getSpans())));
    transport.register(
        ReplicaMethods.STAGE_TERMS,
        context.environment().getBulkReadExecutor(),
        this::prepareTerms);
    transport.register(
        ReplicaMethods.DISCARD_TERMS,
        context.loop(),
        id -> {
          context.storage().applier.getStagedBatches().discardBatch(id, context.storage().wal);
          discardedIds.add(id);
          if (discardedIds.size() > DISCARDED_ID_LIMIT) {
            discardedIds.removeFirst();
          }
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  static SpanSet toSpans(@Nullable SealCoverage coverage) {
    return coverage == null
        ? SpanSet.EMPTY
        : SpanSet.of(
            Lists.transform(
                coverage.intervals(),
                keys -> new Span(Keyspace.of(keys.order()), keys.interval())));
  }

  private CompletableFuture<Empty> stageSegment(ReplicaMethods.Segment segment) {
    AppliedState state = context.getState();
    if (segment.loadId() <= state.position() && !state.cluster().isLoadOpen(segment.loadId())) {
      throw new StoreException(
          StoreException.Code.CANCELLED, "load %d is not open".formatted(segment.loadId()));
    }
    return context
        .storage()
        .store
        .stageSegment(
            segment.loadId(), segment.segmentId(), segment.runId(), segment.order(), segment.data())
        .thenApply(_ -> Empty.INSTANCE);
  }

  private CompletableFuture<Boolean> sealLoad(ReplicaMethods.Seal seal) {
    CompletableFuture<Void> sealed =
        context
            .storage()
            .store
            .sealLoad(seal.loadId(), seal.segmentIds(), seal.coverage(), seal.replacement());
    return Futures.waitAtMost(context.loop(), sealed, SEAL_POLL_INTERVAL)
        .thenCompose(_ ->
            sealed.isDone()
                ? sealed.thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
  }

  /**
   * Searches the lexicon's segments now, so that commits do not wait for that on the apply loop.
   */
  private CompletableFuture<Empty> prepareTerms(ReplicaMethods.TermStaging staging) {
    ReplicaMethods.StagedTerms staged = staging.decodeTerms();
    SearchStarts starts =
        context.storage().lexicon.findSearchStarts(staged.terms(), staging.knownStarts());
    // The write-ahead log and the next checkpoint each store the terms.
    long diskBytes = 2L * staged.terms().getByteCount();
    if (!diskAccount.tryReserveBytes(diskBytes, DiskAccount.Floor.GROWTH)) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the staged terms need %d bytes of free disk space, beside the %d that must stay free"
              .formatted(diskBytes, DiskAccount.Floor.GROWTH.getByteCount()));
    }
    return CompletableFuture.completedFuture(starts)
        .thenComposeAsync(_ -> stageTerms(staged, starts), context.loop())
        .whenComplete((_, _) -> diskAccount.releaseBytes(diskBytes));
  }

  private CompletableFuture<Empty> stageTerms(
      ReplicaMethods.StagedTerms staged, SearchStarts starts) {
    if (discardedIds.remove(staged.id())) {
      throw new StoreException(
          StoreException.Code.CANCELLED, "the batch %s was discarded".formatted(staged.id()));
    }
    long stagedBytes = context.storage().applier.getStagedBatches().getByteCount();
    // A long term must fit, unless it is the only batch.
    long requiredBytes =
        stagedBytes > 0 && staged.terms().hasLongTerm() ? staged.terms().getByteCount() : 0;
    if (stagedBytes + requiredBytes > stagedTermByteLimit) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the staged terms exceed the limit of %d bytes".formatted(stagedTermByteLimit));
    }
    return context.writer().stageTerms(staged, starts).thenApply(_ -> Empty.INSTANCE);
  }
}

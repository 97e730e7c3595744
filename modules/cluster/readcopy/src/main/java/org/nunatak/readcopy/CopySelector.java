package org.nunatak.readcopy;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.term.TermIds;

/**
 * Turns this node's lookups into plans, and measures the data for that. Confined to the copy loop.
 */
final class CopySelector {
  private static final Duration HALF_LIFE = Duration.ofMinutes(5);

  /** Copying starts at this many recent lookups: a burst of queries, or one lookup per second. */
  private static final double START_LOOKUP_COUNT = 500;

  /** Copies are discarded below this count, about an hour after the last query. */
  private static final double STOP_LOOKUP_COUNT = 1;

  private static final Duration MEASUREMENT_INTERVAL = Duration.ofSeconds(30);
  private static final Duration PLAN_INTERVAL = Duration.ofSeconds(2);
  private static final int MIN_CHUNKS_PER_BUDGET = 256;
  private static final int MAX_CHUNKS_PER_RANGE = 256;

  private final CopyContext context;
  private final CopySources sources;
  private final long rangeByteLimit;
  private DemandTable demand = new DemandTable();
  private long[] bytesByShard = new long[0];
  private CopyPlan plan = CopyPlan.EMPTY;
  private double lookupCount;
  private boolean isActive;
  private boolean isMeasuring;
  private boolean isPlanning;
  private long nextPlanNanos;
  private long nextMeasurementNanos;
  private long lastUpdateNanos;

  CopySelector(CopyContext context, CopySources sources, long rangeByteLimit) {
    this.context = context;
    this.sources = sources;
    this.rangeByteLimit = rangeByteLimit;
    lastUpdateNanos = context.loop().getNanoTime();
    nextMeasurementNanos = lastUpdateNanos;
    nextPlanNanos = lastUpdateNanos;
  }

  /** Takes the new lookups of {@code sampler}, and returns whether copies are worthwhile. */
  boolean updateDemand(LookupSampler sampler) {
    long nowNanos = context.loop().getNanoTime();
    double factor = Math.pow(0.5, (double) (nowNanos - lastUpdateNanos) / HALF_LIFE.toNanos());
    demand.decayLookups(factor);
    lookupCount *= factor;
    lastUpdateNanos = nowNanos;
    sampler.drainSamples((lookup, count) -> {
      demand.addLookups(Keyspace.of(lookup.order()), lookup.key(), count);
      lookupCount += count;
    });
    boolean wasActive = isActive;
    isActive =
        lookupCount >= (wasActive ? STOP_LOOKUP_COUNT : START_LOOKUP_COUNT)
            && !context.replica().getServedSpans().isComplete();
    if (wasActive && !isActive) {
      demand = new DemandTable();
      plan = CopyPlan.EMPTY;
    }
    return isActive;
  }

  /** Returns the newest plan, and starts to compute one within {@code budgetBytes}. */
  CopyPlan updatePlan(Cell cell, long budgetBytes) {
    List<DemandTable.Chunk> chunks = demand.listChunks();
    boolean isMeasured =
        bytesByShard.length > 0
            && chunks.stream().noneMatch(chunk -> chunk.byteCount() == DemandTable.UNMEASURED);
    if (!isMeasuring && (!isMeasured || context.loop().getNanoTime() - nextMeasurementNanos >= 0)) {
      measureChunks(chunks, budgetBytes);
    }
    if (isMeasured && !isPlanning && context.loop().getNanoTime() - nextPlanNanos >= 0) {
      startPlanning(chunks, cell, budgetBytes);
    }
    return plan;
  }

  /** Measures the data again, because the plan has turned out too large. */
  void expireSizes() {
    nextMeasurementNanos = context.loop().getNanoTime();
  }

  /** Queries wait for the copy loop, so the plan is computed elsewhere. */
  private void startPlanning(List<DemandTable.Chunk> chunks, Cell cell, long budgetBytes) {
    isPlanning = true;
    RangeMap rangeMap = context.getState().getRangeMap();
    List<CopyPlanner.LexiconGroup> groups = listLexiconGroups(rangeMap);
    CopyPlan previous = plan;
    Futures.onCompletion(
        CompletableFuture.supplyAsync(
            () ->
                new CopyPlanner(chunks, groups, rangeMap, cell, previous, budgetBytes)
                    .createPlan(context.environment().getRandom()),
            context.environment().getBackgroundExecutor()),
        context.loop(),
        created -> {
          isPlanning = false;
          plan = isActive ? created : CopyPlan.EMPTY;
          nextPlanNanos = context.loop().getNanoTime() + PLAN_INTERVAL.toNanos();
        },
        _ -> isPlanning = false);
  }

  private List<CopyPlanner.LexiconGroup> listLexiconGroups(RangeMap rangeMap) {
    Map<List<Long>, List<Span>> spansByVoters = new LinkedHashMap<>();
    rangeMap
        .getRanges(Keyspace.LEXICON)
        .forEach(range ->
            spansByVoters
                .computeIfAbsent(range.voters(), _ -> new ArrayList<>())
                .add(range.span()));
    return spansByVoters.values().stream()
        .map(spans ->
            new CopyPlanner.LexiconGroup(
                spans,
                spans.stream()
                    .flatMapToInt(Span::getShards)
                    .mapToLong(shard -> bytesByShard[shard])
                    .sum()))
        .toList();
  }

  private void measureChunks(List<DemandTable.Chunk> chunks, long budgetBytes) {
    isMeasuring = true;
    List<Span> spans = new ArrayList<>(Lists.transform(chunks, DemandTable.Chunk::span));
    spans.add(Span.ofAll(Keyspace.LEXICON));
    long pieceBytes =
        Math.max(
            Math.min(context.chunkBytes(), budgetBytes / MIN_CHUNKS_PER_BUDGET),
            rangeByteLimit / MAX_CHUNKS_PER_RANGE + 1);
    DemandTable measured = demand;
    Futures.onCompletion(
        sources.sizes.read(
            RangeReader.ANY_SNAPSHOT, spans, _ -> pieceBytes, CopyContext.CALL_TIMEOUT),
        context.loop(),
        replies -> {
          isMeasuring = false;
          nextMeasurementNanos = context.loop().getNanoTime() + MEASUREMENT_INTERVAL.toNanos();
          setSizes(
              measured,
              replies.stream().flatMap(reply -> reply.response().pieces().stream()).toList());
        },
        _ -> isMeasuring = false);
  }

  private void setSizes(DemandTable measured, List<CopySources.SpanSize> pieces) {
    measured.setSizes(pieces.stream().filter(piece -> !piece.span().isLexicon()).toList());
    bytesByShard = new long[TermIds.SHARD_COUNT];
    for (CopySources.SpanSize piece : pieces) {
      Span span = piece.span();
      if (span.isLexicon() && span.getFirstShard() < span.getEndShard()) {
        Arrays.fill(
            bytesByShard,
            span.getFirstShard(),
            span.getEndShard(),
            piece.byteCount() / (span.getEndShard() - span.getFirstShard()));
      }
    }
  }
}

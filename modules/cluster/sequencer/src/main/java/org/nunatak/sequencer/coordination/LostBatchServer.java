package org.nunatak.sequencer.coordination;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.LostBatchMethods;
import org.nunatak.protocol.LostBatchMethods.LaterTerms;
import org.nunatak.protocol.LostBatchMethods.LoggedBatch;
import org.nunatak.protocol.LostBatchMethods.Query;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermIds;

/**
 * Serves {@link LostBatchMethods}. A batch that no replica has applied has shown its IDs to nobody.
 * It can count as empty if no later record has left room for those IDs, or uses one.
 */
public final class LostBatchServer {
  private static final int READ_BYTE_LIMIT = 1 << 20;

  private final LeaderContext context;

  /** The predictions of this leadership count the terms of each later reference. */
  private final long startPosition;

  public LostBatchServer(LeaderContext context) {
    this.context = context;
    startPosition = context.appender().getLastPosition();
  }

  public CompletableFuture<LaterTerms> readLaterTerms(Query query, Executor ioExecutor) {
    Gap gap = query.gap();
    checkCondition(gap.throughPosition() <= startPosition, "this leader has ordered it");
    // The statements of a load are not in the log.
    checkCondition(context.getState().getLoads().isEmpty(), "a load is open");
    checkCondition(
        context.getState().getRangeMap().findRanges(gap.span()).stream()
            .flatMap(range -> range.getFilledReplicas().stream())
            .allMatch(nodeId -> hasMissedBatch(nodeId, gap)),
        "a replica may have it");
    return CompletableFuture.supplyAsync(() -> scanLog(query), ioExecutor);
  }

  /** A gap from the beginning says nothing about what its node once had. */
  private boolean hasMissedBatch(long nodeId, Gap gap) {
    ProgressReport progress = context.nodes().getProgress(nodeId);
    return progress != null
        && SpanSet.of(
                progress.gaps().stream()
                    .filter(own ->
                        own.afterTimestamp() > 0 && own.afterTimestamp() <= gap.afterTimestamp())
                    .map(Gap::span)
                    .toList())
            .contains(gap.span());
  }

  private LaterTerms scanLog(Query query) {
    SpanSet shards = SpanSet.of(List.of(query.gap().span()));
    long[] termCountByShard = new long[TermIds.SHARD_COUNT];
    System.arraycopy(
        query.termCounts(),
        0,
        termCountByShard,
        query.gap().span().getFirstShard(),
        query.termCounts().length);
    List<LoggedBatch> batches = new ArrayList<>();
    long position = query.gap().afterTimestamp();
    while (position < context.committedLog().getHead().position()) {
      List<LogEntry> entries = context.log().read(position + 1, READ_BYTE_LIMIT);
      checkCondition(!entries.isEmpty(), "the log has released it");
      for (LogEntry entry : entries) {
        position = entry.position();
        LogRecord record = entry.payload().length == 0 ? null : LogRecord.decode(entry.payload());
        checkCondition(
            position > query.gap().throughPosition() || record instanceof LogRecord.InternStaged,
            "the gap has another cause");
        switch (record) {
          case LogRecord.Intern intern -> {
            LogRecord.Intern part =
                intern.select(TermShards.findIndexes(intern.terms(), shards::containsShard));
            countTerms(part, termCountByShard);
            if (part.terms().getCount() > 0) {
              batches.add(new LoggedBatch(position, part.terms()));
            }
          }
          case LogRecord.InternStaged reference ->
              checkCondition(
                  position <= startPosition
                      || reference.spans().stream().noneMatch(query.gap().span()::overlaps),
                  "this leader has ordered a later one");
          case LogRecord.Commit commit ->
              checkIds(Longs.concat(commit.adds(), commit.retractions()), shards, termCountByShard);
          case LogRecord.Publish _ -> checkCondition(false, "a later load may use its IDs");
          case null, default -> {}
        }
      }
    }
    return new LaterTerms(batches, position);
  }

  /** The sender has some of the terms already if it was interrupted in an earlier repair. */
  private static void countTerms(LogRecord.Intern intern, long[] termCountByShard) {
    checkCondition(
        intern.predictedIds().length == intern.terms().getCount(), "later terms lack their IDs");
    for (long id : intern.predictedIds()) {
      int shard = TermIds.getShard(id);
      checkCondition(
          TermIds.getCounter(id) <= termCountByShard[shard], "later IDs count its terms");
      termCountByShard[shard] = Math.max(termCountByShard[shard], TermIds.getCounter(id) + 1);
    }
  }

  private static void checkIds(long[] ids, SpanSet shards, long[] termCountByShard) {
    for (long id : ids) {
      int shard = TermShards.findShard(id);
      if (shard != TermShards.NONE && shards.containsShard(shard)) {
        long mintedId = TermIds.isTemplated(id) ? IriTemplates.getTemplateId(id) : id;
        checkCondition(
            TermIds.getCounter(mintedId) < termCountByShard[shard], "a later commit uses its IDs");
      }
    }
  }

  private static void checkCondition(boolean condition, String reason) {
    if (!condition) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "the batch cannot count as empty: " + reason);
    }
  }
}

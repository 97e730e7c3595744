package org.nunatak.sequencer.coordination;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.LostBatchMethods;
import org.nunatak.protocol.LostBatchMethods.KnownIds;
import org.nunatak.protocol.LostBatchMethods.LaterTerms;
import org.nunatak.protocol.LostBatchMethods.LoggedBatch;
import org.nunatak.protocol.LostBatchMethods.Query;
import org.nunatak.protocol.LostBatchMethods.StatementQuery;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * Serves {@link LostBatchMethods}. A batch that no replica has applied has shown its IDs to nobody.
 * Its terms can be dropped if no statement uses one of those IDs.
 */
public final class LostBatchServer {
  private static final int READ_BYTE_LIMIT = 1 << 20;

  /** The log after a gap. {@code publicationPosition} is that of its last load, or 0. */
  private record LogScan(LaterTerms terms, KnownIds knownIds, long publicationPosition) {}

  private final Transport transport;
  private final LeaderContext context;

  /** The predictions of this leadership count the terms of each later reference. */
  private final long startPosition;

  public LostBatchServer(Transport transport, LeaderContext context) {
    this.transport = transport;
    this.context = context;
    startPosition = context.appender().getLastPosition();
  }

  public CompletableFuture<LaterTerms> readLaterTerms(Query query, Executor ioExecutor) {
    Gap gap = query.gap();
    checkCondition(gap.throughPosition() <= startPosition, "this leader has ordered it");
    // The statements of an open load are neither in the log nor in a view.
    checkCondition(context.committedLog().getHead().state().getLoads().isEmpty(), "a load is open");
    checkCondition(
        context.getState().getRangeMap().findRanges(gap.span()).stream()
            .allMatch(range -> lacksBatch(range, gap)),
        "a replica may have it");
    Supplier<CompletableFuture<LogScan>> startScan =
        () -> CompletableFuture.supplyAsync(() -> scanLog(query), ioExecutor);
    return startScan
        .get()
        .thenComposeAsync(
            scan ->
                scan.publicationPosition() == 0
                    ? CompletableFuture.completedFuture(scan)
                    // The sender discards a result that ends before its applied position.
                    : checkStatements(scan).thenCompose(_ -> startScan.get()),
            context.loop())
        .thenApply(LogScan::terms);
  }

  /** The statements of a published load are not in the log, so one replica of each is asked. */
  private CompletableFuture<Void> checkStatements(LogScan scan) {
    return Futures.collect(
            context.getState().getRangeMap().getRanges(Keyspace.SPO).stream()
                .map(range ->
                    transport.call(
                        findSource(range, scan.publicationPosition()),
                        LostBatchMethods.FIND_LOST_ID,
                        new StatementQuery(
                            range.span(), scan.publicationPosition(), scan.knownIds()),
                        LostBatchMethods.TIMEOUT))
                .toList())
        .thenAccept(
            results -> checkCondition(!results.contains(true), "a later load uses its IDs"));
  }

  private Peer findSource(Range range, long position) {
    return context.getState().getNodes().stream()
        .filter(node ->
            range.isStoredOn(node.getNodeId())
                && context.nodes().isReachable(node.getNodeId())
                && context.nodes().isDurable(node.getNodeId(), range.span(), position))
        .findFirst()
        .orElseThrow(() -> createRefusal("no replica can check the statements of a later load"))
        .peer();
  }

  /** A majority includes a node that had staged the batch. A lost disk cannot bring it back. */
  private boolean lacksBatch(Range range, Gap gap) {
    return range.hasMajority(nodeId -> hasMissedBatch(nodeId, gap))
        && context.getState().getMetadata().listMembersWithDisks().stream()
            .map(NodeInfo::getNodeId)
            .filter(range.getFilledReplicas()::contains)
            .allMatch(nodeId -> hasMissedBatch(nodeId, gap));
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

  private LogScan scanLog(Query query) {
    SpanSet shards = SpanSet.of(List.of(query.gap().span()));
    long[] termCountByShard = new long[TermIds.SHARD_COUNT];
    System.arraycopy(
        query.termCounts(),
        0,
        termCountByShard,
        query.gap().span().getFirstShard(),
        query.termCounts().length);
    List<LoggedBatch> batches = new ArrayList<>();
    KnownIds knownIds = new KnownIds(query, new long[0]);
    long publicationPosition = 0;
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
            if (part.terms().getCount() > 0) {
              batches.add(new LoggedBatch(position, padTerms(part, termCountByShard)));
              knownIds = knownIds.addIds(part.predictedIds());
            }
          }
          case LogRecord.InternStaged reference ->
              checkCondition(
                  position <= startPosition
                      || reference.spans().stream().noneMatch(query.gap().span()::overlaps),
                  "this leader has ordered a later one");
          case LogRecord.Commit commit ->
              checkCondition(
                  LongStream.of(Longs.concat(commit.adds(), commit.retractions()))
                      .noneMatch(knownIds::isLostId),
                  "a later commit uses its IDs");
          case LogRecord.Publish _ -> publicationPosition = position;
          case null, default -> {}
        }
      }
    }
    return new LogScan(new LaterTerms(batches, position), knownIds, publicationPosition);
  }

  /**
   * Returns the terms of {@code intern}, each after padding for the lost terms that its predicted
   * ID counts. The sender has some of both already if it was interrupted in an earlier repair.
   */
  private static TermBatch padTerms(LogRecord.Intern intern, long[] termCountByShard) {
    checkCondition(
        intern.predictedIds().length == intern.terms().getCount(), "later terms lack their IDs");
    TermBatchBuilder terms = new TermBatchBuilder();
    for (int index = 0; index < intern.terms().getCount(); index++) {
      int shard = TermIds.getShard(intern.predictedIds()[index]);
      long counter = TermIds.getCounter(intern.predictedIds()[index]);
      for (long skipped = termCountByShard[shard]; skipped < counter; skipped++) {
        addPaddingTerm(terms, shard, skipped);
      }
      terms.addTerm(intern.terms(), index);
      termCountByShard[shard] = Math.max(termCountByShard[shard], counter + 1);
    }
    return terms.build();
  }

  /**
   * Adds a term of {@code shard} that depends only on its ID, so all replicas get the same. No
   * parser produces such a label or template.
   */
  private static void addPaddingTerm(TermBatchBuilder terms, int shard, long counter) {
    for (long nonce = 0; ; nonce++) {
      if (shard == 0) {
        terms.appendByte(TermBytes.TEMPLATE).appendByte(0);
      } else {
        terms.appendByte(TermBytes.BLANK);
      }
      int index =
          terms.appendDigits(counter, 0).appendByte(' ').appendDigits(nonce, 0).finishTerm();
      if (TermBytes.getShard(terms.getData(), terms.getStart(index), terms.getEnd(index))
          == shard) {
        return;
      }
      terms.truncate(index);
    }
  }

  private static void checkCondition(boolean condition, String reason) {
    if (!condition) {
      throw createRefusal(reason);
    }
  }

  private static StoreException createRefusal(String reason) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE, "the batch cannot be dropped: " + reason);
  }
}

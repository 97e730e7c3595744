package org.nunatak.sequencer.admission;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.FutureSequence;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.Submission.NewTerms;
import org.nunatak.protocol.TermFilter;
import org.nunatak.protocol.TermShards;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.sequencer.leader.LogAppender;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Orders batches of terms. It must see all of them, because it predicts the IDs of later ones. A
 * refused batch leaves no trace, so no repeated lookup can cause another.
 */
public final class TermAdmission {
  /**
   * The leader sends large batches to all voters and relays on the thread and the connections of
   * its heartbeats (journal/load-failures.md).
   */
  private static final long MAX_SENT_BYTES_PER_SECOND = 32 << 20;

  private static final Duration MAX_BULK_DELAY = Duration.ofMillis(500);

  /**
   * The loop admits one staged batch while the executor searches for the others. A commit waits
   * behind at most this many admissions.
   */
  private static final int CONCURRENT_SEARCH_COUNT = 3;

  private final EventLoop loop;
  private final LogAppender appender;
  private final WriteGuard guard;
  private final StagingQuorums stagingQuorums;
  private final TermIdPredictor predictor;
  private final Supplier<@Nullable TermFilter> filterSupplier;
  private final WorkAccount bulkAccount;
  private final FutureSequence bulkInterns = new FutureSequence();
  private final Iterator<FutureSequence> stagedAdmissionQueues =
      Iterators.cycle(Stream.generate(FutureSequence::new).limit(CONCURRENT_SEARCH_COUNT).toList());
  private final Map<TransactionId, CompletableFuture<Submission.Result>> queuedResultsById =
      new HashMap<>();
  private @Nullable StoreException closeFailure;

  TermAdmission(
      EventLoop loop,
      LogAppender appender,
      WriteGuard guard,
      StagingQuorums stagingQuorums,
      BackgroundScheduler scheduler,
      Supplier<@Nullable TermFilter> filterSupplier) {
    this.filterSupplier = filterSupplier;
    this.loop = loop;
    this.appender = appender;
    this.guard = guard;
    this.stagingQuorums = stagingQuorums;
    bulkAccount = scheduler.getAccount(WorkClass.LOGGED_TERMS);
    bulkAccount.setMaxByteRate(MAX_SENT_BYTES_PER_SECOND);
    predictor =
        new TermIdPredictor(
            appender.getLastPosition(), () -> !appender.getState().getDedicatedVoters().isEmpty());
  }

  /** Appends the terms that are certainly new, and returns the position for the next lookup. */
  public CompletableFuture<Long> intern(NewTerms newTerms) {
    if (!predictor.isExpired(newTerms.lookupPosition())) {
      LongSet matches =
          predictor.findMatches(
              TermShards.computeFingerprints(newTerms.terms()), newTerms.lookupPosition());
      int[] indexes = TermShards.findOtherTerms(newTerms.terms(), matches);
      if (indexes.length > 0) {
        appendTerms(newTerms.select(indexes));
      }
    }
    return appender.waitForCommit(appender.getLastPosition());
  }

  /**
   * Orders one large batch at a time, so that a commit waits behind at most one. If too many wait,
   * it orders none of {@code newTerms}, and their sender looks them up and tries to stage them
   * again.
   */
  public CompletableFuture<Long> internBulk(NewTerms newTerms) {
    TermBatch terms = newTerms.terms();
    Duration delay = Duration.ofNanos(bulkAccount.getDelayNanos());
    if (delay.compareTo(MAX_BULK_DELAY) > 0) {
      return CompletableFuture.completedFuture(LeaderMethods.NOT_ORDERED);
    }
    // Four followers, and about the square root of the node count as relays.
    int nodeCount = appender.getState().getNodes().size();
    double receiverCount = Math.min(nodeCount - 1, 4 + Math.sqrt(nodeCount));
    bulkAccount.chargeBytes((long) (receiverCount * terms.getStart(terms.getCount())));
    return Futures.delay(loop, delay)
        .thenCompose(_ ->
            bulkInterns.submit(() ->
                closeFailure == null
                    ? intern(newTerms)
                    : CompletableFuture.failedFuture(closeFailure)));
  }

  /**
   * Calls {@code admit} after {@code executor} has searched the recent terms for {@code staged}.
   * Each batch is admitted in a task of its own, which searches only the batches admitted since.
   * Copies of the batch {@code id} share its turn, so repeated attempts lengthen no queue.
   */
  public CompletableFuture<Submission.Result> admitAfterSearch(
      TransactionId id,
      Submission.StagedOn staged,
      Executor executor,
      Supplier<CompletableFuture<Submission.Result>> admit) {
    CompletableFuture<Submission.Result> result = queuedResultsById.get(id);
    if (result == null) {
      result =
          stagedAdmissionQueues
              .next()
              .submit(() ->
                  searchRecentTerms(staged, executor)
                      .whenComplete((_, _) -> queuedResultsById.remove(id))
                      .thenApply(_ -> admit.get()))
              .thenCompose(admission -> admission);
      queuedResultsById.put(id, result);
    }
    return result;
  }

  /** Completes in a later task of the loop. A batch that will be refused needs no search. */
  private CompletableFuture<Void> searchRecentTerms(Submission.StagedOn staged, Executor executor) {
    if (closeFailure != null || predictor.isExpired(staged.lookupPosition())) {
      return CompletableFuture.runAsync(() -> {}, loop);
    }
    return predictor
        .getRecentTerms()
        .prepareMatches(
            staged.fingerprints(),
            staged.lookupPosition(),
            appender.getLastPosition(),
            executor,
            loop);
  }

  /** Appends a commit's terms and passes their IDs to {@code admitCommit}, or asks for a lookup. */
  CompletableFuture<Submission.Result> admitNewTerms(
      NewTerms newTerms, Function<long[], CompletableFuture<Submission.Result>> admitCommit) {
    if (newTerms.hasUncheckedTerms()) {
      return admitUncheckedTerms(newTerms, admitCommit);
    }
    long[] ids = predictor.findRecentIds(newTerms);
    if (ids == null) {
      return requireLookup();
    }
    int[] indexes =
        IntStream.range(0, ids.length).filter(index -> ids[index] == TermIds.UNBOUND).toArray();
    if (indexes.length > 0) {
      long[] newIds = appendTerms(newTerms.select(indexes));
      for (int element = 0; element < indexes.length; element++) {
        ids[indexes[element]] = newIds[element];
      }
    }
    return admitCommit.apply(ids);
  }

  /** Returns whether {@link NewTerms#UNCHECKED} terms can be admitted now. */
  public boolean filtersTerms() {
    return findUsableFilter() != null;
  }

  private @Nullable TermFilter findUsableFilter() {
    TermFilter filter = filterSupplier.get();
    return filter == null || predictor.isExpired(filter.position()) ? null : filter;
  }

  /**
   * Looks the unchecked terms up in the filter, and those that it may have among the recent ones.
   */
  private CompletableFuture<Submission.Result> admitUncheckedTerms(
      NewTerms newTerms, Function<long[], CompletableFuture<Submission.Result>> admitCommit) {
    TermFilter filter = findUsableFilter();
    TermBatch terms = newTerms.terms();
    long[] termCounts = newTerms.shardTermCounts().clone();
    long[] ids = new long[termCounts.length];
    IntArrayList absentIndexes = new IntArrayList(ids.length);
    IntArrayList unknownIndexes = new IntArrayList(0);
    long position = newTerms.lookupPosition();
    for (int index = 0; index < ids.length; index++) {
      int shard = TermShards.getShard(terms, index);
      if (termCounts[index] != NewTerms.UNCHECKED) {
        absentIndexes.add(index);
      } else if (filter != null && !filter.mayContain(shard, terms, index)) {
        termCounts[index] = filter.termCountByShard()[shard];
        position = Math.min(position, filter.position());
        absentIndexes.add(index);
      } else {
        ids[index] = predictor.getRecentTerms().findId(terms, index);
        if (ids[index] == TermIds.UNBOUND) {
          unknownIndexes.add(index);
        }
      }
    }
    if (!unknownIndexes.isEmpty()) {
      return CompletableFuture.completedFuture(
          new Submission.TermsMayExist(unknownIndexes.toIntArray()));
    }
    return admitNewTerms(
        new NewTerms(terms, termCounts, position).select(absentIndexes.toIntArray()),
        absentIds -> {
          for (int element = 0; element < absentIds.length; element++) {
            ids[absentIndexes.getInt(element)] = absentIds[element];
          }
          return admitCommit.apply(ids);
        });
  }

  /**
   * Appends {@code reference} for those staged terms that are certainly new, or asks for a lookup.
   */
  CompletableFuture<Submission.Result> admitStagedTerms(
      LogRecord.InternStaged reference, Submission.StagedOn staged) {
    if (predictor.isExpired(staged.lookupPosition())) {
      return requireLookup();
    }
    LongSet matches = predictor.findMatches(staged.fingerprints(), staged.lookupPosition());
    if (!matches.isEmpty()) {
      appender.append(new LogRecord.SkipStagedTerms(reference.id(), matches.toLongArray()));
    }
    long position = appender.append(reference);
    stagingQuorums.addReference(staged.spans(), position);
    predictor.addStagedBatch(staged, matches, position);
    return appender
        .waitForCommit(position)
        .thenApply(_ -> new Submission.Committed(position, null));
  }

  /** Frees the recent terms through {@code watermark}. An older lookup may have to be repeated. */
  public void releaseThrough(long watermark) {
    predictor.getRecentTerms().releaseThrough(watermark);
  }

  /** Returns the heap that the window of recent terms holds. */
  public long estimateBytes() {
    return predictor.estimateBytes();
  }

  void close(StoreException failure) {
    closeFailure = failure;
  }

  private CompletableFuture<Submission.Result> requireLookup() {
    return appender
        .waitForCommit(appender.getLastPosition())
        .thenApply(Submission.LookupRequired::new);
  }

  private long[] appendTerms(NewTerms newTerms) {
    guard.checkWritable(new LogRecord.Intern(newTerms.terms()));
    LogRecord.Intern record =
        new LogRecord.Intern(newTerms.terms(), predictor.predictIds(newTerms));
    predictor.addLoggedBatch(record, appender.append(record));
    return record.predictedIds();
  }
}

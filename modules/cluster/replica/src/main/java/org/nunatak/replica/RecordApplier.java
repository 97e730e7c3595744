package org.nunatak.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.storage.StatementStore;
import org.nunatak.storage.file.StoreDamage;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.VersionBatch;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Applies log records to the local statement store and lexicon. It is a deterministic function of
 * the log, except that it opens a gap where it lacks data that a record refers to. Confined to one
 * thread, apart from {@link #getState} and {@link #getVisiblePoint}.
 */
final class RecordApplier {
  /** A larger recording is abandoned, and the copy fetches those terms with its next chunks. */
  private static final int RECORDED_BYTE_LIMIT = SizeLimit.RECORDED_TERMS.getValue();

  private final long nodeId;
  private final boolean isReplicated;
  private final StatementStore store;
  private final Lexicon lexicon;
  private final StagedBatches stagedBatches = new StagedBatches();

  private final SearchStarts predictedStarts = new SearchStarts(new long[TermIds.SHARD_COUNT]);

  /** The versions of consecutive commits, which share one sort and one merge into the store. */
  private final VersionBatch versions = new VersionBatch();

  /** By shard, the number of terms that the checkpoint and the applied records account for. */
  private final long[] internedTermCounts;

  /** The shards in which an applied record has skipped an ID. */
  private final BitSet skippedShards = new BitSet();

  private final List<Long> watermarkPins = new ArrayList<>();
  private volatile AppliedState state;
  private volatile Lineage.Point visiblePoint;
  private Predicate<ReplicaDamage> repairer = _ -> false;
  private Consumer<List<Span>> lossListener = _ -> {};
  private Consumer<LogRecord.Intern> termListener = _ -> {};
  private LogRecord.@Nullable Intern precedingTerms;

  /** The term batches since {@link #startTermRecording}; null if one is missing. */
  private @Nullable List<TermBatch> recordedTerms;

  private final MemoryAccount recordingMemory;

  /** Creates an applier. {@code isReplicated} tells whether peers may have this node's data. */
  RecordApplier(
      long nodeId,
      boolean isReplicated,
      StatementStore store,
      Lexicon lexicon,
      SavedCheckpoint saved,
      NodeMemory memory) {
    recordingMemory = memory.getSystemAccount().openChild("terms recorded during a copy");
    this.isReplicated = isReplicated;
    this.nodeId = nodeId;
    this.store = store;
    this.lexicon = lexicon;
    internedTermCounts =
        Objects.requireNonNullElse(saved.termCounts(), new long[TermIds.SHARD_COUNT]).clone();
    ReplicaCheckpoint checkpoint = saved.replica();
    ClusterState cluster = ClusterState.of(checkpoint.metadata());
    Coverage coverage =
        Coverage.of(cluster.getRangeMap().getStoredSpans(nodeId), checkpoint.gaps());
    state =
        new AppliedState(
            checkpoint.position(), checkpoint.hash(), saved.lineage(), cluster, coverage);
    visiblePoint = state.getPoint();
    checkpoint.stagedTerms().forEach(staged -> stagedBatches.addBatch(staged, SearchStarts.NONE));
    updateWatermark();
  }

  AppliedState getState() {
    return state;
  }

  /**
   * Returns whether {@code shard} has other terms, or another order, than the checkpoint and the
   * applied records give it. Valid until the first copy from a peer.
   */
  boolean hasForeignTerms(int shard) {
    return skippedShards.get(shard) || lexicon.getTermCount(shard) > internedTermCounts[shard];
  }

  /** Returns the end of the delivery that is being applied, or else of the last one. */
  Lineage.Point getVisiblePoint() {
    return visiblePoint;
  }

  /** Omits the staged terms, with which the write-ahead log file {@code walFileNumber} starts. */
  ReplicaCheckpoint createCheckpoint(long walFileNumber) {
    return new ReplicaCheckpoint(
        state.position(),
        state.hash(),
        state.cluster().getMetadata(),
        state.coverage().gaps(),
        List.of(),
        walFileNumber);
  }

  void apply(LogFetch.Advance advance) {
    Lineage lineage =
        switch (advance) {
          case LogFetch.Batch batch -> applyBatch(batch);
          case LogFetch.Reset reset -> {
            applyReset(reset);
            yield Lineage.EMPTY;
          }
          case LogFetch.LineageReset reset -> {
            applyReset(reset.reset());
            yield reset.lineage();
          }
        };
    state =
        new AppliedState(
            advance.position(), advance.hash(), lineage, state.cluster(), state.coverage());
    visiblePoint = state.getPoint();
  }

  /** Returns the lineage at the end of {@code batch}. */
  private Lineage applyBatch(LogFetch.Batch batch) {
    List<LogRecord> records =
        batch.entries().stream().map(entry -> LogRecord.decode(entry.payload())).toList();
    Lineage lineage = state.lineage();
    for (LogRecord record : records) {
      if (record instanceof LogRecord.SetLineage setLineage) {
        lineage = setLineage.predictLineage();
      } else if (record instanceof LogRecord.BeginLeadership(Lineage.Mark mark)) {
        lineage = lineage.appendMark(mark);
      }
    }
    // Readers see each term as soon as it is minted, before the applied position covers it.
    visiblePoint = new Lineage.Point(lineage.getLastLeadershipId(), batch.position(), batch.hash());
    for (int index = 0; index < records.size(); index++) {
      applyRecord(records.get(index), batch.entries().get(index).position());
    }
    flushVersions();
    return lineage;
  }

  /** Sets the action that turns damage into gaps, and returns whether it did. */
  void setRepairer(Predicate<ReplicaDamage> newRepairer) {
    repairer = newRepairer;
  }

  StagedBatches getStagedBatches() {
    return stagedBatches;
  }

  /** Deletes the staged segments of the loads that have ended by {@code position}. */
  void discardEndedLoads(long position) {
    ClusterState cluster = state.cluster();
    store.discardLoads(loadId -> loadId > position || cluster.isLoadOpen(loadId));
  }

  void setTermListener(Consumer<LogRecord.Intern> listener) {
    termListener = listener;
  }

  /** {@code listener} gets the keys for which a publication names a seal that this node lost. */
  void setLossListener(Consumer<List<Span>> listener) {
    lossListener = listener;
  }

  /** Returns the current watermark, and collects no further until {@link #unpinWatermark}. */
  long pinWatermark() {
    watermarkPins.add(state.cluster().getWatermark());
    return watermarkPins.getLast();
  }

  void unpinWatermark(long pin) {
    watermarkPins.remove(Long.valueOf(pin));
    updateWatermark();
  }

  /** Closes the parts of gaps whose keys and timestamps lie in {@code copied}, and returns them. */
  List<Gap> closeStatementGaps(Gap copied) {
    List<Gap> closedParts =
        closeGaps(
            copied.span(),
            gap ->
                gap.afterTimestamp() >= copied.afterTimestamp()
                    && gap.throughPosition() <= copied.throughPosition());
    updateWatermark();
    return closedParts;
  }

  /** Stops serving the stored part of {@code spans} until it has been copied from the beginning. */
  void reopenGaps(SpanSet spans) {
    List<Span> storedSpans = spans.intersect(state.coverage().stored());
    Coverage coverage = state.coverage();
    for (Span span : storedSpans) {
      coverage = coverage.removeGaps(span, _ -> true);
    }
    publish(state.cluster(), coverage.addGaps(storedSpans, 0, state.position()));
  }

  /** Starts to remember the term batches that a copy taken from now on may lack. */
  void startTermRecording() {
    discardRecording();
    recordedTerms = new ArrayList<>();
  }

  private void discardRecording() {
    recordedTerms = null;
    recordingMemory.shrinkTo(0);
  }

  /** Returns the recorded term batches, or null if the recording is incomplete. */
  @Nullable List<TermBatch> stopTermRecording() {
    List<TermBatch> batches = recordedTerms;
    discardRecording();
    return batches;
  }

  /**
   * Serves a lexicon span that lacks at most the terms of {@code laterBatches}, and returns the
   * closed parts of gaps.
   */
  List<Gap> closeLexiconGaps(Span span, List<TermBatch> laterBatches) {
    SpanSet shards = SpanSet.of(List.of(span));
    laterBatches.forEach(terms -> lexicon.intern(TermShards.filter(terms, shards::containsShard)));
    return closeGaps(span, _ -> true);
  }

  private List<Gap> closeGaps(Span span, Predicate<Gap> isCopied) {
    List<Gap> closedParts =
        state.coverage().findGaps(span).stream()
            .filter(isCopied)
            .map(gap -> gap.withSpan(gap.span().intersect(span)))
            .toList();
    publish(state.cluster(), state.coverage().removeGaps(span, isCopied));
    return closedParts;
  }

  /** Skips a part of the log. The data of the spans that remain assigned is kept. */
  private void applyReset(LogFetch.Reset reset) {
    publish(ClusterState.of(reset.metadata()), state.coverage());
    SpanSet assigned = getAssignedSpans();
    discardRecording();
    openGaps(assigned.intersect(state.coverage().stored()), state.position(), reset.position());
    changeStoredSpans(assigned, reset.position());
    updateWatermark();
    discardEndedLoads(reset.position());
  }

  private void applyRecord(LogRecord record, long position) {
    if (!(record instanceof LogRecord.Commit || record instanceof LogRecord.Intern)) {
      flushVersions();
    }
    reportCommitTerms(record);
    boolean isFirstRecord = state.cluster().getNodes().isEmpty();
    ClusterState cluster = state.cluster().apply(record, position);
    if (cluster != state.cluster()) {
      publish(cluster, state.coverage());
    }
    switch (record) {
      case LogRecord.Commit commit -> state.coverage().addVersions(commit, position, versions);
      case LogRecord.Intern intern -> internTerms(intern, findSearchStarts(intern.predictedIds()));
      case LogRecord.SkipStagedTerms skip -> stagedBatches.removeTerms(skip);
      case LogRecord.InternStaged intern -> internStagedTerms(intern, position);
      case LogRecord.Publish publish -> publishLoad(publish, position);
      case LogRecord.AbortLoad _ -> discardEndedLoads(position);
      case LogRecord.ReplaceRanges _ -> changeStoredSpans(getAssignedSpans(), position);
      case LogRecord.SetWatermark _, LogRecord.SetNamedSnapshots _ -> updateWatermark();
      // A new cluster has no data, so its founder has nothing to copy.
      case LogRecord.Checkpoint _ when isFirstRecord ->
          publish(cluster, Coverage.of(getAssignedSpans(), List.of()));
      // A recovery ends all loads. Its later records change the ranges and the names.
      case LogRecord.Checkpoint _ -> discardEndedLoads(position);
      default -> {}
    }
  }

  private void reportCommitTerms(LogRecord record) {
    SpanSet stored = state.coverage().stored();
    if (precedingTerms != null
        && record instanceof LogRecord.Commit commit
        && !stored.containsAll(Keyspace.LEXICON)
        && stored.containsAnyQuad(IndexOrder.SPO, commit.adds())) {
      termListener.accept(precedingTerms);
    }
    precedingTerms =
        record instanceof LogRecord.Intern intern && !intern.terms().hasLongTerm() ? intern : null;
  }

  private void flushVersions() {
    changeStore(() -> store.addVersions(versions));
    versions.clear();
  }

  /** Runs an idempotent change, and repeats it after removing each damaged file that it meets. */
  private void changeStore(Runnable change) {
    while (true) {
      try {
        change.run();
        return;
      } catch (DamagedReplicaException failure) {
        if (!repairer.test(ReplicaDamage.find(store, lexicon))) {
          throw failure;
        }
      }
    }
  }

  /** Minting depends on order, so a shard with a gap must not see the batch. */
  private void internTerms(LogRecord.Intern batch, SearchStarts starts) {
    if (recordedTerms != null) {
      recordedTerms.add(batch.terms());
      recordingMemory.forceReserveBytes(batch.terms().getByteCount());
      if (recordingMemory.getUsedBytes() > RECORDED_BYTE_LIMIT) {
        discardRecording();
      }
    }
    while (true) {
      try {
        internServedTerms(batch, starts);
        return;
      } catch (CorruptDataException failure) {
        // Interning is idempotent, so the shards that remain can see the batch again.
        if (!repairer.test(new ReplicaDamage(StoreDamage.NONE, lexicon.findDamagedShards()))) {
          throw failure;
        }
      }
    }
  }

  private void internServedTerms(LogRecord.Intern batch, SearchStarts starts) {
    SpanSet served = state.coverage().served();
    LogRecord.Intern part =
        served.containsAll(Keyspace.LEXICON)
            ? batch
            : batch.select(TermShards.findIndexes(batch.terms(), served::containsShard));
    long[] ids = lexicon.intern(part.terms(), starts);
    for (long id : ids) {
      int shard = TermIds.getShard(id);
      if (TermIds.getCounter(id) == internedTermCounts[shard]) {
        internedTermCounts[shard]++;
      } else if (TermIds.getCounter(id) > internedTermCounts[shard]) {
        skippedShards.set(shard);
      }
    }
    if (part.predictedIds().length > 0 && !Arrays.equals(ids, part.predictedIds())) {
      throw new IllegalStateException(
          "the lexicon minted IDs %s, but the log has IDs %s"
              .formatted(Arrays.toString(ids), Arrays.toString(part.predictedIds())));
    }
  }

  /** The result is valid for the shards of {@code predictedIds}, until the next call. */
  private SearchStarts findSearchStarts(long[] predictedIds) {
    for (int index = predictedIds.length - 1; index >= 0; index--) {
      long id = predictedIds[index];
      predictedStarts.indexByShard()[TermIds.getShard(id)] = TermIds.getCounter(id);
    }
    return predictedIds.length == 0 ? SearchStarts.NONE : predictedStarts;
  }

  private void internStagedTerms(LogRecord.InternStaged intern, long position) {
    StagedBatches.Batch batch = stagedBatches.removeBatch(intern.id());
    SpanSet missing = SpanSet.of(intern.spans());
    if (batch != null) {
      missing = missing.subtract(SpanSet.of(batch.staged().spans()));
      internTerms(
          new LogRecord.Intern(batch.selectTerms(SpanSet.of(intern.spans()))), batch.starts());
    }
    // The node has lost the batch, or was assigned a range after the batch was staged.
    List<Span> missingSpans = missing.intersect(state.coverage().stored());
    if (!missingSpans.isEmpty()) {
      checkReplaceable(
          missingSpans, "terms that a load has staged in the write-ahead log", position);
      discardRecording();
      openGaps(missing.intersect(state.coverage().served()), position - 1, position);
    }
  }

  private void publishLoad(LogRecord.Publish publish, long position) {
    boolean isSealed = false;
    boolean isDamaged = false;
    try {
      isSealed = store.publishLoad(publish.loadId(), position);
    } catch (DamagedReplicaException _) {
      // Some orders may have the rows already, which a copy then repeats.
      isDamaged = true;
    }
    SpanSet stored = state.coverage().stored();
    List<Span> missingSpans = new ArrayList<>();
    List<Span> lostSpans = new ArrayList<>();
    for (LogRecord.StagedSpan staged : publish.spans()) {
      Span span = staged.span();
      // The record may refer to an earlier seal, which this node has lost.
      if (!isSealed
          || !staged.nodeIds().contains(nodeId)
          || !store.hasPublishedRows(
              publish.loadId(), span.keyspace().getOrder(), span.interval())) {
        missingSpans.addAll(stored.intersect(span));
        if (staged.nodeIds().contains(nodeId)) {
          lostSpans.addAll(stored.intersect(span));
        }
      }
    }
    checkReplaceable(
        missingSpans, "the file %d.load or its segments".formatted(publish.loadId()), position);
    openGaps(SpanSet.of(missingSpans).getSpans(), position - 1, position);
    lossListener.accept(lostSpans);
    if (isSealed || isDamaged) {
      // A segment may extend past this node's ranges, or its range may have moved away.
      dropStatements(findPublishedSpans(publish.loadId()).subtract(stored).getSpans());
    }
    if (publish.correction() != null) {
      state.coverage().addVersions(publish.correction(), position, versions);
    }
  }

  /** Dropping an interval rebuilds the index, so only those of the load's files are candidates. */
  private SpanSet findPublishedSpans(long loadId) {
    List<Span> spans = new ArrayList<>();
    for (IndexOrder order : IndexOrder.values()) {
      for (KeyInterval bounds : store.listPublishedBounds(loadId, order)) {
        spans.add(Span.of(Keyspace.of(order), bounds.start(), bounds.end()));
      }
    }
    return SpanSet.of(spans);
  }

  /**
   * Returns whether peers may have this node's data although a range map names it as the only
   * replica, because that map is from the time before they copied the ranges.
   */
  boolean mayHavePeerCopies() {
    return isReplicated && state.cluster().getReplicationFactor() > 1;
  }

  /** A gap that no node can fill would never close, and a checkpoint would make that final. */
  private void checkReplaceable(List<Span> missingSpans, String missingData, long position) {
    if (mayHavePeerCopies()) {
      return;
    }
    if (missingSpans.stream()
        .flatMap(span -> state.cluster().getRangeMap().findRanges(span).stream())
        .anyMatch(range -> range.getReplicas().equals(List.of(nodeId)))) {
      throw new CorruptDataException(
          "the log record at position %d needs data that is missing or damaged, and that no other node has: %s"
              .formatted(position, missingData));
    }
  }

  private void changeStoredSpans(SpanSet newStored, long position) {
    SpanSet oldStored = state.coverage().stored();
    List<Span> addedSpans = newStored.subtract(oldStored).getSpans();
    List<Span> removedSpans = oldStored.subtract(newStored).getSpans();
    if (addedSpans.isEmpty() && removedSpans.isEmpty()) {
      return;
    }
    discardRecording();
    publish(
        state.cluster(), state.coverage().withStored(newStored).addGaps(addedSpans, 0, position));
    dropStatements(removedSpans);
    updateWatermark();
  }

  private void openGaps(List<Span> spans, long afterTimestamp, long throughPosition) {
    publish(state.cluster(), state.coverage().addGaps(spans, afterTimestamp, throughPosition));
  }

  private void dropStatements(List<Span> spans) {
    for (Span span : spans) {
      if (!span.isLexicon()) {
        changeStore(() -> store.dropInterval(span.keyspace().getOrder(), span.interval()));
      }
    }
  }

  private void updateWatermark() {
    long watermark = state.cluster().getWatermark();
    List<Gap> gaps =
        state.coverage().gaps().stream().filter(gap -> !gap.span().isLexicon()).toList();
    long pin = watermarkPins.stream().reduce(watermark, Math::min);
    if (gaps.stream().allMatch(this::isLearnerGap)) {
      gaps.stream()
          .filter(gap -> gap.afterTimestamp() > 0 && gap.afterTimestamp() < watermark)
          .forEach(this::requireFullCopy);
      // Compaction moves an add up to the store's watermark, even if the gap retracts it. The full
      // copy then retracts it at its pin, which must be later, because an add wins a tie.
      store.limitRetention(
          state.cluster().getRetention().limitWatermark(gaps.isEmpty() ? pin : pin - 1));
    } else {
      // Peers and a forced recovery may need each version after the gap of a filled replica. The
      // log could have set any earlier watermark before that gap, so they cannot rely on more.
      long limit = gaps.stream().mapToLong(Gap::afterTimestamp).reduce(pin, Math::min) - 1;
      if (limit > 0) {
        store.limitRetention(state.cluster().getRetention().limitWatermark(limit));
      }
    }
    stagedBatches.removeExpiredBatches(watermark);
  }

  /** No load counts on a learner, and no peer copies from it. */
  private boolean isLearnerGap(Gap gap) {
    return state.cluster().getRangeMap().findRanges(gap.span()).stream()
        .allMatch(range -> range.learners().contains(nodeId));
  }

  /** Once the store has collected past the start of {@code gap}, its versions cannot fill it. */
  private void requireFullCopy(Gap gap) {
    publish(
        state.cluster(),
        state
            .coverage()
            .removeGaps(gap.span(), gap::hasSameCause)
            .addGaps(List.of(gap.span()), 0, gap.throughPosition()));
  }

  private SpanSet getAssignedSpans() {
    return state.cluster().getRangeMap().getStoredSpans(nodeId);
  }

  private void publish(ClusterState cluster, Coverage coverage) {
    state = new AppliedState(state.position(), state.hash(), state.lineage(), cluster, coverage);
  }
}

package org.nunatak.replica;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.StatementStore;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.term.TermIds;

/**
 * Carries out a {@link ReplicaRewind}. The first checkpoint ends the write-ahead log, whose replay
 * would need the removed data. Each later one replaces whole ranges or shards atomically.
 */
final class ReplicaRewinder {
  private static final int CHUNK_BYTES = 4 << 20;

  private final ReplicaRewind rewind;
  private final OfflineEnvironment environment;
  private final ReplicaStorage storage;
  private final StatementStore store;
  private final Lexicon lexicon;
  private final SpanSet keptSpans;
  private final long[] termCounts = new long[TermIds.SHARD_COUNT];
  private final ReplicaCheckpoint checkpoint;

  ReplicaRewinder(ReplicaRewind rewind, OfflineEnvironment environment, ReplicaStorage storage) {
    this.rewind = rewind;
    this.environment = environment;
    this.storage = storage;
    store = storage.store;
    checkState(
        store.getOldestTimestamp() <= rewind.position(),
        "cannot rewind to position %s: the oldest snapshot of the files is %s",
        rewind.position(),
        store.getOldestTimestamp());
    lexicon = storage.lexicon;
    keptSpans = SpanSet.of(rewind.keptSpans());
    if (rewind.keepsTentativeEntries() && !rewind.keptSpans().isEmpty()) {
      applyTentativeEntries();
    }
    Arrays.setAll(termCounts, this::countKeptTerms);
    checkpoint = createCheckpoint();
  }

  void rewindFiles() {
    store.discardLoads(rewind.keptLoadIds()::contains);
    writeCheckpoint();
    storage.wal.deleteFilesBefore(checkpoint.walFileNumber());

    SpanSet allSpans = SpanSet.of(Stream.of(Keyspace.values()).map(Span::ofAll).toList());
    for (Span span : allSpans.subtract(keptSpans).getSpans()) {
      if (!span.isLexicon()) {
        store.dropInterval(span.keyspace().getOrder(), span.interval());
      }
    }
    for (Span span : rewind.keptSpans()) {
      if (!span.isLexicon()) {
        removeLaterVersions(span.keyspace().getOrder(), span.interval());
      }
    }
    LexiconTruncation.truncateShards(environment, lexicon, termCounts);
    writeCheckpoint();
  }

  /** Delivers them through the write-ahead log, so that a repetition finds them applied. */
  private void applyTentativeEntries() {
    long position = storage.applier.getState().position();
    if (position >= rewind.position()) {
      return;
    }
    checkState(
        storage.tentativeEntries.getEndPosition() >= rewind.position(),
        "cannot advance to position %s: the tentative entries end at %s",
        rewind.position(),
        storage.tentativeEntries.getEndPosition());
    LogFetch.Batch batch =
        new LogFetch.Batch(
            storage.tentativeEntries.listEntries(position, rewind.position()),
            rewind.position(),
            rewind.hash(),
            false);
    CompletableFuture<Void> synced = storage.wal.append(new WalRecord.Delivery(position, batch));
    storage.wal.flush();
    environment.checkSuccess(synced);
    storage.applier.apply(batch);
  }

  private long countKeptTerms(int shard) {
    return keptSpans.containsShard(shard)
        ? Math.min(
            lexicon.getTermCount(shard),
            rewind.termCountLimitsByShard().getOrDefault(shard, Long.MAX_VALUE))
        : 0;
  }

  private ReplicaCheckpoint createCheckpoint() {
    AppliedState state = storage.applier.getState();
    long position = Math.min(state.position(), rewind.position());
    ClusterMetadata metadata = state.cluster().getMetadata();
    return new ReplicaCheckpoint(
        position,
        position == rewind.position() ? rewind.hash() : state.hash(),
        new ClusterMetadata(
            metadata.replicationFactor(),
            metadata.nodes(),
            metadata.logVoters(),
            metadata.ranges(),
            metadata.loads(),
            Math.min(metadata.watermark(), position),
            metadata.finalizedVersion(),
            rewind.timeline().forks(),
            metadata.jobs(),
            metadata.accessRevision(),
            metadata.roles(),
            metadata.namedSnapshots().stream()
                .filter(named -> named.position() <= position)
                .toList(),
            metadata.shapePosition(),
            metadata.shapeBindings(),
            metadata.droppedSnapshots(),
            metadata.site()),
        state.coverage().stored().subtract(keptSpans).getSpans().stream()
            .map(span -> new Gap(span, 0, position))
            .toList(),
        storage.applier.getStagedBatches().listStagedTerms(),
        storage.wal.roll());
  }

  private void removeLaterVersions(IndexOrder order, KeyInterval interval) {
    try (StoreView view = store.openView()) {
      if (view.exportRemainingVersions(order, interval, rewind.position(), Long.MAX_VALUE, 1)
          .parts()
          .isEmpty()) {
        return;
      }
      store.dropInterval(order, interval);
      for (Key start = interval.start(); start.compareTo(interval.end()) < 0; ) {
        TransferChunk chunk =
            view.exportRemainingVersions(
                order, new KeyInterval(start, interval.end()), 0, rewind.position(), CHUNK_BYTES);
        environment.checkSuccess(store.importVersions(order, chunk));
        start = chunk.end();
      }
    }
    // Releases the old files, so that the rewind needs little free space.
    writeCheckpoint();
  }

  private void writeCheckpoint() {
    environment.checkSuccess(
        store.checkpoint(
            SavedCheckpoint.of(
                    checkpoint,
                    lexicon,
                    termCounts,
                    Lineage.UNKNOWN,
                    storage.nodeId,
                    storage.lexiconGeneration)
                .encode(),
            lexicon.checkpoint()));
  }
}

package org.nunatak.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.LexiconStore;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.nunatak.storage.LsmStore;
import org.nunatak.storage.StatementStore;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the files of a storage node, and turns what is missing or damaged into work that the log
 * and the peers can redo; see docs/storage.md. A node that has the only copy removes nothing.
 */
final class ReplicaRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRecovery.class);
  private static final int SCAN_ROW_COUNT = 4096;

  private final Environment environment;
  private final ReplicaDirectory directory;
  private final long nodeId;
  private final long memtableBytes;
  private final long lexiconBytes;
  private final List<Runnable> closeActions = new ArrayList<>();
  private final boolean isReplicated;
  private boolean hasSingleReplicas;
  private boolean verifiesAllFiles;
  private boolean hasLostData;

  /** By shard, the length to which the next attempt truncates the lexicon before its replay. */
  private long @Nullable [] pendingTermLimits;

  /** The subdirectories that are unusable if the current step finds damage. */
  private List<String> suspectNames = List.of();

  ReplicaRecovery(
      Environment environment,
      Disk directory,
      long nodeId,
      boolean isReplicated,
      long memtableBytes,
      long lexiconBytes) {
    this.environment = environment;
    this.directory = new ReplicaDirectory(directory);
    this.nodeId = nodeId;
    this.memtableBytes = memtableBytes;
    this.lexiconBytes = lexiconBytes;
    this.isReplicated = isReplicated;
    verifiesAllFiles = NodeStateFile.hasFlag(environment.getDisk(), Flag.DAMAGED);
  }

  ReplicaStorage recover() {
    List<String> quarantinedNames = new ArrayList<>();
    while (true) {
      try {
        return openStorage();
      } catch (CorruptDataException failure) {
        closeFiles();
        if (!verifiesAllFiles) {
          // A replay also fails at a damaged block of a segment.
          LOGGER.error("verifying all files of the replica: {}", failure.getMessage());
          verifiesAllFiles = true;
        } else if (!isReplicated
            || hasSingleReplicas
            || quarantinedNames.containsAll(suspectNames)) {
          throw new CorruptDataException(
              "the files in %s are damaged, and no other node can replace them; put them back or restore a backup: %s"
                  .formatted(directory.disk(), failure.getMessage()),
              failure);
        } else {
          LOGGER.error("replacing {} from the other nodes: {}", suspectNames, failure.getMessage());
          directory.quarantine(suspectNames);
          quarantinedNames.addAll(suspectNames);
        }
      } catch (RuntimeException failure) {
        closeFiles();
        throw failure;
      }
    }
  }

  private ReplicaStorage openStorage() {
    Disk disk = directory.disk();
    suspectNames = ReplicaDirectory.ALL;
    RecreatedDirectory storeDirectory = new RecreatedDirectory(disk, ReplicaDirectory.STATEMENTS);
    StatementStore store = LsmStore.open(environment, storeDirectory, memtableBytes);
    closeActions.add(store::close);
    SavedCheckpoint checkpoint = readCheckpoint(store);
    ClusterState cluster = ClusterState.of(checkpoint.replica().metadata());
    hasSingleReplicas = hasReplicationFactorOne(cluster);

    // Without term counts, a later start could not tell that the lexicon is incomplete.
    suspectNames =
        checkpoint.termCounts() == null ? ReplicaDirectory.ALL : List.of(ReplicaDirectory.LEXICON);
    RecreatedDirectory lexiconDirectory = new RecreatedDirectory(disk, ReplicaDirectory.LEXICON);
    RemovedTerms removedTerms = new RemovedTerms(lexiconDirectory);
    checkpoint = resetLexicon(store, removedTerms, checkpoint);
    Lexicon lexicon = LexiconStore.open(environment, lexiconDirectory, lexiconBytes);
    closeActions.add(lexicon::close);
    RecordApplier applier =
        new RecordApplier(
            nodeId, isReplicated, store, lexicon, checkpoint, environment.getMemory());
    if (verifiesAllFiles) {
      store.verifyAllFiles();
      lexicon.verifyAllFiles();
    }
    long[] termCounts = checkpoint.termCounts();
    if (termCounts == null) {
      checkLexiconWithoutCounts(store, lexicon, applier.getState());
      saveTermCounts(store, lexicon, checkpoint);
    } else {
      checkSameTerms(checkpoint, lexicon);
      reopenShortShards(applier, lexicon, lexiconDirectory, termCounts);
    }

    suspectNames = ReplicaDirectory.ALL;
    ReplicaDamage damage = ReplicaDamage.find(store, lexicon);
    // An only copy serves the lexicon's other blocks, and each read of a damaged one fails.
    boolean isOnlyCopy = !isReplicated || hasSingleReplicas;
    if (isOnlyCopy ? !damage.statements().isEmpty() : !damage.isEmpty()) {
      checkReplaceable(applier.getState(), damage.getSpans(), damage.toString());
      damage.replaceByGaps(applier, store, lexicon);
    }

    applier.setLossListener(spans -> hasLostData |= !spans.isEmpty());
    suspectNames = List.of(ReplicaDirectory.WAL);
    TentativeEntries tentativeEntries = new TentativeEntries();
    WriteAheadLog wal =
        new WriteAheadLog(
            disk.openDirectory(ReplicaDirectory.WAL),
            nodeId,
            environment.createSyncExecutor("wal-sync"),
            checkpoint.replica().walFileNumber(),
            record -> replayRecord(applier, tentativeEntries, record));

    if (termCounts != null && planTruncation(applier, termCounts)) {
      closeFiles();
      return openStorage();
    }
    applier.discardEndedLoads(applier.getState().position());
    wal.deleteFilesBefore(checkpoint.replica().walFileNumber());
    // Otherwise the files stay until the node has caught up.
    if (isReplicated && !hasSingleReplicas && !hasLostData) {
      store.deleteUnusedFiles();
      removedTerms.deleteFiles();
    }
    if (!hasLostData) {
      lexicon.deleteUnusedFiles();
    }
    if (verifiesAllFiles) {
      NodeStateFile.writeFlag(environment.getDisk(), Flag.DAMAGED, false);
    }
    BooleanSupplier isReplaceable =
        () -> applier.getState().hasOtherReplicas(applier.getState().coverage().stored(), nodeId);
    storeDirectory.setReplacementCheck(isReplaceable);
    lexiconDirectory.setReplacementCheck(isReplaceable);
    ReplicaStorage storage =
        new ReplicaStorage(
            directory,
            nodeId,
            store,
            lexicon,
            checkpoint.lexiconGeneration(),
            applier,
            wal,
            tentativeEntries);
    if (hasLostData) {
      Coverage coverage = applier.getState().coverage();
      storage.unconfirmedSpans = coverage.stored().subtract(coverage.served());
    }
    return storage;
  }

  /**
   * The first file of the write-ahead log exists from before any other until the first checkpoint.
   */
  private SavedCheckpoint readCheckpoint(StatementStore store) {
    byte[] metadata = store.getRecoveredMetadata();
    if (metadata != null) {
      SavedCheckpoint checkpoint = SavedCheckpoint.decode(metadata);
      // Another node's manifest lists no file for this node's ranges, which would seem empty.
      if (checkpoint.nodeId() != 0) {
        checkOwner("the manifest of the statement store", checkpoint.nodeId());
      }
      return checkpoint;
    }
    Disk walDirectory = directory.disk().openDirectory(ReplicaDirectory.WAL);
    if (ReplicaDirectory.ALL.stream().allMatch(directory::isEmpty)) {
      WriteAheadLog.createFirstFile(walDirectory);
    } else if (!WriteAheadLog.hasFile(walDirectory, 0)) {
      throw new CorruptDataException("the manifest of the statement store is missing");
    }
    return SavedCheckpoint.INITIAL;
  }

  /**
   * Finds the terms that neither the checkpoint nor the replay accounts for, and returns whether
   * there are any. The history check ends at the recovered position, so another replica may mint
   * their IDs for other terms.
   */
  private boolean planTruncation(RecordApplier applier, long[] savedTermCounts) {
    int[] shards =
        IntStream.range(0, TermIds.SHARD_COUNT).filter(applier::hasForeignTerms).toArray();
    if (shards.length == 0) {
      return false;
    }
    LOGGER.warn(
        "truncating the lexicon: {} lexicon shards have terms beyond position {}",
        shards.length,
        applier.getState().position());
    long[] termLimits = createUnlimitedCounts();
    Arrays.stream(shards).forEach(shard -> termLimits[shard] = savedTermCounts[shard]);
    pendingTermLimits = termLimits;
    return true;
  }

  /**
   * Runs a planned truncation, or restores the terms of a {@code checkpoint} that precedes one.
   * Returns the checkpoint with the resulting generation.
   */
  private SavedCheckpoint resetLexicon(
      StatementStore store, RemovedTerms removedTerms, SavedCheckpoint checkpoint) {
    long[] termLimits = pendingTermLimits;
    pendingTermLimits = null;
    if (removedTerms.hasEnded(checkpoint.lexiconGeneration())) {
      LOGGER.warn("restoring the lexicon of position {}", checkpoint.replica().position());
      termLimits = Objects.requireNonNullElse(checkpoint.termCounts(), createUnlimitedCounts());
    }
    if (termLimits == null) {
      return checkpoint;
    }
    OfflineEnvironment offline = new OfflineEnvironment(directory.disk());
    try (Lexicon lexicon = LexiconStore.open(offline, removedTerms.directory(), lexiconBytes)) {
      // A new manifest would omit the lost segments, which an operator may still put back.
      if (lexicon.hasLostSegments() || lacksLexiconManifest(removedTerms.directory())) {
        throw new CorruptDataException("the lexicon lacks its manifest or a segment");
      }
      SavedCheckpoint updated =
          checkpoint.withLexiconGeneration(
              removedTerms.resetLexicon(
                  offline, lexicon, checkpoint.lexiconGeneration(), termLimits));
      store.replaceRecoveredMetadata(updated.encode());
      return updated;
    }
  }

  private static long[] createUnlimitedCounts() {
    long[] termCounts = new long[TermIds.SHARD_COUNT];
    Arrays.fill(termCounts, Long.MAX_VALUE);
    return termCounts;
  }

  private boolean lacksLexiconManifest(Disk lexiconDirectory) {
    return !LexiconStore.hasManifest(lexiconDirectory)
        && !directory.isEmpty(ReplicaDirectory.LEXICON);
  }

  private void saveTermCounts(StatementStore store, Lexicon lexicon, SavedCheckpoint checkpoint) {
    SavedCheckpoint updated =
        SavedCheckpoint.of(
            checkpoint.replica(),
            lexicon,
            checkpoint.lineage(),
            nodeId,
            checkpoint.lexiconGeneration());
    store.replaceRecoveredMetadata(updated.encode());
  }

  private static boolean hasReplicationFactorOne(ClusterState cluster) {
    return !cluster.getNodes().isEmpty() && cluster.getReplicationFactor() == 1;
  }

  /** An only copy can start again once its directories are put back. */
  private void checkSameTerms(SavedCheckpoint checkpoint, Lexicon lexicon) {
    long shardCount = checkpoint.countForeignShards(lexicon);
    if (shardCount > 0) {
      String evidence =
          "%d lexicon shards have other terms than the statements use".formatted(shardCount);
      throw isReplicated && !hasSingleReplicas
          ? new DivergenceException(evidence)
          : new CorruptDataException(evidence);
    }
    // Other nodes replace a damaged shard, but an only copy would serve its intact blocks.
    long uncheckedCount =
        !isReplicated || hasSingleReplicas ? checkpoint.countUncheckedShards(lexicon) : 0;
    if (uncheckedCount > 0) {
      throw new CorruptDataException(
          "%d lexicon shards are too damaged to show whether they have other terms than the statements use"
              .formatted(uncheckedCount));
    }
  }

  /** A shard is a sequence, so whatever prefix remains is valid and the copy continues it. */
  private void reopenShortShards(
      RecordApplier applier, Lexicon lexicon, Disk lexiconDirectory, long[] termCounts) {
    SpanSet served = applier.getState().coverage().served();
    List<Span> shortShards =
        IntStream.range(0, TermIds.SHARD_COUNT)
            .filter(shard ->
                served.containsShard(shard) && lexicon.getTermCount(shard) < termCounts[shard])
            .mapToObj(Span::ofShard)
            .toList();
    if (shortShards.isEmpty()) {
      return;
    }
    if (lacksLexiconManifest(lexiconDirectory)) {
      throw new CorruptDataException("the manifest of the lexicon is missing");
    }
    checkReplaceable(
        applier.getState(),
        SpanSet.of(shortShards),
        "terms of %d lexicon shards".formatted(shortShards.size()));
    applier.reopenGaps(SpanSet.of(shortShards));
  }

  /**
   * Fails if the lexicon has lost files. A lexicon whose shards have no terms yet has no files
   * either, so only a statement that needs one of those shards shows the loss of all of them.
   */
  private static void checkLexiconWithoutCounts(
      StatementStore store, Lexicon lexicon, AppliedState state) {
    SpanSet served = state.coverage().served();
    int[] shards = IntStream.range(0, TermIds.SHARD_COUNT).filter(served::containsShard).toArray();
    boolean isEmpty =
        shards.length > 0
            && Arrays.stream(shards).allMatch(shard -> lexicon.getTermCount(shard) == 0);
    if (lexicon.hasLostSegments() || (isEmpty && refersToShards(store, state.position(), served))) {
      throw new CorruptDataException("the lexicon lacks its manifest or a segment");
    }
  }

  /** Returns whether a statement at {@code position} has a term of a shard in {@code spans}. */
  private static boolean refersToShards(StatementStore store, long position, SpanSet spans) {
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][SCAN_ROW_COUNT];
    try (StoreView view = store.openView()) {
      for (IndexOrder order : IndexOrder.values()) {
        StatementCursor cursor =
            view.openCursor(order, Math.max(position, view.getCollectedTimestamp()));
        cursor.seek(Key.MIN.toArray(), Key.MAX.toArray());
        int rowCount;
        do {
          rowCount = cursor.read(columns, 0, SCAN_ROW_COUNT);
          for (long[] column : columns) {
            if (Arrays.stream(column, 0, rowCount).anyMatch(id -> isInShards(id, spans))) {
              return true;
            }
          }
        } while (rowCount == SCAN_ROW_COUNT);
      }
    }
    return false;
  }

  private static boolean isInShards(long id, SpanSet spans) {
    int shard = TermShards.findShard(id);
    return shard != TermShards.NONE && spans.containsShard(shard);
  }

  /** If the checkpoint names no other replica, the files are quarantined rather than cut. */
  private void checkReplaceable(AppliedState state, SpanSet lostSpans, String lostData) {
    if (!isReplicated || hasSingleReplicas || !state.hasOtherReplicas(lostSpans, nodeId)) {
      suspectNames = ReplicaDirectory.ALL;
      throw new CorruptDataException("missing or damaged: " + lostData);
    }
    hasLostData = true;
    LOGGER.error("copying from the other nodes what is missing or damaged: {}", lostData);
  }

  private void closeFiles() {
    closeActions.reversed().forEach(Runnable::run);
    closeActions.clear();
  }

  private void checkOwner(String fileDescription, long ownerNodeId) {
    if (ownerNodeId != nodeId) {
      throw new CorruptDataException(
          "%s belongs to node %d, expected %d".formatted(fileDescription, ownerNodeId, nodeId));
    }
  }

  private void replayRecord(
      RecordApplier applier, TentativeEntries tentativeEntries, WalRecord record) {
    switch (record) {
      case WalRecord.Owner owner -> checkOwner("a file of the write-ahead log", owner.nodeId());
      case WalRecord.Staging(ReplicaMethods.StagedTerms terms) ->
          applier.getStagedBatches().addBatch(terms, SearchStarts.NONE);
      case WalRecord.Discard discard -> applier.getStagedBatches().removeBatch(discard.batchId());
      case WalRecord.Tentative tentative ->
          tentativeEntries.replayRecord(tentative, applier.getState());
      case WalRecord.Delivery(long afterPosition, LogFetch.Advance advance) -> {
        long position = applier.getState().position();
        long latestStart =
            advance instanceof LogFetch.Batch batch && !batch.entries().isEmpty()
                ? batch.entries().getFirst().position() - 1
                : advance.position();
        if (afterPosition > position || latestStart < position) {
          throw new CorruptDataException(
              "the write-ahead log continues at position %d, expected %d"
                  .formatted(afterPosition, position));
        }
        applier.apply(advance);
        tentativeEntries.removeObsoleteRecords(applier.getState());
      }
    }
  }
}

package org.nunatak.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TermShards;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.OverlayDisk;
import org.nunatak.runtime.Since;
import org.nunatak.storage.staging.SealCoverage;
import org.nunatak.term.TermIds;

/**
 * What the files of a stopped storage node hold: its ranges in {@code metadata}, but for gaps. A
 * copy from a peer may have added versions and terms from after {@code position}.
 *
 * @param oldestTimestamp the oldest snapshot to which {@link ReplicaRewind} can return
 * @param shardDigests the digest of each whole lexicon shard
 * @param leadershipPositions the first position of each leadership that the node has applied
 * @param tentativePosition the end of the node's tentative entries, or 0
 * @param tentativeDigests in log order, how those entries change {@code shardDigests}
 */
public record ReplicaSummary(
    long position,
    long hash,
    ClusterMetadata metadata,
    List<Gap> gaps,
    long oldestTimestamp,
    List<ShardDigest> shardDigests,
    List<StagedBatch> stagedBatches,
    Map<Long, SealCoverage> sealsByLoadId,
    @Since(6) List<Long> leadershipPositions,
    @Since(6) long tentativePosition,
    @Since(6) List<DigestChange> tentativeDigests) {

  /** The digest of a shard after the entry at {@code position}. */
  public record DigestChange(long position, int shard, ShardDigest digest) {}

  /** The terms of {@code spans} that a load has staged under {@code id}. */
  public record StagedBatch(TransactionId id, List<Span> spans, long[] fingerprints) {}

  /**
   * Returns the summary after the tentative entries through {@code lastPosition}, without a hash.
   */
  public ReplicaSummary applyTentativeEntries(long lastPosition) {
    List<ShardDigest> digests = new ArrayList<>(shardDigests);
    tentativeDigests.stream()
        .filter(change -> change.position() <= lastPosition)
        .forEach(change -> digests.set(change.shard(), change.digest()));
    return new ReplicaSummary(
        lastPosition,
        0,
        metadata,
        gaps,
        oldestTimestamp,
        digests,
        stagedBatches,
        sealsByLoadId,
        leadershipPositions,
        0,
        List.of());
  }

  /** Returns whether an unpublished load has all its rows of {@code span} in the node's files. */
  public boolean hasSealedRows(long loadId, Span span) {
    SealCoverage coverage = sealsByLoadId.get(loadId);
    return coverage != null && coverage.encloses(span.keyspace().getOrder(), span.interval());
  }

  /**
   * Reads and verifies all files in {@code directory}, and changes none. Blocking.
   *
   * @throws CorruptDataException if one is missing or damaged
   */
  public static ReplicaSummary read(Disk directory, long nodeId) {
    try (ReplicaStorage storage =
        new OfflineEnvironment(new OverlayDisk(directory)).openStorage(nodeId)) {
      storage.store.verifyAllFiles();
      storage.lexicon.verifyAllFiles();
      ReplicaDamage damage = ReplicaDamage.find(storage.store, storage.lexicon);
      if (!damage.isEmpty()) {
        throw new CorruptDataException("damaged in %s: %s".formatted(directory, damage));
      }
      AppliedState state = storage.applier.getState();
      List<ShardDigest> shardDigests =
          IntStream.range(0, TermIds.SHARD_COUNT)
              .mapToObj(shard -> storage.lexicon.computeDigest(shard, Long.MAX_VALUE))
              .toList();
      List<DigestChange> tentativeDigests = new ArrayList<>();
      storage.previewTentativeEntries(
          Long.MAX_VALUE,
          (position, intern) ->
              TermShards.listShards(intern.terms())
                  .distinct()
                  .forEach(shard ->
                      tentativeDigests.add(
                          new DigestChange(
                              position,
                              shard,
                              storage.lexicon.computeDigest(shard, Long.MAX_VALUE)))));
      long lastPosition = storage.applier.getState().position();
      return new ReplicaSummary(
          state.position(),
          state.hash(),
          state.cluster().getMetadata(),
          state.coverage().gaps(),
          storage.store.getOldestTimestamp(),
          shardDigests,
          storage.applier.getStagedBatches().listStagedTerms().stream()
              .map(staged ->
                  new StagedBatch(
                      staged.id(), staged.spans(), TermShards.computeFingerprints(staged.terms())))
              .toList(),
          storage.store.listSeals(),
          state.lineage().marks().stream().map(Lineage.Mark::firstPosition).toList(),
          lastPosition > state.position() ? lastPosition : 0,
          tentativeDigests);
    }
  }
}

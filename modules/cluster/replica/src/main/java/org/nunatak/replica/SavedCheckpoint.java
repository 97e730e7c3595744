package org.nunatak.replica;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Lineage;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.Since;
import org.nunatak.term.TermIds;

/**
 * The metadata that the statement store saves atomically with its files.
 *
 * @param termCounts for each shard, the number of terms that the lexicon had made durable; null in
 *     a checkpoint of an earlier version of the program, which consists of {@code replica} alone
 * @param lineage see {@link AppliedState}
 * @param nodeId the node whose ranges the files hold, or 0 if a release before 0.4.0 wrote them
 * @param lexiconGeneration the generation whose terms the statements use; see {@link RemovedTerms}
 * @param hashSums for each shard, the {@link ShardDigest#hashSum} of those terms, or {@link
 *     #NO_HASH}; null before cluster version 5
 */
record SavedCheckpoint(
    ReplicaCheckpoint replica,
    long @Nullable [] termCounts,
    Lineage lineage,
    @Since(4) long nodeId,
    @Since(4) long lexiconGeneration,
    @Since(5) long @Nullable [] hashSums) {
  /** The contents of version 1. */
  private record FirstVersion(ReplicaCheckpoint replica, long @Nullable [] termCounts) {}

  private static final long NO_HASH = 0;

  static final SavedCheckpoint INITIAL =
      new SavedCheckpoint(
          ReplicaCheckpoint.INITIAL, new long[TermIds.SHARD_COUNT], Lineage.EMPTY, 0, 0, null);

  private static final FileFormat FIRST_FORMAT = new FileFormat("replica-checkpoint", 1);
  private static final FileFormat FORMAT = new FileFormat("replica-checkpoint", 2);
  private static final Codec<SavedCheckpoint> CODEC = Codecs.of(SavedCheckpoint.class);

  static SavedCheckpoint of(
      ReplicaCheckpoint replica,
      Lexicon lexicon,
      Lineage lineage,
      long nodeId,
      long lexiconGeneration) {
    long[] termCounts = new long[TermIds.SHARD_COUNT];
    Arrays.setAll(termCounts, lexicon::getTermCount);
    return of(replica, lexicon, termCounts, lineage, nodeId, lexiconGeneration);
  }

  /** Returns a checkpoint that uses only the first {@code termCounts} terms of each shard. */
  static SavedCheckpoint of(
      ReplicaCheckpoint replica,
      Lexicon lexicon,
      long[] termCounts,
      Lineage lineage,
      long nodeId,
      long lexiconGeneration) {
    long[] hashSums = computeHashSums(lexicon, termCounts);
    return new SavedCheckpoint(replica, termCounts, lineage, nodeId, lexiconGeneration, hashSums);
  }

  /** Returns the number of shards in which {@code lexicon} has another term under a saved ID. */
  long countForeignShards(Lexicon lexicon) {
    if (termCounts == null) {
      return 0;
    }
    // Also without saved sums, so that no checkpoint has to read a segment that stores none.
    long[] actualSums = computeHashSums(lexicon, termCounts);
    return hashSums == null
        ? 0
        : IntStream.range(0, TermIds.SHARD_COUNT)
            .filter(shard ->
                actualSums[shard] != NO_HASH
                    && hashSums[shard] != NO_HASH
                    && actualSums[shard] != hashSums[shard])
            .count();
  }

  /** Returns the number of shards whose damage prevents the comparison with a saved sum. */
  long countUncheckedShards(Lexicon lexicon) {
    return termCounts == null || hashSums == null
        ? 0
        : IntStream.range(0, TermIds.SHARD_COUNT)
            .filter(shard ->
                hashSums[shard] != NO_HASH
                    && lexicon.getTermCount(shard) > termCounts[shard]
                    && computeHashSum(lexicon, shard, termCounts[shard]) == NO_HASH)
            .count();
  }

  private static long[] computeHashSums(Lexicon lexicon, long[] termCounts) {
    return IntStream.range(0, TermIds.SHARD_COUNT)
        .mapToLong(shard -> computeHashSum(lexicon, shard, termCounts[shard]))
        .toArray();
  }

  private static long computeHashSum(Lexicon lexicon, int shard, long termCount) {
    try {
      ShardDigest digest = lexicon.computeDigest(shard, termCount);
      return digest.termCount() == termCount ? digest.hashSum() : NO_HASH;
    } catch (CorruptDataException _) {
      // The lexicon has recorded the damage, and serves its other blocks.
      return NO_HASH;
    }
  }

  SavedCheckpoint withLexiconGeneration(long generation) {
    return new SavedCheckpoint(replica, termCounts, lineage, nodeId, generation, hashSums);
  }

  static SavedCheckpoint decode(byte[] bytes) {
    if (!FORMAT.hasHeader(bytes)) {
      return new SavedCheckpoint(
          ReplicaCheckpoint.CODEC.decode(bytes), null, Lineage.EMPTY, 0, 0, null);
    }
    byte[] payload = Arrays.copyOfRange(bytes, FileFormat.HEADER_BYTES, bytes.length);
    if (Arrays.equals(FIRST_FORMAT.createHeader(), Arrays.copyOf(bytes, FileFormat.HEADER_BYTES))) {
      FirstVersion first = Codecs.of(FirstVersion.class).decode(payload);
      return new SavedCheckpoint(first.replica(), first.termCounts(), Lineage.EMPTY, 0, 0, null);
    }
    FORMAT.checkHeader(bytes, "the checkpoint in the statement manifest");
    return CODEC.decode(payload);
  }

  byte[] encode() {
    return Bytes.concat(FORMAT.createHeader(), CODEC.encode(this));
  }
}

package org.nunatak.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.ExtractChunk;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TransactionId;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Since;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.staging.Replacement;
import org.nunatak.storage.staging.SealCoverage;
import org.nunatak.storage.staging.StagedSegments;
import org.nunatak.term.FrontCodedTerms;
import org.nunatak.term.TermBatch;

/** The messages that a storage node handles, apart from routed reads. */
public final class ReplicaMethods {
  /**
   * A segment of a load.
   *
   * @param runId is shared by segments that need no merge, or is {@link StagedSegments#NO_RUN_ID}
   */
  public record Segment(
      long loadId, long segmentId, IndexOrder order, byte[] data, @Since(6) long runId) {}

  public record RunName(long loadId, long runId) {}

  public record SegmentName(long loadId, long segmentId) {}

  /** The segments of a load that the receiver has. */
  public record Seal(
      long loadId, long[] segmentIds, SealCoverage coverage, @Nullable Replacement replacement) {}

  /**
   * Terms that a later {@link LogRecord.InternStaged} refers to.
   *
   * @param basePosition the terms may be discarded once the watermark passes this position
   * @param spans the spans for which {@code terms} holds the whole batch
   */
  public record StagedTerms(
      TransactionId id, long basePosition, List<Span> spans, TermBatch terms) {}

  /**
   * {@code knownStarts} holds what the sender's own lookup has ruled out. The terms of {@code
   * staged} and {@code prefixLengths} form {@link FrontCodedTerms}.
   */
  public record TermStaging(
      StagedTerms staged, SearchStarts knownStarts, @Since(6) byte[] prefixLengths) {
    public TermStaging(StagedTerms staged, SearchStarts knownStarts) {
      this(staged, knownStarts, new byte[0]);
    }

    StagedTerms decodeTerms() {
      return new StagedTerms(
          staged.id(),
          staged.basePosition(),
          staged.spans(),
          new FrontCodedTerms(staged.terms(), prefixLengths).decodeTerms());
    }
  }

  /** The size at which a copied chunk ends, and how it counts toward the copy rate. */
  record ChunkLimit(int byteCount, CopyPriority priority) {}

  /** The response to a request for a chunk of a copy. */
  interface CopiedChunk {
    long getByteCount();

    /** Returns how long the source's scheduler makes the next request wait. */
    long delayNanos();
  }

  /**
   * Asks for the versions at the start of {@code gap}.
   *
   * @param lastMissingPosition the position through which a full copy must be complete
   */
  record VersionCopy(
      Lineage.Point senderPoint, Gap gap, long lastMissingPosition, ChunkLimit limit) {}

  /**
   * The versions that fill the start of a gap, which are exact from {@code watermark} on.
   *
   * @param isFullCopy whether the chunk has all versions of its keys, and not only those of the gap
   */
  record CopiedVersions(TransferChunk chunk, boolean isFullCopy, long watermark, long delayNanos)
      implements CopiedChunk {
    @Override
    public long getByteCount() {
      return chunk.getByteCount();
    }
  }

  /**
   * Asks for the terms of each shard of {@code span} from its element of {@code firstIndexes}.
   *
   * @param needsDigests whether the receiver has yet to check the terms before those indexes
   * @param extractRequest null if the receiver accepts only decoded terms
   */
  record TermCopy(
      Lineage.Point senderPoint,
      Span span,
      long[] firstIndexes,
      boolean needsDigests,
      long minimumPosition,
      ChunkLimit limit,
      @Nullable ExtractRequest extractRequest) {}

  record ExtractRequest(ExtractChunk.Position position, int byteLimit) {}

  /**
   * Terms in mint order.
   *
   * @param extractChunk stored terms, in which case {@code batches} is empty
   * @param digests for each shard, that of the source's terms before the first index; or none
   * @param nextIndexes for each shard, the index that follows {@code batches}
   * @param termCount the number of terms in all requested shards of the source
   * @param isComplete whether the terms include everything up to the minimum position
   * @param appliedPoint that of the source after it has read the terms
   */
  record CopiedTerms(
      List<TermBatch> batches,
      @Nullable ExtractChunk extractChunk,
      List<ShardDigest> digests,
      long[] nextIndexes,
      long termCount,
      boolean isComplete,
      Lineage.Point appliedPoint,
      long delayNanos)
      implements CopiedChunk {
    @Override
    public long getByteCount() {
      return extractChunk != null
          ? extractChunk.bytes().length
          : batches.stream().mapToLong(batch -> batch.data().length).sum();
    }
  }

  record IntactSpans(List<Span> spans) {}

  public static final RpcMethod<Segment, Empty> STAGE_SEGMENT =
      RpcMethod.ofBulk("replica.stageSegment", Segment.class, Empty.class);

  /** Frees staged segments that no publication will list. Needs cluster version 6. */
  public static final RpcMethod<RunName, Empty> DISCARD_RUN =
      RpcMethod.ofBulk("replica.discardRun", RunName.class, Empty.class);

  /** Takes the ID of a load. */
  public static final RpcMethod<Long, StagedSegments> LIST_SEGMENTS =
      RpcMethod.of("replica.listSegments", Long.class, StagedSegments.class);

  /** Takes the ID of an unpublished load, and returns the keys for which it has an intact seal. */
  public static final RpcMethod<Long, SealedSpans> LIST_SEALED_SPANS =
      RpcMethod.of("replica.listSealedSpans", Long.class, SealedSpans.class);

  public record SealedSpans(List<Span> spans) {}

  /** Returns a staged segment of a load that is not yet published. */
  public static final RpcMethod<SegmentName, byte[]> READ_SEGMENT =
      RpcMethod.ofBulk("replica.readSegment", SegmentName.class, byte[].class);

  /** Returns true once the load is sealed, or false if the caller should ask again. */
  public static final RpcMethod<Seal, Boolean> SEAL_LOAD =
      RpcMethod.of("replica.sealLoad", Seal.class, Boolean.class);

  /** Returns once the terms are fsynced. */
  public static final RpcMethod<TermStaging, Empty> STAGE_TERMS =
      RpcMethod.ofBulk("replica.stageTerms", TermStaging.class, Empty.class).withLongTerms();

  /** Frees staged terms to which no record will ever refer. */
  public static final RpcMethod<TransactionId, Empty> DISCARD_TERMS =
      RpcMethod.ofBulk("replica.discardTerms", TransactionId.class, Empty.class);

  static final RpcMethod<VersionCopy, CopiedVersions> COPY_VERSIONS =
      RpcMethod.ofBulk("replica.copyVersions", VersionCopy.class, CopiedVersions.class);

  static final RpcMethod<TermCopy, CopiedTerms> COPY_TERMS =
      RpcMethod.ofBulk("replica.copyTerms", TermCopy.class, CopiedTerms.class);

  /** Returns the keys that the receiver has durably and intact through the given position. */
  static final RpcMethod<Long, IntactSpans> LIST_INTACT_SPANS =
      RpcMethod.of("replica.listIntactSpans", Long.class, IntactSpans.class);

  private ReplicaMethods() {}
}

package org.nunatak.admin.backup;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import org.nunatak.admin.Digest;
import org.nunatak.admin.StatementReader;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * Searches the streams of a chain for proof that the cluster was rolled back between two of them.
 * Releases before 0.3.0 extended such a chain, whose IDs may then name the terms of the discarded
 * history. Not every rollback leaves a proof; see journal/bugs/04-backup-of-another-history.md.
 */
final class LegacyRollbackCheck {
  /** A rollback discards the last terms of a shard. The kinds of all shards take up to 64 MiB. */
  private static final int RETAINED_KIND_COUNT = 1 << 18;

  /** The ID tag of each shard's last terms, at their index modulo {@link #RETAINED_KIND_COUNT}. */
  private final byte[][] tagsByShard = new byte[TermIds.SHARD_COUNT][1];

  private final long[] termCounts = new long[TermIds.SHARD_COUNT];
  private final Map<String, Long> hashSumsBySegment = new HashMap<>();
  private LegacyManifest base = LegacyManifest.EMPTY;
  private long baseHashSum;
  private int baseNumber;

  /**
   * Throws {@link RollbackException} if {@code frame} cannot be of the same history as the earlier
   * frames.
   */
  void checkFrame(BackupFrame frame) {
    switch (frame) {
      case BackupFrame.Terms terms -> addTerms(terms.shard(), terms.terms());
      case BackupFrame.Statements statements -> addSegment(statements);
      case BackupFrame.End(LegacyManifest manifest) -> checkManifest(manifest);
      default -> {}
    }
  }

  private void addTerms(int shard, TermBatch terms) {
    for (int index = 0; index < terms.getCount(); index++) {
      int slot = (int) (termCounts[shard]++ % RETAINED_KIND_COUNT);
      if (slot == tagsByShard[shard].length) {
        tagsByShard[shard] = Arrays.copyOf(tagsByShard[shard], 2 * slot);
      }
      tagsByShard[shard][slot] =
          (byte) TermIds.getMintedTag(TermBytes.getKind(terms.data()[terms.getStart(index)]));
    }
  }

  private void addSegment(BackupFrame.Statements frame) {
    long[] quads = StatementReader.decodeQuads(frame.segment());
    long hashSum = 0;
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      hashSum +=
          Digest.hashQuad(quads[offset], quads[offset + 1], quads[offset + 2], quads[offset + 3]);
    }
    hashSumsBySegment.put(LegacyManifest.hashSegment(frame.segment()), hashSum);
    if (baseNumber > 0) {
      Arrays.stream(quads).filter(TermIds::isMinted).forEach(this::checkKind);
    }
  }

  private void checkKind(long id) {
    int shard = TermIds.getShard(id);
    long index = TermIds.getCounter(id);
    if (index < base.termCounts()[shard]
        && index >= termCounts[shard] - RETAINED_KIND_COUNT
        && tagsByShard[shard][(int) (index % RETAINED_KIND_COUNT)] != TermIds.getTag(id)) {
      throw createRollbackError(
          "term %d of shard %d is of another kind in each".formatted(index, shard));
    }
  }

  private void checkManifest(LegacyManifest manifest) {
    // Segments end with their range, so equal statements can have other segment hashes.
    hashSumsBySegment.keySet().retainAll(new HashSet<>(manifest.segmentHashes()));
    long hashSum = hashSumsBySegment.values().stream().mapToLong(Long::longValue).sum();
    if (manifest.snapshot() < base.snapshot()) {
      throw createRollbackError(
          "snapshot %d follows snapshot %d".formatted(manifest.snapshot(), base.snapshot()));
    }
    if (manifest.snapshot() == base.snapshot() && hashSum != baseHashSum) {
      throw createRollbackError("they have different statements at snapshot " + base.snapshot());
    }
    base = manifest;
    baseHashSum = hashSum;
    baseNumber++;
  }

  private RollbackException createRollbackError(String reason) {
    return new RollbackException(
        "the cluster was started from older copies of its data directories between backups %d and %d (%s)"
            .formatted(baseNumber, baseNumber + 1, reason));
  }

  /** The frames of a chain are of two histories. */
  static final class RollbackException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RollbackException(String message) {
      super(message);
    }
  }
}

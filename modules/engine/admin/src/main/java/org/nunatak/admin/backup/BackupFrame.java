package org.nunatak.admin.backup;

import java.util.List;
import org.nunatak.admin.MarkedVersions;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.Tag;
import org.nunatak.term.TermBatch;

/** One element of a data object or of a stream; see {@link BackupStream}. */
sealed interface BackupFrame {
  /** Consecutive terms of a shard. The frames of one shard are in order. */
  @Tag(0xFF79)
  record Terms(int shard, long firstIndex, TermBatch terms) implements BackupFrame {}

  /** An SPO segment of {@link StatementReader}. */
  @Tag(0x2BFE)
  record Statements(byte[] segment) implements BackupFrame {}

  /** Ends a data file of a {@link LegacyChain}. */
  @Tag(0xA636)
  record End(LegacyManifest manifest) implements BackupFrame {}

  /**
   * In the archive, an SPO segment with all versions that a record has of its statements. See
   * {@link MarkedVersions} for the second one, which only a record with a history has.
   */
  @Tag(0xB121)
  record Versions(byte[] segment, @Since(6) byte[] redundantSegment) implements BackupFrame {}

  /** In a restore stream, an SPO segment of the previous snapshot that the next one lacks. */
  @Tag(0xB122)
  record Retractions(byte[] segment) implements BackupFrame {}

  /** In a restore stream, ends the frames of a named snapshot. */
  @Tag(0xB123)
  record EndSnapshot(SnapshotName name) implements BackupFrame {}

  /** In a restore stream, the roles and the bindings of shapes. */
  @Tag(0xB125)
  record Rules(AccessRules accessRules, List<ShapeRules.Binding> shapeBindings)
      implements BackupFrame {}

  /** Ends a restore stream, so that a truncated one is never mistaken for a complete one. */
  @Tag(0xB124)
  record EndRestore(List<ShardDigest> termDigests) implements BackupFrame {
    long getTermCount() {
      return termDigests.stream().mapToLong(ShardDigest::termCount).sum();
    }
  }
}

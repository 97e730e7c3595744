package org.nunatak.admin;

import com.google.common.hash.Hashing;
import org.nunatak.runtime.Tag;
import org.nunatak.term.TermBatch;

/** One element of a backup stream; see {@link BackupStream}. */
public sealed interface BackupFrame {
  /** Consecutive terms of a shard. The frames of one shard are in order. */
  @Tag(0xFF79)
  record Terms(int shard, long firstIndex, TermBatch terms) implements BackupFrame {}

  /** An SPO segment of {@link StatementReader}. */
  @Tag(0x2BFE)
  record Statements(byte[] segment) implements BackupFrame {
    /** Returns the first 128 bits of the SHA-256 hash, in hexadecimal. */
    String computeHash() {
      return Hashing.sha256().hashBytes(segment).toString().substring(0, 32);
    }
  }

  /** Ends a stream, so that a truncated one is never mistaken for a complete one. */
  @Tag(0xA636)
  record End(BackupManifest manifest) implements BackupFrame {}
}

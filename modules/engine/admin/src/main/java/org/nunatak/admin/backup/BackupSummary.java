package org.nunatak.admin.backup;

import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Attribution;

/**
 * One backup of a chain.
 *
 * @param byteCount does not include the earlier backups
 * @param time null, like {@code user}, if release 0.1.0 wrote the backup
 */
public record BackupSummary(
    int number, long snapshot, long byteCount, @Nullable String time, @Nullable String user) {
  static BackupSummary createSummary(
      int number, long snapshot, long byteCount, @Nullable Attribution attribution) {
    return new BackupSummary(
        number,
        snapshot,
        byteCount,
        attribution == null ? null : attribution.formatTime(),
        attribution == null ? null : attribution.user());
  }
}

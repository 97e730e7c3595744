package org.nunatak.log;

import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;

/** Rebuilds a {@link LogOutline} from stored entries, superseded ones included, in write order. */
final class LogRecovery {
  private final LogOutline outline;
  private final LogBase base;

  /** An entry that does not continue the log. That is valid only if a later one supersedes it. */
  private @Nullable Entry detachedEntry;

  LogRecovery(LogOutline outline, LogBase base) {
    this.outline = outline;
    this.base = base;
    outline.reset(base);
  }

  void visitEntry(Entry entry) {
    long nextPosition = outline.getLastPosition() + 1;
    if (entry.position() <= outline.getBasePosition()) {
      outline.reset(base);
      detachedEntry = null;
    } else if (entry.position() < nextPosition
        || (entry.position() == nextPosition && entry.followsHash(outline.getLastHash()))) {
      outline.addEntry(entry);
      detachedEntry = null;
    } else if (detachedEntry == null) {
      detachedEntry = entry;
    }
  }

  void verifyContinuity() {
    if (detachedEntry != null) {
      throw new CorruptDataException(
          "log entry %d does not continue the log, which ends at position %d"
              .formatted(detachedEntry.position(), outline.getLastPosition()));
    }
  }
}

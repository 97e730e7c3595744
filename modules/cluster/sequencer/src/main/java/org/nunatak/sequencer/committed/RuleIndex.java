package org.nunatak.sequencer.committed;

import com.google.common.primitives.Longs;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LogRecord;

/**
 * Locates the retained log records that hold the roles, the bound shapes and the snapshot names.
 * Not thread-safe.
 */
final class RuleIndex {
  /** The positions of three records, which may be one checkpoint. */
  record Sources(long rolePosition, long bindingPosition, long namePosition) {
    long getFirstPosition() {
      return Longs.min(rolePosition, bindingPosition, namePosition);
    }

    long getLastPosition() {
      return Longs.max(rolePosition, bindingPosition, namePosition);
    }

    long[] listPositions() {
      return LongStream.of(rolePosition, bindingPosition, namePosition)
          .sorted()
          .distinct()
          .toArray();
    }
  }

  private final NavigableMap<Long, Sources> sourcesByPosition = new TreeMap<>();
  private Sources latest = new Sources(0, 0, 0);

  void applyRecord(LogRecord record, long position) {
    switch (record) {
      case LogRecord.Checkpoint _ -> latest = new Sources(position, position, position);
      case LogRecord.SetAccessRules _ ->
          latest = new Sources(position, latest.bindingPosition, latest.namePosition);
      case LogRecord.SetShapeBindings _ ->
          latest = new Sources(latest.rolePosition, position, latest.namePosition);
      case LogRecord.SetNamedSnapshots _ ->
          latest = new Sources(latest.rolePosition, latest.bindingPosition, position);
      default -> {
        return;
      }
    }
    if (latest.getFirstPosition() > 0) {
      sourcesByPosition.put(position, latest);
    }
  }

  void releaseBefore(long position) {
    sourcesByPosition.values().removeIf(sources -> sources.getFirstPosition() < position);
  }

  /** Returns a position from which the current rules hold. */
  long getLastPosition() {
    return latest.getLastPosition();
  }

  /**
   * Returns the sources of the rules at {@code position}, or the first retained ones. Returns null
   * if those rules are the current ones.
   */
  @Nullable Sources findEarlierSources(long position) {
    Map.Entry<Long, Sources> floor = sourcesByPosition.floorEntry(position);
    Map.Entry<Long, Sources> entry = floor != null ? floor : sourcesByPosition.firstEntry();
    return entry == null || entry.getValue().equals(latest) ? null : entry.getValue();
  }
}

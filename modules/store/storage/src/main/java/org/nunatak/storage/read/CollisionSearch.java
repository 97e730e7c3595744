package org.nunatak.storage.read;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Intersects the retractions of a sealed load with the changes in an interval of timestamps. It
 * looks up the smaller side in the other, so the repeated validation of a large load, for which the
 * leader holds back other writes, takes time by the changes since the previous one. Not
 * thread-safe.
 */
public final class CollisionSearch {
  private final SourceSelector changes;
  private final Predicate<long[]> hasChanged;
  private final LongSet replacedGraphIds = new LongOpenHashSet();
  private final boolean hasUnknownReplacements;

  /** Takes the parameters of {@link StoreView#createChangeTest}. */
  public CollisionSearch(
      LsmView view,
      long afterTimestamp,
      long throughTimestamp,
      List<GraphReplacement> replacements) {
    changes = view.selectChanges(IndexOrder.SPO, afterTimestamp, throughTimestamp);
    hasChanged = view.createChangeTest(afterTimestamp, throughTimestamp, replacements);
    replacements.forEach(
        replacement -> replacedGraphIds.addAll(LongList.of(replacement.graphIds())));
    hasUnknownReplacements = replacements.stream().anyMatch(GraphReplacement::isUnknown);
  }

  /**
   * Returns the first changed key in {@code interval} that the SPO {@code file} retracts, or null.
   */
  public @Nullable Key findCollision(SegmentFile file, KeyInterval interval) {
    Slice slice = Slice.of(file, 0);
    if (!slice.getBounds().overlaps(interval)) {
      return null;
    }
    KeyInterval bounds = slice.getBounds().intersect(interval);
    SourceSelector rows =
        new SourceSelector(SegmentIndex.EMPTY.addRun(List.of(slice)), List.of(), VersionFilter.ALL);
    // The statements that a replacement has kept have no version among the changes.
    if (hasUnknownReplacements || hasReplacedGraph(file.getSegment())) {
      return findChangedRetraction(rows, bounds);
    }
    VersionCursor cursor = changes.openVersionCursor(bounds);
    for (int changeCount = 0; cursor.advance(); changeCount++) {
      Key key = Key.of(cursor.row, 0);
      if (changeCount == file.getSegment().getRetractionCount()) {
        return findChangedRetraction(rows, new KeyInterval(key, bounds.end()));
      }
      if (findChangedRetraction(rows, new KeyInterval(key, key.getSuccessor())) != null) {
        return key;
      }
    }
    return null;
  }

  private @Nullable Key findChangedRetraction(SourceSelector rows, KeyInterval interval) {
    VersionCursor cursor = rows.openVersionCursor(interval);
    while (cursor.advance()) {
      if (Rows.isRetraction(cursor.getVersion()) && hasChanged.test(cursor.row)) {
        return Key.of(cursor.row, 0);
      }
    }
    return null;
  }

  private boolean hasReplacedGraph(Segment segment) {
    if (replacedGraphIds.isEmpty()) {
      return false;
    }
    Block block = new Block();
    long[] graphIds = new long[BLOCK_ROW_COUNT];
    for (int row = 0; row < segment.getRowCount(); row += BLOCK_ROW_COUNT) {
      int rowCount = Math.min(BLOCK_ROW_COUNT, segment.getRowCount() - row);
      block.loadRow(segment, row);
      block.decodeColumn(Rows.KEY_WIDTH - 1, 0, rowCount, graphIds, 0);
      for (int index = 0; index < rowCount; index++) {
        if (replacedGraphIds.contains(graphIds[index])) {
          return true;
        }
      }
    }
    return false;
  }
}

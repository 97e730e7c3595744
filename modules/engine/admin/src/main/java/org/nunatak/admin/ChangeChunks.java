package org.nunatak.admin;

import java.util.function.Consumer;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.StoreView.VersionChunk;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.SegmentEncoder;

/** Derives changes from the versions of a replica, as chunks in the key order of one index. */
final class ChangeChunks {
  private static final int READ_BYTE_LIMIT = 1 << 20;

  private ChangeChunks() {}

  /**
   * Encodes the changes in {@code window} that pass {@code selector}, for a prefix of {@code span}.
   */
  static VersionChunk exportChunk(
      StoreView view, Span span, Window window, ChangeSelector selector) {
    IndexOrder order = span.keyspace().getOrder();
    // Fails if the start of the window is collected, which exportVersions accepts for 0.
    StatementCursor startCursor = view.openCursor(order, window.after());
    VersionChunk versions =
        view.exportVersions(
            order, span.interval(), window.after(), window.through(), READ_BYTE_LIMIT);
    SegmentEncoder encoder = new SegmentEncoder();
    SegmentReader reader = new SegmentReader(versions.data());
    // The versions of a key descend by timestamp.
    for (boolean hasRow = reader.next(); hasRow; ) {
      Key key = reader.getKey();
      long timestamp = reader.getTimestamp();
      boolean isRetraction = reader.isRetraction();
      boolean hasOlderVersion;
      // Skips the retraction of a statement that the same commit adds, which has no effect.
      do {
        hasRow = reader.next();
        hasOlderVersion = hasRow && reader.getKey().equals(key);
      } while (hasOlderVersion && reader.getTimestamp() == timestamp);
      if (!selector.includesQuad(toQuad(order, key))) {
        continue;
      }
      if (selector.isNet()) {
        boolean wasPresent = hasOlderVersion ? !reader.isRetraction() : hasKey(startCursor, key);
        if (wasPresent != isRetraction) {
          continue;
        }
      }
      encoder.addVersion(key.toArray(), Rows.encodeVersion(timestamp, isRetraction));
    }
    return new VersionChunk(encoder.finish(), versions.end());
  }

  static void decodeChunk(VersionChunk chunk, IndexOrder order, Consumer<Change> consumer) {
    for (SegmentReader reader = new SegmentReader(chunk.data()); reader.next(); ) {
      consumer.accept(
          new Change(reader.getTimestamp(), toQuad(order, reader.getKey()), reader.isRetraction()));
    }
  }

  static boolean hasKey(StatementCursor cursor, Key key) {
    cursor.seek(key.toArray(), key.getSuccessor().toArray());
    return cursor.read(new long[IndexOrder.COLUMN_COUNT][], 0, 1) > 0;
  }

  static Key toQuad(IndexOrder order, Key key) {
    long[] columns = key.toArray();
    long[] quad = new long[columns.length];
    for (int column = 0; column < columns.length; column++) {
      quad[order.getQuadColumn(column)] = columns[column];
    }
    return Key.of(quad, 0);
  }
}

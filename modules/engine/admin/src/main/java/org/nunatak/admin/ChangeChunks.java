package org.nunatak.admin;

import java.util.function.BooleanSupplier;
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

  @FunctionalInterface
  private interface VersionPredicate {
    /** {@code wasPresent} may seek the statement in the store. */
    boolean includesVersion(Key key, boolean isRetraction, BooleanSupplier wasPresent);
  }

  /** Looks up ascending keys. A load mostly has new subjects, each of which takes one seek. */
  private static final class PresenceTest {
    private final StatementCursor cursor;
    private long prefix = -1;
    private boolean hasPrefix;

    PresenceTest(StatementCursor cursor) {
      this.cursor = cursor;
    }

    boolean isPresent(Key key) {
      if (key.first() != prefix) {
        prefix = key.first();
        hasPrefix = hasRow(cursor, key, new Key(prefix + 1, 0, 0, 0));
      }
      return hasPrefix && hasKey(cursor, key);
    }
  }

  private ChangeChunks() {}

  /**
   * Encodes the changes in {@code window} that pass {@code selector}, for a prefix of {@code span}.
   */
  static VersionChunk exportChunk(
      StoreView view, Span span, Window window, ChangeSelector selector) {
    IndexOrder order = span.keyspace().getOrder();
    // Fails if the start of the window is collected, which exportVersions accepts for 0.
    PresenceTest presence = new PresenceTest(view.openCursor(order, window.after()));
    VersionChunk versions =
        view.exportVersions(
            order, span.interval(), window.after(), window.through(), READ_BYTE_LIMIT);
    return new VersionChunk(
        selectVersions(
                versions,
                presence,
                (key, isRetraction, wasPresent) ->
                    selector.includesQuad(toQuad(order, key))
                        && (!selector.isNet() || wasPresent.getAsBoolean() == isRetraction))
            .finish(),
        versions.end());
  }

  /** Encodes the SPO versions in {@code window} for a prefix of {@code span}. */
  static MarkedVersions.Chunk exportMarkedChunk(StoreView view, Span span, Window window) {
    PresenceTest presence = new PresenceTest(view.openCursor(IndexOrder.SPO, window.after()));
    VersionChunk versions =
        view.exportVersions(
            IndexOrder.SPO, span.interval(), window.after(), window.through(), READ_BYTE_LIMIT);
    SegmentEncoder redundant =
        selectVersions(
            versions,
            presence,
            (_, isRetraction, wasPresent) -> wasPresent.getAsBoolean() != isRetraction);
    return new MarkedVersions.Chunk(
        new MarkedVersions(
            versions.data(), redundant.getRowCount() == 0 ? new byte[0] : redundant.finish()),
        versions.end());
  }

  private static SegmentEncoder selectVersions(
      VersionChunk versions, PresenceTest presenceAtStart, VersionPredicate predicate) {
    SegmentEncoder encoder = new SegmentEncoder();
    SegmentReader reader = new SegmentReader(versions.data());
    BooleanSupplier olderVersionIsAdd = () -> !reader.isRetraction();
    // The versions of a key descend by timestamp.
    for (boolean hasRow = reader.next(); hasRow; ) {
      Key key = reader.getKey();
      long timestamp = reader.getTimestamp();
      boolean isRetraction = reader.isRetraction();
      boolean hasOlderVersion;
      // Skips the retraction of a statement that the same commit adds, which has no effect.
      do {
        hasRow = reader.next();
        hasOlderVersion = hasRow && !reader.isNewKey();
      } while (hasOlderVersion && reader.getTimestamp() == timestamp);
      if (predicate.includesVersion(
          key,
          isRetraction,
          hasOlderVersion ? olderVersionIsAdd : () -> presenceAtStart.isPresent(key))) {
        encoder.addVersion(key.toArray(), Rows.encodeVersion(timestamp, isRetraction));
      }
    }
    return encoder;
  }

  static void decodeChunk(VersionChunk chunk, IndexOrder order, Consumer<Change> consumer) {
    for (SegmentReader reader = new SegmentReader(chunk.data()); reader.next(); ) {
      consumer.accept(
          new Change(reader.getTimestamp(), toQuad(order, reader.getKey()), reader.isRetraction()));
    }
  }

  static boolean hasKey(StatementCursor cursor, Key key) {
    return hasRow(cursor, key, key.getSuccessor());
  }

  private static boolean hasRow(StatementCursor cursor, Key start, Key end) {
    cursor.seek(start.toArray(), end.toArray());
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

package org.nunatak.admin;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.segment.Segment;

/**
 * SPO versions that tell their net changes without the store.
 *
 * @param redundantSegment those of {@code segment} that add a present statement or retract an
 *     absent one; empty if there is none
 */
public record MarkedVersions(byte[] segment, byte[] redundantSegment) {
  /** The versions of the keys before {@code end}. */
  public record Chunk(MarkedVersions versions, Key end) {}

  @FunctionalInterface
  public interface ChangeVisitor {
    void visitChange(ChangeFeed.Change change, boolean isNet);
  }

  /** Registers the read of a window's versions, which needs cluster version 6. */
  public static RangeReader.Operation<ChangeFeed.Window, Chunk> registerRead(AdminReads reads) {
    return reads.registerScan(
        RpcMethod.ofBulk("admin.readMarkedVersions", ChangeFeed.Window.class, Chunk.class),
        (read, spans, window) ->
            ChangeChunks.exportMarkedChunk(read.getView(), spans.getFirst(), window));
  }

  /** Visits the changes of the keys in {@code interval}, in key order. */
  public void visitChanges(KeyInterval interval, ChangeVisitor visitor) {
    SegmentReader redundant = openReader(redundantSegment, interval);
    boolean hasRedundantRow = redundant.next();
    long timestamp = 0;
    for (SegmentReader reader = openReader(segment, interval); reader.next(); ) {
      // An add precedes the retraction of the same commit, and wins.
      if (!reader.isNewKey() && reader.getTimestamp() == timestamp) {
        continue;
      }
      timestamp = reader.getTimestamp();
      Key key = reader.getKey();
      boolean isRedundant =
          hasRedundantRow
              && redundant.getTimestamp() == timestamp
              && redundant.getKey().equals(key);
      if (isRedundant) {
        hasRedundantRow = redundant.next();
      }
      visitor.visitChange(
          new ChangeFeed.Change(timestamp, key, reader.isRetraction()), !isRedundant);
    }
  }

  private static SegmentReader openReader(byte[] bytes, KeyInterval interval) {
    return new SegmentReader(
        bytes.length == 0
            ? List.of()
            : List.of(new Segment(MemorySegment.ofArray(bytes), "versions")),
        interval);
  }
}

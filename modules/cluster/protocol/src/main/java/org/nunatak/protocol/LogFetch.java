package org.nunatak.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.Tag;

/**
 * A request for the log after a position, filtered to one node. The server holds it briefly if
 * there is nothing to return.
 *
 * @param afterHash the log hash at {@code afterPosition}
 * @param afterLeadershipId see {@link Lineage.Point}
 * @param filterVersion identifies the spans that the node follows, or is {@link #UNFILTERED}
 * @param filter those spans; omitted while the server is expected to remember them
 */
public record LogFetch(
    long nodeId,
    long afterPosition,
    long afterHash,
    long afterLeadershipId,
    long filterVersion,
    @Nullable List<Span> filter) {

  /**
   * A subscriber that is further behind has been absent. No commit is likely to wait for it, so it
   * catches up over the bulk connection and at a low priority.
   */
  public static final int BACKLOG_ENTRY_COUNT = 1 << 13;

  public static final RpcMethod<LogFetch, Response> METHOD =
      RpcMethod.ofControl("log.fetch", LogFetch.class, Response.class);

  /** The filter version that asks for the changes of all keys, and needs no filter. */
  public static final long UNFILTERED = -1;

  public boolean isUnfiltered() {
    return filterVersion == UNFILTERED;
  }

  /** Returns the request that follows this one at the same server. */
  public LogFetch continueAfter(long position, long hash) {
    return new LogFetch(nodeId, position, hash, Lineage.UNKNOWN_LEADERSHIP, filterVersion, null);
  }

  public Lineage.Point getPoint() {
    return new Lineage.Point(afterLeadershipId, afterPosition, afterHash);
  }

  /** The answer to a fetch. */
  public sealed interface Response {}

  /** An answer that advances the node to {@link #position}, where the log has {@link #hash}. */
  public sealed interface Advance extends Response {
    long position();

    long hash();
  }

  /** An encoded {@link LogRecord}, reduced to what passes the filter. */
  public record Entry(long position, byte[] payload) {}

  /**
   * Everything that passes the filter up to {@code position}.
   *
   * @param changesRanges whether the last entry may change the node's spans; a batch ends there
   *     because the filter changes with them
   * @param changedPredicates the {@link ChangeSummary#predicates} of the unfiltered entries
   * @param changedKeys their {@link ChangeSummary#keys}
   */
  @Tag(0xC678)
  public record Batch(
      List<Entry> entries,
      long position,
      long hash,
      boolean changesRanges,
      @Since(4) long @Nullable [] changedPredicates,
      @Since(6) int @Nullable [] changedKeys)
      implements Advance {
    /** Creates a batch without a summary. */
    public Batch(List<Entry> entries, long position, long hash, boolean changesRanges) {
      this(entries, position, hash, changesRanges, null, null);
    }

    public ChangeSummary getChanges() {
      return new ChangeSummary(changedPredicates, changedKeys);
    }

    /** Returns the part of this batch that a replica stores. */
    public Batch withoutChanges() {
      return new Batch(entries, position, hash, changesRanges);
    }
  }

  /**
   * The node is new or behind the retained log, and must copy what it lacks at {@code position}.
   */
  @Tag(0xABBC)
  public record Reset(ClusterMetadata metadata, long position, long hash) implements Advance {}

  /** A reset with the lineage at its position. Only older write-ahead logs hold one without. */
  @Tag(0x6848)
  public record LineageReset(Reset reset, Lineage lineage) implements Advance {
    @Override
    public long position() {
      return reset.position();
    }

    @Override
    public long hash() {
      return reset.hash();
    }
  }

  /** The server has nothing after the position yet. */
  public record Idle() implements Response {}

  /** The request must be repeated with its filter. */
  public record FilterRequired() implements Response {}

  /** The next entry would delay the heartbeats, so it must be fetched on the bulk channel. */
  public record BulkRequired() implements Response {}

  /** The node has applied an entry that differs from the server's. */
  public record Diverged() implements Response {}

  /** The server cannot serve the position, so the node must fetch from another one. */
  public record Unavailable() implements Response {}

  /** An unfiltered entry, with the log hash at its position. */
  public record HashedEntry(long position, long hash, byte[] payload) {}

  /**
   * One or more consecutive entries for a relay.
   *
   * @param isContinuation false if the entries replace those that the relay has
   */
  public record Tail(List<HashedEntry> entries, boolean isContinuation) implements Response {}

  /**
   * Continues the stream of a replica with commits and terms that may still be uncommitted. The
   * replica fsyncs them, and applies them once they are committed.
   *
   * @param batch ends at the position of the request if only {@code committedPosition} has advanced
   * @param committedPosition the entries of the stream are committed through this position
   */
  @Since(6)
  public record TentativeBatch(Batch batch, long committedPosition) implements Response {}

  /** Like {@link TentativeBatch}, for a relay. */
  @Since(6)
  public record TentativeTail(List<HashedEntry> entries, long committedPosition)
      implements Response {}
}

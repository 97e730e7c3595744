package org.nunatak.protocol;

import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;

/**
 * Data that a node must copy from a peer, because the log does not deliver it.
 *
 * @param afterTimestamp the node has every version of the span up to this timestamp
 * @param throughPosition the log delivers everything after this position
 */
public record Gap(Span span, long afterTimestamp, long throughPosition) {
  public Gap withSpan(Span newSpan) {
    return new Gap(newSpan, afterTimestamp, throughPosition);
  }

  /** Encodes the versions that fill the start of this gap. {@code view} must have all of them. */
  public TransferChunk exportChunk(StoreView view, int byteLimit) {
    // A full copy takes all versions, because compaction may have merged older into newer ones.
    long throughTimestamp = afterTimestamp == 0 ? Long.MAX_VALUE : throughPosition;
    return view.exportChunk(
        span.keyspace().getOrder(), span.interval(), afterTimestamp, throughTimestamp, byteLimit);
  }

  /** Returns whether both gaps lack the same timestamps. */
  public boolean hasSameCause(Gap other) {
    return afterTimestamp == other.afterTimestamp && throughPosition == other.throughPosition;
  }

  /** Returns whether data of {@code otherSpan} up to {@code position} may be missing. */
  public boolean affects(Span otherSpan, long position) {
    return afterTimestamp < position && span.overlaps(otherSpan);
  }
}

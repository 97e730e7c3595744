package org.nunatak.sequencer.committed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.protocol.LogRecord;
import org.nunatak.storage.read.GraphReplacement;

/**
 * The replacements after the watermark. The replicas have no version of the statements that those
 * kept, so they need this list to find the collisions with them.
 */
public final class ReplacementIndex {
  /** The records of one replacement have disjoint graphs. */
  private record PartId(long timestamp, long firstGraphId) {}

  /** {@code position} is that of the last record of {@code replacement}. */
  private record Part(GraphReplacement replacement, long position) {}

  private final Map<PartId, Part> partsById = new LinkedHashMap<>();
  private final List<LogRecord.ReplaceGraphs> pendingRecords = new ArrayList<>();
  private long lastPosition;

  /** Takes the next entry of the log that has a record. */
  public void applyRecord(LogRecord record, long position) {
    // A new leader begins with an empty entry.
    if (position != lastPosition + 1) {
      pendingRecords.clear();
    }
    lastPosition = position;
    switch (record) {
      case LogRecord.ReplaceGraphs pending -> pendingRecords.add(pending);
      case LogRecord.Publish _ -> {
        for (LogRecord.ReplaceGraphs pending : pendingRecords) {
          addPart(
              new GraphReplacement(position, pending.baseSnapshot(), pending.graphIds()), position);
        }
        pendingRecords.clear();
      }
      case LogRecord.RetainReplacement(GraphReplacement replacement) ->
          addPart(replacement, position);
      case LogRecord.SetWatermark(long watermark) ->
          partsById.keySet().removeIf(id -> id.timestamp() <= watermark);
      default -> {}
    }
  }

  /** Returns the replacements after {@code afterTimestamp}, which is not below the watermark. */
  public List<GraphReplacement> listAfter(long afterTimestamp) {
    return partsById.values().stream()
        .map(Part::replacement)
        .filter(replacement -> replacement.timestamp() > afterTimestamp)
        .toList();
  }

  /**
   * Returns the highest watermark through {@code timestamp} at which replicas can still tell what
   * the later replacements have kept from what others added while those ran.
   */
  public long limitWatermark(long timestamp) {
    return listAfter(timestamp).stream()
        .mapToLong(GraphReplacement::baseSnapshot)
        .reduce(timestamp, Math::min);
  }

  /**
   * Returns the records that must be in the log before it releases its entries through {@code
   * lastReleasedPosition}.
   */
  public List<LogRecord.RetainReplacement> createRetainingRecords(
      long lastReleasedPosition, long watermark) {
    return partsById.values().stream()
        .filter(part ->
            part.position() <= lastReleasedPosition && part.replacement().timestamp() > watermark)
        .map(part -> new LogRecord.RetainReplacement(part.replacement()))
        .toList();
  }

  private void addPart(GraphReplacement replacement, long position) {
    partsById.put(
        new PartId(replacement.timestamp(), replacement.graphIds()[0]),
        new Part(replacement, position));
  }
}

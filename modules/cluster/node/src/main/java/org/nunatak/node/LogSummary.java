package org.nunatak.node;

import java.util.List;
import java.util.OptionalLong;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.Tag;

/**
 * The retained log of a stopped voter.
 *
 * @param commitPosition the position through which the node's files prove the entries to be
 *     committed; a later leader may have replaced the others
 * @param lastHashes the log hashes at the last positions, up to {@code lastPosition}
 * @param metadata the state after the last entry
 * @param events in log order, the entries that not every replica can apply, and the changes of the
 *     rules
 */
public record LogSummary(
    long firstPosition,
    long commitPosition,
    long lastPosition,
    long lastTerm,
    long[] lastHashes,
    ClusterMetadata metadata,
    List<Event> events,
    RecentOutcomes outcomes) {

  /** An entry whose effect depends on more than the earlier entries. */
  public sealed interface Event {
    long position();
  }

  /** A {@link LogRecord.ReplaceRanges}. */
  @Tag(0x4A61)
  public record RangeChange(long position, List<Range> ranges) implements Event {}

  /** A {@link LogRecord.Publish}. */
  @Tag(0xAF30)
  public record Publication(long position, long loadId, List<LogRecord.StagedSpan> spans)
      implements Event {}

  /** A {@link LogRecord.InternStaged}. */
  @Tag(0x6497)
  public record StagedInterning(long position, TransactionId id, List<Span> spans)
      implements Event {}

  /** A {@link LogRecord.Intern} that may be uncommitted. */
  @Tag(0xC1E2)
  public record Interning(long position, long[] predictedIds) implements Event {}

  /** A {@link LogRecord.Checkpoint} that may be uncommitted. */
  @Tag(0x5895)
  public record MetadataCheckpoint(long position) implements Event {}

  /** A {@link LogRecord.SkipStagedTerms}. */
  @Tag(0xC82B)
  public record SkippedTerms(long position, TransactionId batchId, long[] fingerprints)
      implements Event {}

  /** The bindings of shapes and the roles from {@code position} on. */
  @Since(5)
  @Tag(0x5AC2)
  public record RuleChange(long position, ShapeRules shapeRules, AccessRules accessRules)
      implements Event {}

  /**
   * The first record of a leadership, which has replaced the entries from {@code firstPosition} on.
   */
  @Since(6)
  @Tag(0x1EAD)
  public record LeadershipStart(long position, long firstPosition) implements Event {}

  OptionalLong findHash(long position) {
    long index = lastHashes.length - 1 - (lastPosition - position);
    return index >= 0 && index < lastHashes.length
        ? OptionalLong.of(lastHashes[(int) index])
        : OptionalLong.empty();
  }

  /** Returns the events after {@code afterPosition}, through {@code throughPosition}. */
  List<Event> listEvents(long afterPosition, long throughPosition) {
    return events.stream()
        .filter(event -> event.position() > afterPosition && event.position() <= throughPosition)
        .toList();
  }
}

package org.nunatak.sequencer.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.nunatak.protocol.LogRecord;
import org.nunatak.runtime.DiskAccount;

/**
 * The leader's side of each node's {@link DiskAccount}: the reported space, less what the records
 * after that report will take. Every record counts against every node until it has reported again.
 */
public final class DiskSpaceTracker {
  /** The log, the write-ahead log and the two parts of the estimate of the next checkpoint. */
  private static final int COPY_COUNT = 4;

  private static final int RECORD_OVERHEAD_BYTES = 64;
  private static final int SAMPLE_INTERVAL_BYTES = 64 << 10;
  private static final int SAMPLE_COUNT_LIMIT = 4096;

  /**
   * A node's last report.
   *
   * @param includedBytes the part of {@link #appendedBytes} that the node had stored
   * @param weight the factor by which later records count against {@code availableBytes}
   */
  private record Report(long availableBytes, long includedBytes, int weight) {
    /** Returns the highest value of {@link #appendedBytes} that leaves {@code floorBytes}. */
    long computeAppendLimit(long floorBytes) {
      return includedBytes + Math.floorDiv(availableBytes - floorBytes, weight);
    }
  }

  private final Map<Long, Report> reportsByNode = new HashMap<>();
  private final NavigableMap<Long, Long> appendedBytesByPosition = new TreeMap<>(Map.of(0L, 0L));

  /** The estimated disk space of all records of this leadership. */
  private long appendedBytes;

  private long lastSampleBytes;

  /** The lowest limit of any node for {@link DiskAccount.Floor#GROWTH}. */
  private long minAppendLimit = Long.MAX_VALUE;

  void addRecord(LogRecord record, long position) {
    appendedBytes += estimateDiskBytes(record);
    if (appendedBytes - lastSampleBytes >= SAMPLE_INTERVAL_BYTES) {
      lastSampleBytes = appendedBytes;
      appendedBytesByPosition.put(position, appendedBytes);
      if (appendedBytesByPosition.size() > SAMPLE_COUNT_LIMIT) {
        appendedBytesByPosition.pollFirstEntry();
      }
    }
  }

  /**
   * Records that a node has {@code availableBytes} after the records through {@code position}, on a
   * disk that {@code diskUserCount} nodes may share.
   */
  void addReport(long nodeId, long availableBytes, long position, int diskUserCount) {
    long includedBytes =
        Objects.requireNonNullElse(
                appendedBytesByPosition.floorEntry(position), appendedBytesByPosition.firstEntry())
            .getValue();
    reportsByNode.put(
        nodeId,
        new Report(
            availableBytes, includedBytes, DiskAccount.COMMIT_SHARE_DIVISOR * diskUserCount));
    updateMinAppendLimit();
  }

  /** Counts a node that an earlier leader knew to be low on space as full, until it reports. */
  public void requireReport(long nodeId) {
    addReport(nodeId, 0, 0, 1);
  }

  void removeNodes(Predicate<Long> hasLeft) {
    if (reportsByNode.keySet().removeIf(hasLeft)) {
      updateMinAppendLimit();
    }
  }

  /** Returns true only if {@link #hasSpace} holds for all nodes and floors. Takes constant time. */
  public boolean hasSpaceOnAllNodes(LogRecord record) {
    return appendedBytes + estimateDiskBytes(record) <= minAppendLimit;
  }

  /** Returns whether {@code record} leaves {@code floor} to a node, or that has not reported. */
  boolean hasSpace(long nodeId, LogRecord record, DiskAccount.Floor floor) {
    Report report = reportsByNode.get(nodeId);
    // The record itself is not weighted, so that a single deletion can reach the floor.
    return report == null
        || appendedBytes
            <= report.computeAppendLimit(floor.getByteCount() + estimateDiskBytes(record));
  }

  private void updateMinAppendLimit() {
    minAppendLimit =
        reportsByNode.values().stream()
            .mapToLong(report -> report.computeAppendLimit(DiskAccount.Floor.GROWTH.getByteCount()))
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** The data of staged terms and of a publication is on the disks already. */
  private static long estimateDiskBytes(LogRecord record) {
    long dataBytes =
        switch (record) {
          case LogRecord.Commit commit ->
              (long) Long.BYTES * (commit.adds().length + commit.retractions().length);
          case LogRecord.Intern intern -> intern.terms().getByteCount();
          default -> 0;
        };
    return COPY_COUNT * (dataBytes + RECORD_OVERHEAD_BYTES);
  }
}

package org.nunatak.sparql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Lineage;
import org.nunatak.query.ReadRecorder;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Since;

/** The calls by which one node runs a client's query on another and pulls its serialized result. */
final class ForwardMessages {
  static final RpcMethod<Query, Part> START =
      RpcMethod.of("sparql.forward", Query.class, Part.class);

  /** Takes the query ID, and returns the next part. */
  static final RpcMethod<Long, Part> CONTINUE =
      RpcMethod.ofBulk("sparql.forward.continue", Long.class, Part.class);

  /** Takes the query ID. */
  static final RpcMethod<Long, Empty> CANCEL =
      RpcMethod.of("sparql.forward.cancel", Long.class, Empty.class);

  /** The size of each part of a result but the last. */
  static final int PART_BYTES = 512 << 10;

  /**
   * What decides the result beside the text. {@code prefixHash} stands for the sender's default
   * prefixes.
   */
  record Options(
      @Nullable Long snapshot,
      List<String> defaultGraphs,
      List<String> namedGraphs,
      boolean unionGraph,
      boolean usesInference,
      GraphScope readableGraphs,
      String baseIri,
      long prefixHash,
      ResultFormat format,
      boolean isForSpreadsheets) {}

  /**
   * A query of a client whom the sender has authorized.
   *
   * @param memoryUser the user whose share of the memory the query takes
   * @param holderRequest present if the receiver should have the columns of the query, and
   *     otherwise it takes the snapshot
   */
  record Query(
      long id,
      long senderId,
      String text,
      Options options,
      String user,
      String memoryUser,
      long timeoutNanos,
      @Nullable HolderRequest holderRequest) {}

  /**
   * The terms on which a holder runs a query.
   *
   * @param timestamp an issued snapshot
   * @param maxQueueNanos the holder refuses if its queries wait longer than this
   * @param reportsReads whether the sender has yet to validate the result for a later snapshot
   */
  record HolderRequest(
      long timestamp,
      long maxQueueNanos,
      @Since(value = 6, ignorable = true) boolean reportsReads) {}

  /** The timestamps from {@code first} through {@code last}. */
  record SnapshotInterval(long first, long last) {}

  /**
   * What a holder reports at the end of a result.
   *
   * @param validity the requested snapshot, which only cluster version 5 reads
   * @param knownPoint the end of the holder's history, which includes that snapshot
   * @param reads covers all statements on which the result depends, if it was requested
   */
  record HolderReport(
      SnapshotInterval validity,
      Lineage.Point knownPoint,
      long executionNanos,
      boolean isLong,
      @Since(value = 6, ignorable = true) ReadRecorder.@Nullable Reads reads) {}

  /**
   * The next bytes of the result at {@code timestamp}. A holder's last part has a {@code report}.
   */
  record Part(long timestamp, byte[] data, boolean isLast, @Nullable HolderReport report) {}

  private ForwardMessages() {}
}

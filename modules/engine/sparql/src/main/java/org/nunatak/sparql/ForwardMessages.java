package org.nunatak.sparql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/** The calls by which one node runs a client's query on another and pulls its serialized result. */
final class ForwardMessages {
  static final RpcMethod<Query, Part> START =
      RpcMethod.of("sparql.delegate", Query.class, Part.class);

  /** Takes the query ID, and returns the next part. */
  static final RpcMethod<Long, Part> CONTINUE =
      RpcMethod.ofBulk("sparql.delegate.continue", Long.class, Part.class);

  /** Takes the query ID. */
  static final RpcMethod<Long, Empty> CANCEL =
      RpcMethod.of("sparql.delegate.cancel", Long.class, Empty.class);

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
   */
  record Query(
      long id,
      long senderId,
      String text,
      Options options,
      String user,
      String memoryUser,
      long timeoutNanos) {}

  /** The next bytes of the result at {@code timestamp}. */
  record Part(long timestamp, byte[] data, boolean isLast) {}

  private ForwardMessages() {}
}

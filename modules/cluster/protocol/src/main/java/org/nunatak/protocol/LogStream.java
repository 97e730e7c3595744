package org.nunatak.protocol;

import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/**
 * A log fetch that the server repeats by itself, so that an entry never waits for the subscriber's
 * next request. The server pushes each batch but the last, which is the response to the call. A
 * subscriber that misses a part starts a new stream, which ends the old one.
 *
 * @param number identifies the stream among those of its subscriber
 */
public record LogStream(LogFetch fetch, Peer subscriber, long number) {
  /** The answer to the fetch after {@code afterPosition}, where the log has {@code afterHash}. */
  public record Part(
      long number,
      long afterPosition,
      long afterHash,
      long filterVersion,
      LogFetch.Response response) {
    public static Part of(long number, LogFetch fetch, LogFetch.Response response) {
      return new Part(
          number, fetch.afterPosition(), fetch.afterHash(), fetch.filterVersion(), response);
    }
  }

  /** The messages of one kind of stream. */
  public record Methods(RpcMethod<LogStream, Part> open, RpcMethod<Part, Empty> push) {
    Methods(String name) {
      this(
          RpcMethod.ofControl(name + ".open", LogStream.class, Part.class),
          RpcMethod.ofControl(name + ".push", Part.class, Empty.class));
    }

    /** Returns the method that fetches one part after {@link LogFetch.BulkRequired}. */
    public RpcMethod<LogStream, Part> createBulkMethod() {
      return RpcMethod.ofBulk(open.name() + ".bulk", LogStream.class, Part.class);
    }
  }

  /** The whole log, from a voter to a relay. */
  public static final Methods TO_RELAY = new Methods("log.stream");

  /** One node's part of the log, from a relay to that node. */
  public static final Methods TO_REPLICA = new Methods("relay.stream");

  /** One node's part of the log, from a voter of a cluster without relays. */
  public static final Methods FROM_VOTER =
      new Methods(new Methods("voter.stream").open(), TO_REPLICA.push());
}

package org.nunatak.cluster;

import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;

/** The stored form of a log entry: a record, or an outcome with the request that it answers. */
public sealed interface LogPayload permits LogRecord, LogPayload.BoundOutcome {
  Codec<LogPayload> CODEC = Codecs.of(LogPayload.class);

  /** The outcome of a request with an idempotency key. Only the leader reads {@code binding}. */
  record BoundOutcome(LogRecord.Outcome outcome, RequestBinding binding) implements LogPayload {}

  default LogRecord getRecord() {
    return this instanceof BoundOutcome bound ? bound.outcome() : (LogRecord) this;
  }
}

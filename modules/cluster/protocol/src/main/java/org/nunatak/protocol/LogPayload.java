package org.nunatak.protocol;

import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Tag;

/** The stored form of a log entry: a record, alone or with details that only log voters read. */
public sealed interface LogPayload extends StoredPayload
    permits LogRecord, LogPayload.BoundOutcome, LogPayload.AttributedRecord {
  Codec<LogPayload> CODEC = new LogPayloadCodec();

  /** An abort, or a commit of release 0.1.0, of a request with an idempotency key. */
  @Tag(0xC268)
  record BoundOutcome(LogRecord.Outcome outcome, RequestBinding binding) implements LogPayload {}

  /** A commit, publication, change of rules or names, checkpoint or clock record, with its time. */
  @Tag(0x779F)
  record AttributedRecord(
      LogRecord record, @Nullable RequestBinding binding, Attribution attribution)
      implements LogPayload {}

  default LogRecord getRecord() {
    return switch (this) {
      case AttributedRecord attributed -> attributed.record();
      case BoundOutcome bound -> bound.outcome();
      case LogRecord record -> record;
    };
  }

  default @Nullable RequestBinding getBinding() {
    return switch (this) {
      case AttributedRecord attributed -> attributed.binding();
      case BoundOutcome bound -> bound.binding();
      case LogRecord _ -> null;
    };
  }
}

package org.nunatak.rpc;

import io.netty.buffer.ByteBuf;
import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.StoreException;

/**
 * One message on a connection.
 *
 * <p>Layout, big-endian: kind (1 byte), payload length (4), call ID (8), cluster ID (8), sender ID
 * (8), receiver ID (8), method ID (4), cluster version (1), payload.
 */
record MessageFrame(Kind kind, long callId, RequestHeader header, ByteChunks payload) {
  enum Kind {
    CALL,
    ONE_WAY,
    RESPONSE,
    FAILURE
  }

  private record Failure(StoreException.Code code, String message) {}

  static final int HEADER_BYTES = 42;
  static final int MAX_PAYLOAD_BYTES = 256 << 20;

  private static final Kind[] KINDS = Kind.values();
  private static final RequestHeader NO_HEADER = new RequestHeader(0, 0, 0, 0, 0);
  private static final Codec<Failure> FAILURE_CODEC = Codecs.of(Failure.class);

  static MessageFrame createResponse(long callId, RequestHeader header, ByteChunks payload) {
    return new MessageFrame(Kind.RESPONSE, callId, header, payload);
  }

  static MessageFrame createFailure(long callId, StoreException failure) {
    ByteChunks payload =
        FAILURE_CODEC.encodeChunks(
            new Failure(failure.getCode(), String.valueOf(failure.getMessage())));
    return new MessageFrame(Kind.FAILURE, callId, NO_HEADER, payload);
  }

  /** Returns the payload length in the header at the start of {@code input}, which stays unread. */
  static int peekPayloadLength(ByteBuf input) {
    int length = input.getInt(input.readerIndex() + 1);
    if (length < 0 || length > MAX_PAYLOAD_BYTES) {
      throw new CorruptDataException(describeExcess(length));
    }
    return length;
  }

  /** Reads a header and returns its frame, whose payload the caller fills. */
  static MessageFrame readHeader(ByteBuf input) {

    int length = peekPayloadLength(input);
    int kind = input.readUnsignedByte();
    input.skipBytes(Integer.BYTES);
    if (kind >= KINDS.length) {
      throw new CorruptDataException("unknown frame kind " + kind);
    }
    long callId = input.readLong();
    RequestHeader header =
        new RequestHeader(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readInt(),
            input.readUnsignedByte());
    return new MessageFrame(KINDS[kind], callId, header, ByteChunks.of(new byte[length]));
  }

  static String describeExcess(int payloadBytes) {
    return "a message of %d bytes exceeds the limit of %d bytes"
        .formatted(payloadBytes, MAX_PAYLOAD_BYTES);
  }

  void writeHeader(ByteBuf output) {
    output.writeByte(kind.ordinal());
    output.writeInt(payload.getByteCount()).writeLong(callId);
    output.writeLong(header.clusterId()).writeLong(header.senderId());
    output.writeLong(header.receiverId()).writeInt(header.methodId());
    output.writeByte(header.clusterVersion());
  }

  int getSize() {
    return HEADER_BYTES + payload.getByteCount();
  }

  StoreException decodeFailure() {
    Failure failure = FAILURE_CODEC.decode(payload.toByteArray());
    return new StoreException(failure.code(), failure.message());
  }
}

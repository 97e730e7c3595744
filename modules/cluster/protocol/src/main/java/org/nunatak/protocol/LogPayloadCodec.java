package org.nunatak.protocol;

import org.nunatak.runtime.ByteChunks;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/**
 * Encodes log entries, and packs the quads of commits, because every node may receive and fsync
 * them. Packed quads are the number of IDs and then one varint per ID, which is 0 if the ID repeats
 * that of the previous quad.
 */
final class LogPayloadCodec implements Codec<LogPayload> {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** Moves the tag of an ID to the low bits, so that a small payload gives a short varint. */
  private static final int ROTATION_BITS = Long.SIZE - TermIds.PAYLOAD_BITS;

  private final Codec<StoredPayload> storedCodec = Codecs.of(StoredPayload.class);

  @Override
  public byte[] encode(LogPayload payload) {
    return storedCodec.encode(packPayload(payload));
  }

  @Override
  public ByteChunks encodeChunks(LogPayload payload, int version) {
    return storedCodec.encodeChunks(packPayload(payload), version);
  }

  private static StoredPayload packPayload(LogPayload payload) {
    return payload
            instanceof
            LogPayload.AttributedRecord(LogRecord.Commit commit, var binding, var attribution)
        ? new StoredPayload.PackedCommit(
            commit.id(),
            packQuads(commit.adds()),
            packQuads(commit.retractions()),
            binding,
            attribution)
        : payload;
  }

  @Override
  public LogPayload decode(byte[] bytes) {
    return switch (storedCodec.decode(bytes)) {
      case LogPayload payload -> EmbeddedClockSettings.extractSettings(payload);
      case StoredPayload.PackedCommit packed ->
          new LogPayload.AttributedRecord(
              new LogRecord.Commit(
                  packed.id(), unpackQuads(packed.adds()), unpackQuads(packed.retractions())),
              packed.binding(),
              packed.attribution());
    };
  }

  private static byte[] packQuads(long[] quads) {
    ByteWriter output = new ByteWriter(Integer.BYTES * quads.length);
    output.writeVarLong(quads.length);
    for (int index = 0; index < quads.length; index++) {
      output.writeVarLong(
          Long.rotateLeft(swapZeroAndPrevious(quads[index], quads, index), ROTATION_BITS));
    }
    return output.toByteArray();
  }

  private static long[] unpackQuads(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    long[] quads = new long[input.readCount(1)];
    for (int index = 0; index < quads.length; index++) {
      quads[index] =
          swapZeroAndPrevious(Long.rotateRight(input.readVarLong(), ROTATION_BITS), quads, index);
    }
    return quads;
  }

  /** Exchanges 0 with the ID that precedes {@code index} in its column. It is its own inverse. */
  private static long swapZeroAndPrevious(long value, long[] quads, int index) {
    long previousId = index < WIDTH ? 0 : quads[index - WIDTH];
    return value == 0 || value == previousId ? value ^ previousId : value;
  }
}

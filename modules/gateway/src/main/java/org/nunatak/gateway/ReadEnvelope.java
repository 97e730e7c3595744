package org.nunatak.gateway;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.Span;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.Codec;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;

/**
 * A routed read or its reply on the wire. It is on the path of every remote step of a query, so the
 * spans travel as one array and the codec is written out.
 *
 * @param packedSpans the spans that the request asks for, or that the reply covers
 */
record ReadEnvelope(long snapshot, long[] packedSpans, byte[] payload) {
  private static final Keyspace[] KEYSPACES = Keyspace.values();
  private static final int LONGS_PER_SPAN = 1 + 2 * IndexOrder.COLUMN_COUNT;
  private static final int MAX_HEADER_BYTES = 32;

  static final Codec<ReadEnvelope> CODEC =
      new Codec<>() {
        @Override
        public byte[] encode(ReadEnvelope envelope) {
          ByteWriter writer =
              new ByteWriter(
                  MAX_HEADER_BYTES
                      + Long.BYTES * envelope.packedSpans.length
                      + envelope.payload.length);
          writer.writeSignedVarLong(envelope.snapshot);
          writer.writeLongs(envelope.packedSpans);
          writer.writeBytes(envelope.payload);
          return writer.toByteArray();
        }

        @Override
        public ReadEnvelope decode(byte[] bytes) {
          ByteReader reader = new ByteReader(bytes);
          return new ReadEnvelope(
              reader.readSignedVarLong(), reader.readLongs(), reader.readBytes());
        }
      };

  static long[] packSpans(List<Span> spans) {
    LongBuffer packed = LongBuffer.allocate(LONGS_PER_SPAN * spans.size());
    for (Span span : spans) {
      packed.put(span.keyspace().ordinal());
      putKey(packed, span.getStart());
      putKey(packed, span.getEnd());
    }
    return packed.array();
  }

  List<Span> unpackSpans() {
    List<Span> spans = new ArrayList<>(packedSpans.length / LONGS_PER_SPAN);
    for (LongBuffer packed = LongBuffer.wrap(packedSpans); packed.hasRemaining(); ) {
      spans.add(Span.of(KEYSPACES[(int) packed.get()], getKey(packed), getKey(packed)));
    }
    return spans;
  }

  private static void putKey(LongBuffer packed, Key key) {
    packed.put(key.first()).put(key.second()).put(key.third()).put(key.fourth());
  }

  private static Key getKey(LongBuffer packed) {
    return new Key(packed.get(), packed.get(), packed.get(), packed.get());
  }
}

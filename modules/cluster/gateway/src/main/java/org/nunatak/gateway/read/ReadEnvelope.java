package org.nunatak.gateway.read;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.NestedEncoding;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * A routed read or its reply on the wire. The spans travel as one array, which is cheap to compare.
 *
 * @param senderPoint the end of the history that the sender knows. Whichever node knows more
 *     leaderships checks the other, so it is null in a reply if the replica has confirmed the
 *     reader's
 * @param packedSpans the spans that the request asks for, or that the reply covers
 */
record ReadEnvelope(
    Lineage.@Nullable Point senderPoint,
    long snapshot,
    long[] packedSpans,
    NestedEncoding payload) {
  private static final Keyspace[] KEYSPACES = Keyspace.values();
  private static final int LONGS_PER_SPAN = 1 + 2 * IndexOrder.COLUMN_COUNT;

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

package org.nunatak.gateway.cache;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/**
 * The statements of recently read nodes, by node and predicate, in the SPO and POS orders. It is
 * exact at every snapshot at which it answers, because it follows the whole log. Thread-safe, but
 * one thread applies the log, in order.
 *
 * <p>An entry holds the rows at the snapshot of its read, and is valid there and through the
 * applied position: a commit removes the entries that it changes before the position passes it, and
 * rows are refused if their key may have changed since their read.
 */
public final class RowCache {
  /** The values per row: the other end of the statement, and its graph. */
  public static final int ROW_WIDTH = 2;

  /** A change stays in its slot for about a second at 50,000 changed statements per second. */
  private static final int CHANGE_SLOT_COUNT = 1 << 16;

  private static final int LOCK_COUNT = 256;
  private static final int MAX_LOAD_COUNT = 8;

  private record Load(long position, SpanSet spans) {}

  /**
   * All records in ({@code oldestSnapshot}, {@code position}] are applied, and {@code loads} are
   * the loads among them.
   */
  private record State(long position, long oldestSnapshot, List<Load> loads) {
    /** Returns whether an entry that no commit has removed is valid at {@code snapshot}. */
    boolean isUnchanged(Span span, long readSnapshot, long snapshot) {
      for (Load load : loads) {
        if (load.position() > readSnapshot && !load.spans().intersect(span).isEmpty()) {
          return false;
        }
      }
      return oldestSnapshot <= readSnapshot && readSnapshot <= snapshot && snapshot <= position;
    }
  }

  private final BucketCache entries;
  private final Object[] locks = new Object[LOCK_COUNT];

  /** The position of the last change to any key of each slot. Guarded by the slot's lock. */
  private final long[] changePositions = new long[CHANGE_SLOT_COUNT];

  private volatile State state;

  /** Creates a cache that is given the log after {@code position}. */
  public RowCache(NodeMemory memory, long capacityBytes, long position) {
    entries = new BucketCache(memory, "rows", capacityBytes);
    Arrays.setAll(locks, _ -> new Object());
    state = new State(position, position, List.of());
  }

  /** Releases the reservation of a cache that is no longer used. */
  public void close() {
    entries.close();
  }

  /** Returns the rows of {@code node} and {@code predicate} at {@code snapshot}, or null. */
  public long @Nullable [] findRows(IndexOrder order, long node, long predicate, long snapshot) {
    // Read first: all changes through this position have removed their entries.
    State current = state;
    byte[] value = entries.findValue(computeKey(order, node, predicate));
    if (value == null) {
      return null;
    }
    ByteReader input = new ByteReader(value);
    if (input.readByte() != order.ordinal()
        || readId(input) != node
        || readId(input) != predicate) {
      return null;
    }
    long readSnapshot = input.readVarLong();
    if (readSnapshot != snapshot
        && !current.isUnchanged(createSpan(order, node, predicate), readSnapshot, snapshot)) {
      return null;
    }
    long[] rows = new long[input.readCount(1)];
    for (int index = 0; index < rows.length; index++) {
      rows[index] =
          index < ROW_WIDTH ? readId(input) : rows[index - ROW_WIDTH] + input.readSignedVarLong();
    }
    return rows;
  }

  /**
   * Offers all {@code rows} that {@code node} and {@code predicate} have at {@code snapshot}.
   * Returns false if they are too many or may have changed.
   */
  public boolean addRows(IndexOrder order, long node, long predicate, long snapshot, long[] rows) {
    if (rows.length > BucketCache.MAX_VALUE_BYTES) {
      return false;
    }
    ByteWriter output = new ByteWriter(Long.BYTES * (rows.length + IndexOrder.COLUMN_COUNT));
    output.writeByte(order.ordinal());
    writeId(node, output);
    writeId(predicate, output);
    output.writeVarLong(snapshot);
    output.writeVarLong(rows.length);
    for (int index = 0; index < rows.length; index++) {
      if (index < ROW_WIDTH) {
        writeId(rows[index], output);
      } else {
        output.writeSignedVarLong(rows[index] - rows[index - ROW_WIDTH]);
      }
    }
    byte[] value = output.toByteArray();
    long key = computeKey(order, node, predicate);
    int slot = (int) (key % CHANGE_SLOT_COUNT);
    synchronized (locks[slot % LOCK_COUNT]) {
      if (changePositions[slot] > snapshot || value.length > BucketCache.MAX_VALUE_BYTES) {
        return false;
      }
      entries.putValue(key, value);
      return true;
    }
  }

  /** Returns whether further rows displace others. */
  public boolean isFull() {
    return entries.isFull();
  }

  /** Applies the record at {@code position}, which {@link #advanceTo} has not passed yet. */
  public void applyRecord(LogRecord record, long position) {
    switch (record) {
      case LogRecord.Commit commit -> {
        removeEntries(commit.adds(), position);
        removeEntries(commit.retractions(), position);
      }
      case LogRecord.Publish publish ->
          addLoad(
              new Load(
                  position,
                  SpanSet.of(Lists.transform(publish.spans(), LogRecord.StagedSpan::span))));
      default -> {}
    }
  }

  /** Declares that all records through {@code position} have been applied. */
  public void advanceTo(long position) {
    State current = state;
    state = new State(position, current.oldestSnapshot(), current.loads());
  }

  /** Moves past records that were not delivered, which voids all older entries. */
  public void skipTo(long position) {
    if (position > state.position()) {
      state = new State(position, position, List.of());
    }
  }

  /** Returns the keys of {@code node} and {@code predicate} in the SPO or POS order. */
  public static Span createSpan(IndexOrder order, long node, long predicate) {
    long first = order == IndexOrder.SPO ? node : predicate;
    long second = order == IndexOrder.SPO ? predicate : node;
    return Span.of(
        Keyspace.of(order), new Key(first, second, 0, 0), new Key(first, second + 1, 0, 0));
  }

  private void addLoad(Load load) {
    State current = state;
    List<Load> loads = new ArrayList<>(current.loads());
    loads.add(load);
    long oldestSnapshot =
        loads.size() > MAX_LOAD_COUNT ? loads.removeFirst().position() : current.oldestSnapshot();
    state = new State(current.position(), oldestSnapshot, loads);
  }

  private void removeEntries(long[] quads, long position) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      removeEntry(computeKey(IndexOrder.SPO, quads[offset], quads[offset + 1]), position);
      removeEntry(computeKey(IndexOrder.POS, quads[offset + 2], quads[offset + 1]), position);
    }
  }

  private void removeEntry(long key, long position) {
    int slot = (int) (key % CHANGE_SLOT_COUNT);
    synchronized (locks[slot % LOCK_COUNT]) {
      changePositions[slot] = position;
      entries.removeValue(key);
    }
  }

  /** Keys may collide, so an entry also names its order, node and predicate. */
  private long computeKey(IndexOrder order, long node, long predicate) {
    long hash =
        HashCommon.murmurHash3(
            node + HashCommon.murmurHash3(order == IndexOrder.SPO ? predicate : ~predicate));
    return Math.floorMod(hash, entries.getKeyLimit());
  }

  /** Moves the tag to the low bits, so that a small payload is short. */
  private static void writeId(long id, ByteWriter output) {
    output.writeVarLong(Long.rotateRight(id, TermIds.PAYLOAD_BITS));
  }

  private static long readId(ByteReader input) {
    return Long.rotateLeft(input.readVarLong(), TermIds.PAYLOAD_BITS);
  }
}

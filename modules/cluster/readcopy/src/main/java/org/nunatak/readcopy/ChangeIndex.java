package org.nunatak.readcopy;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.context.SnapshotInterval;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;

/**
 * The position of the last change of each copied predicate, and of each of its subjects and
 * objects. Keys share the slots of a hash table, which can only make a change look later. One
 * thread writes, and any may read.
 */
final class ChangeIndex implements AutoCloseable {
  private static final int MAX_SLOT_COUNT = 1 << 18;

  /** One slot in this many is for predicates, so that the many changed nodes do not hit them. */
  private static final int PREDICATE_SLOT_DIVISOR = 16;

  private static final int HEAP_BYTES_PER_SLOT = 16 << 10;

  /** The slots have every change of {@code spans} in (afterPosition, position]. */
  private record Window(SpanSet spans, long afterPosition, long position) {}

  private final MemoryAccount memory;
  private final AtomicLongArray predicateSlots;
  private final AtomicLongArray nodeSlots;
  private volatile Window window = new Window(SpanSet.EMPTY, 0, 0);
  private long loadPosition;

  ChangeIndex(NodeMemory nodeMemory) {
    int slotCount =
        Integer.highestOneBit(
            Math.clamp(
                nodeMemory.getHeapBytes() / HEAP_BYTES_PER_SLOT,
                PREDICATE_SLOT_DIVISOR,
                MAX_SLOT_COUNT));
    nodeSlots = new AtomicLongArray(slotCount);
    predicateSlots = new AtomicLongArray(slotCount / PREDICATE_SLOT_DIVISOR);
    memory = nodeMemory.getSystemAccount().openChild("last changes of copied columns");
    memory.forceReserveBytes((long) Long.BYTES * (nodeSlots.length() + predicateSlots.length()));
  }

  void addQuads(long[] quads, long position) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      long predicate = quads[offset + 1];
      predicateSlots.setRelease(findSlot(predicateSlots, predicate, 0), position);
      nodeSlots.setRelease(findSlot(nodeSlots, predicate, quads[offset]), position);
      nodeSlots.setRelease(findSlot(nodeSlots, predicate, ~quads[offset + 2]), position);
    }
  }

  /** Records a publication, which may change any statement. */
  void addLoad(long position) {
    loadPosition = position;
  }

  /** Declares that all changes of {@code spans} in (afterPosition, position] have been added. */
  void advanceTo(SpanSet spans, long afterPosition, long position) {
    boolean isContinuous =
        afterPosition == window.position() && spans.getSpans().equals(window.spans().getSpans());
    window =
        new Window(
            spans,
            Math.max(loadPosition, isContinuous ? window.afterPosition() : afterPosition),
            position);
  }

  /** See {@link org.nunatak.gateway.context.ReadCopies#findUnchangedInterval}. */
  SnapshotInterval findUnchangedInterval(long[] patterns, long timestamp) {
    // Read before the slots, which then include its changes.
    Window current = window;
    long lastChange = current.afterPosition();
    long checkedPredicate = PatternSet.WILDCARD;
    for (int offset = 0; offset < patterns.length; offset += IndexOrder.COLUMN_COUNT) {
      long predicate = patterns[offset + 1];
      if (!isId(predicate)
          || (predicate != checkedPredicate
              && !current.spans().contains(Column.createSpan(Keyspace.POS, predicate)))) {
        return SnapshotInterval.of(timestamp);
      }
      checkedPredicate = predicate;
      lastChange =
          Math.max(lastChange, findLastChange(patterns[offset], predicate, patterns[offset + 2]));
    }
    SnapshotInterval interval = new SnapshotInterval(lastChange, current.position());
    return interval.containsTimestamp(timestamp) ? interval : SnapshotInterval.of(timestamp);
  }

  private long findLastChange(long subject, long predicate, long object) {
    long position = predicateSlots.get(findSlot(predicateSlots, predicate, 0));
    if (isId(subject)) {
      position = Math.min(position, nodeSlots.get(findSlot(nodeSlots, predicate, subject)));
    }
    return isId(object)
        ? Math.min(position, nodeSlots.get(findSlot(nodeSlots, predicate, ~object)))
        : position;
  }

  /** A placeholder, which is negative, stands for a term that may get any ID. */
  private static boolean isId(long value) {
    return value > 0 && value != PatternSet.WILDCARD;
  }

  private static int findSlot(AtomicLongArray slots, long predicate, long node) {
    return (int) HashCommon.murmurHash3(HashCommon.mix(predicate) + node) & (slots.length() - 1);
  }

  @Override
  public void close() {
    memory.close();
  }
}

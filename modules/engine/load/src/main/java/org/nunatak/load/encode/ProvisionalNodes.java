package org.nunatak.load.encode;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;
import org.nunatak.term.TermSource;

/**
 * Gives blank nodes IDs that only this instance knows. A replacement swaps most of its new nodes
 * for stored ones, and the lexicon would keep their unused labels forever. Thread-safe.
 */
public final class ProvisionalNodes {
  /** No shard mints this many terms. */
  private static final long FIRST_COUNTER = 1L << 49;

  private static final int BLANK_TAG = TermIds.getMintedTag(TermKind.BLANK);
  private static final int INTERN_BATCH_TERM_COUNT = 1 << 13;

  private final Function<TermBatch, long[]> internFunction;
  private final TermSource termSource;

  /** The ID of an entry is its interned one, or {@link TermIds#UNBOUND}. */
  private final TermTable labels = new TermTable();

  private volatile boolean acceptsNodes = true;

  public ProvisionalNodes(Function<TermBatch, long[]> internFunction, TermSource termSource) {
    this.internFunction = internFunction;
    this.termSource = termSource;
  }

  /** Makes a {@link QuadEncoder} intern all further blank nodes. */
  public void stopAcceptingNodes() {
    acceptsNodes = false;
  }

  boolean acceptsNodes() {
    return acceptsNodes;
  }

  /** Returns the provisional ID of the blank node {@code data[start, end)}. */
  synchronized long addNode(byte[] data, int start, int end) {
    int hash = (int) TermBytes.computeHash(data, start, end);
    int entry = labels.findEntry(data, start, end, hash);
    if (entry < 0) {
      entry = labels.addEntry(data, start, end, hash, TermIds.UNBOUND);
    }
    return TermIds.createMintedId(TermBytes.BLANK, FIRST_COUNTER + entry, 0);
  }

  public synchronized boolean hasNodes() {
    return labels.getEntryCount() > 0;
  }

  public synchronized long getByteCount() {
    return labels.getByteCount();
  }

  /**
   * Gives each node that {@code quads} have under both kinds of ID only its interned one, and
   * returns the array. It interns nothing.
   */
  public synchronized long[] unifyNodes(long[] quads) {
    if (!hasNodes()) {
      return quads;
    }
    LongSet internedIds = new LongOpenHashSet();
    Arrays.stream(quads)
        .filter(id -> TermIds.getTag(id) == BLANK_TAG && !isProvisional(id))
        .forEach(internedIds::add);
    long[] ids = internedIds.toLongArray();
    for (int start = 0; start < ids.length; start += INTERN_BATCH_TERM_COUNT) {
      recordInternedIds(
          Arrays.copyOfRange(ids, start, Math.min(ids.length, start + INTERN_BATCH_TERM_COUNT)));
    }
    return replaceKnownNodes(quads);
  }

  private void recordInternedIds(long[] ids) {
    TermBatch terms = termSource.getTerms(ids, ids.length, Integer.MAX_VALUE);
    for (int index = 0; index < ids.length; index++) {
      int entry = findEntry(terms.data(), terms.getStart(index), terms.getEnd(index));
      if (entry >= 0) {
        labels.setId(entry, ids[index]);
      }
    }
  }

  private int findEntry(byte[] data, int start, int end) {
    return labels.findEntry(data, start, end, (int) TermBytes.computeHash(data, start, end));
  }

  /** Replaces the provisional IDs in {@code quads} by interned ones, and returns the array. */
  public synchronized long[] internNodes(long[] quads) {
    if (!hasNodes()) {
      return quads;
    }
    int[] newEntries =
        Arrays.stream(quads)
            .filter(ProvisionalNodes::isProvisional)
            .mapToInt(ProvisionalNodes::getEntry)
            .filter(entry -> labels.getId(entry) == TermIds.UNBOUND)
            .sorted()
            .toArray();
    IntList batch = new IntArrayList();
    for (int index = 0; index < newEntries.length; index++) {
      if (index == 0 || newEntries[index] != newEntries[index - 1]) {
        batch.add(newEntries[index]);
      }
      if (batch.size() == INTERN_BATCH_TERM_COUNT || index == newEntries.length - 1) {
        internEntries(batch);
        batch.clear();
      }
    }
    return replaceKnownNodes(quads);
  }

  private long[] replaceKnownNodes(long[] quads) {
    for (int cell = 0; cell < quads.length; cell++) {
      if (isProvisional(quads[cell]) && labels.getId(getEntry(quads[cell])) != TermIds.UNBOUND) {
        quads[cell] = labels.getId(getEntry(quads[cell]));
      }
    }
    return quads;
  }

  private void internEntries(IntList entries) {
    if (entries.isEmpty()) {
      return;
    }
    TermBatchBuilder terms = new TermBatchBuilder();
    entries.forEach(entry -> {
      byte[] label = labels.copyKey(entry);
      terms.addTerm(label, 0, label.length);
    });
    long[] ids = internFunction.apply(terms.build());
    for (int index = 0; index < ids.length; index++) {
      labels.setId(entries.getInt(index), ids[index]);
    }
  }

  /** Encodes {@code quads} for another instance: each provisional ID is followed by its label. */
  public synchronized byte[] encodeQuads(long[] quads) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput(quads.length * Long.BYTES);
    for (long id : quads) {
      output.writeLong(id);
      if (isProvisional(id)) {
        byte[] label = labels.copyKey(getEntry(id));
        output.writeShort(label.length);
        output.write(label);
      }
    }
    return output.toByteArray();
  }

  /** Returns the quads of {@link #encodeQuads}, with the provisional IDs of this instance. */
  public long[] decodeQuads(byte[] content) {
    ByteBuffer input = ByteBuffer.wrap(content);
    LongArrayList quads = new LongArrayList();
    while (input.hasRemaining()) {
      long id = input.getLong();
      if (isProvisional(id)) {
        int end = input.getChar() + input.position();
        quads.add(addNode(content, input.position(), end));
        input.position(end);
      } else {
        quads.add(id);
      }
    }
    return quads.toLongArray();
  }

  private static boolean isProvisional(long id) {
    return TermIds.getTag(id) == BLANK_TAG && TermIds.getCounter(id) >= FIRST_COUNTER;
  }

  private static int getEntry(long provisionalId) {
    return (int) (TermIds.getCounter(provisionalId) - FIRST_COUNTER);
  }
}

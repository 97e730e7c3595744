package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/** GROUP_CONCAT. The strings of a group form a linked list in a log, which can spill. */
final class ConcatAccumulator implements Accumulator {
  private static final long FAILED = -1;

  private final QueryTerms terms;
  private final byte[] separator;
  private final TextLog log;
  private final boolean sortsStrings;

  /** For each group, the addresses of its first and last string. The first may be FAILED. */
  private long[] lists = new long[0];

  ConcatAccumulator(QueryTerms terms, @Nullable String separator, boolean sortsStrings) {
    this.sortsStrings = sortsStrings;
    this.terms = terms;
    this.separator = Objects.requireNonNullElse(separator, " ").getBytes(StandardCharsets.UTF_8);
    this.log = new TextLog(terms::allocateBlock);
  }

  @Override
  public void add(int[] groups, long[] values, int count) {
    terms.decodeParts(values, count, (batch, firstRow) -> addTerms(groups, firstRow, batch));
  }

  private void addTerms(int[] groups, int firstRow, TermBatch batch) {
    for (int index = 0; index < batch.getCount(); index++) {
      int offset = reserveGroup(groups[firstRow + index]);
      if (batch.isUnbound(index) || batch.data()[batch.getStart(index)] == TermBytes.BLANK) {
        lists[offset] = FAILED;
      } else {
        int start = batch.getStart(index);
        int textEnd = TermBytes.getTextEnd(batch.data(), start, batch.getEnd(index));
        appendText(offset, batch.data(), start + 1, textEnd);
      }
    }
  }

  @Override
  public void merge(Accumulator other, int[] groupMap) {
    try (HeapReservation reservation = new HeapReservation(terms.getDeadline())) {
      mergeGroups((ConcatAccumulator) other, groupMap, reservation);
    }
  }

  private void mergeGroups(ConcatAccumulator source, int[] groupMap, HeapReservation reservation) {
    Text part = new Text();
    for (int group = 0; 2 * group < source.lists.length; group++) {
      long address = source.lists[2 * group];
      if (address == FAILED) {
        int offset = reserveGroup(groupMap[group]);
        lists[offset] = FAILED;
      }
      for (; address > 0; address = source.log.getLink(address)) {
        long copyBytes = 2L * source.log.getLength(address);
        reservation.reserveBytes(copyBytes);
        source.log.readRecord(address, part);
        appendText(reserveGroup(groupMap[group]), part.data, 0, part.end);
        part.clearIfLong();
        reservation.releaseBytes(copyBytes);
      }
      terms.getDeadline().checkActive();
    }
    source.releaseGroups();
  }

  @Override
  public long[] getResults(int groupCount, boolean needsStoreIds) {
    long[] ids = new long[groupCount];
    try (HeapReservation reservation = new HeapReservation(terms.getDeadline())) {
      ComputedTerms results = new ComputedTerms(reservation);
      Text part = new Text();
      for (int group = 0; group < groupCount; group++) {
        int offset = reserveGroup(group);
        addResult(
            sortsStrings ? sortList(lists[offset], reservation) : lists[offset],
            part,
            results,
            reservation);
        if (group + 1 == groupCount || results.isFull()) {
          long[] batchIds = results.drainIds(terms, needsStoreIds);
          System.arraycopy(batchIds, 0, ids, group + 1 - batchIds.length, batchIds.length);
          terms.getDeadline().checkActive();
        }
      }
    }
    releaseGroups();
    return ids;
  }

  @Override
  public long getSizeInBytes() {
    return (long) Long.BYTES * lists.length;
  }

  /** Links the strings of a list in code point order, and returns its new first address. */
  private long sortList(long firstAddress, HeapReservation reservation) {
    int count = 0;
    long maxLength = 0;
    for (long address = firstAddress; address > 0; address = log.getLink(address)) {
      count++;
      maxLength = Math.max(maxLength, log.getLength(address));
    }
    if (count < 2) {
      return firstAddress;
    }
    // The merge sort copies the addresses, and each of two buffers has 1.5 times its string's
    // length.
    long byteCount = 2L * Long.BYTES * count + 3 * maxLength;
    reservation.reserveBytes(byteCount);
    long[] addresses = new long[count];
    Arrays.setAll(
        addresses, index -> index == 0 ? firstAddress : log.getLink(addresses[index - 1]));
    Text left = new Text();
    Text right = new Text();
    LongArrays.mergeSort(
        addresses,
        (leftAddress, rightAddress) -> {
          log.readRecord(leftAddress, left);
          log.readRecord(rightAddress, right);
          return Arrays.compareUnsigned(left.data, 0, left.end, right.data, 0, right.end);
        });
    for (int index = 0; index < count; index++) {
      log.setLink(addresses[index], index + 1 < count ? addresses[index + 1] : 0);
    }
    reservation.releaseBytes(byteCount);
    return addresses[0];
  }

  private void addResult(
      long firstAddress, Text part, ComputedTerms target, HeapReservation reservation) {
    long length = -separator.length;
    long copyBytes = 0;
    for (long address = firstAddress; address > 0; address = log.getLink(address)) {
      length += separator.length + (long) log.getLength(address);
      copyBytes = Math.max(copyBytes, 2L * log.getLength(address));
    }
    StringFunctions.checkLength(length);
    TermBatchBuilder results = target.prepareBuilder(1 + (int) Math.max(0, length));
    reservation.reserveBytes(copyBytes);
    if (firstAddress != FAILED) {
      results.appendByte(TermBytes.STRING);
    }
    for (long address = firstAddress; address > 0; address = log.getLink(address)) {
      results.appendBytes(separator, 0, address == firstAddress ? 0 : separator.length);
      log.readRecord(address, part);
      part.appendTo(results);
    }
    results.finishTerm();
    part.clearIfLong();
    reservation.releaseBytes(copyBytes);
  }

  private void appendText(int offset, byte[] data, int start, int end) {
    if (lists[offset] == FAILED) {
      return;
    }
    long address = log.appendRecord(data, start, end);
    if (lists[offset] == 0) {
      lists[offset] = address;
    } else {
      log.setLink(lists[offset + 1], address);
    }
    lists[offset + 1] = address;
  }

  /** Returns the offset of {@code group} in {@link #lists}. */
  private int reserveGroup(int group) {
    lists = LongArrays.grow(lists, 2 * group + 2);
    return 2 * group;
  }

  private void releaseGroups() {
    log.releaseChunks();
    lists = new long[0];
  }
}

package org.nunatak.term;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Builds a {@link TermBatch}. Reusable and not thread-safe.
 *
 * <p>Add a whole term with an {@code add} method. Or append a type byte and text, and then call a
 * {@code finish} method: a literal starts with {@link TermBytes#STRING}, whatever its datatype.
 */
public final class TermBatchBuilder {
  private static final byte[] XSD_STRING =
      (XsdType.NAMESPACE + "string").getBytes(StandardCharsets.UTF_8);

  private byte[] data;
  private int[] offsets;
  private int count;
  private int size;

  public TermBatchBuilder() {
    this(8, 256);
  }

  public TermBatchBuilder(int termCapacity, int byteCapacity) {
    data = new byte[byteCapacity];
    offsets = new int[termCapacity + 1];
  }

  /** Adds the canonical term {@code source[start, end)} and returns its index. */
  public int addTerm(byte[] source, int start, int end) {
    return appendBytes(source, start, end).finishTerm();
  }

  /** Adds the term at {@code index} of {@code batch} and returns its index in this builder. */
  public int addTerm(TermBatch batch, int index) {
    return addTerm(batch.data(), batch.getStart(index), batch.getEnd(index));
  }

  /** Adds every term of {@code batch}. */
  public void addTerms(TermBatch batch) {
    for (int index = 0; index < batch.getCount(); index++) {
      addTerm(batch, index);
    }
  }

  /** Adds a term that consists of {@code typeByte} and {@code text[start, end)}. */
  public int addText(byte typeByte, byte[] text, int start, int end) {
    return appendByte(typeByte).appendBytes(text, start, end).finishTerm();
  }

  public TermBatchBuilder appendByte(int value) {
    reserveBytes(1);
    data[size++] = (byte) value;
    return this;
  }

  public TermBatchBuilder appendBytes(byte[] source, int start, int end) {
    reserveBytes(end - start);
    System.arraycopy(source, start, data, size, end - start);
    size += end - start;
    return this;
  }

  /** Appends the non-negative {@code value} in decimal, zero-padded to {@code minimumWidth}. */
  public TermBatchBuilder appendDigits(long value, int minimumWidth) {
    int width = Math.max(minimumWidth, Digits.countDigits(value));
    reserveBytes(width);
    size = Digits.writeDigits(value, width, data, size);
    return this;
  }

  /** Ends the current term and returns its index. With nothing appended, it is "unbound". */
  public int finishTerm() {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    offsets[count + 1] = size;
    return count++;
  }

  /** Ends the current literal with the language tag {@code tag[start, end)}, in any case. */
  public int finishLanguageString(byte[] tag, int start, int end) {
    data[offsets[count]] = TermBytes.LANGUAGE_STRING;
    appendByte(TermBytes.SEPARATOR).appendBytes(tag, start, end);
    normalizeLanguageCase(size - (end - start));
    return finishTerm();
  }

  /** Ends the current literal with the datatype IRI {@code iri[start, end)}. */
  public int finishTypedLiteral(byte[] iri, int start, int end) {
    XsdType type = XsdType.findByIri(iri, start, end);
    if (type != null) {
      data[offsets[count]] = type.getTypeByte();
    } else if (!Arrays.equals(XSD_STRING, 0, XSD_STRING.length, iri, start, end)) {
      data[offsets[count]] = TermBytes.TYPED;
      appendByte(TermBytes.SEPARATOR).appendBytes(iri, start, end);
    }
    return finishTerm();
  }

  /** Keeps the first {@code termCount} terms and drops the rest, and any unfinished term. */
  public void truncate(int termCount) {
    count = termCount;
    size = offsets[termCount];
  }

  public void clear() {
    truncate(0);
  }

  public int getCount() {
    return count;
  }

  public int getSizeInBytes() {
    return size;
  }

  /** Returns the backing array, which the next append may replace. */
  public byte[] getData() {
    return data;
  }

  public int getStart(int index) {
    return offsets[index];
  }

  public int getEnd(int index) {
    return offsets[index + 1];
  }

  /** Returns a copy of the finished terms. */
  public TermBatch build() {
    return new TermBatch(Arrays.copyOf(data, offsets[count]), Arrays.copyOf(offsets, count + 1));
  }

  /** Returns the finished terms without copying their bytes. Valid until the next truncation. */
  public TermBatch buildView() {
    return new TermBatch(data, Arrays.copyOf(offsets, count + 1));
  }

  /** Makes room for {@code byteCount} further bytes. */
  public void reserveBytes(int byteCount) {
    if (byteCount > data.length - size) {
      data = Arrays.copyOf(data, Math.max(Math.addExact(size, byteCount), data.length * 2));
    }
  }

  /** Sets the length of the backing array, which must hold the current bytes. */
  public void setCapacity(int byteCapacity) {
    data = Arrays.copyOf(data, byteCapacity);
  }

  /** Applies RFC 5646 section 2.1.1: en-US, zh-Hant, and lower case after a singleton. */
  private void normalizeLanguageCase(int tagStart) {
    boolean afterSingleton = false;
    for (int start = tagStart; start < size; ) {
      int end = start;
      while (end < size && data[end] != '-') {
        end++;
      }
      int length = end - start;
      int upperCaseCount = 0;
      if (start > tagStart && !afterSingleton) {
        upperCaseCount = length == 2 ? 2 : length == 4 ? 1 : 0;
      }
      for (int index = start; index < end; index++) {
        int lowerCase = data[index] | 0x20;
        if (lowerCase >= 'a' && lowerCase <= 'z') {
          data[index] = (byte) (index - start < upperCaseCount ? lowerCase - 0x20 : lowerCase);
        }
      }
      afterSingleton |= length == 1;
      start = end + 1;
    }
  }
}

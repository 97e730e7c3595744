package org.nunatak.query.table;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable set of variable slots. */
public final class SlotSet {
  public static final SlotSet EMPTY = new SlotSet(new long[0]);

  /** The bits of the slots. The last word is not 0. */
  private final long[] words;

  private SlotSet(long[] words) {
    this.words = words;
  }

  /** Returns the set of the non-negative elements of {@code operands}. */
  public static SlotSet of(int... operands) {
    return EMPTY.add(operands);
  }

  /** Returns this set and the non-negative elements of {@code operands}. */
  public SlotSet add(int... operands) {
    int length = words.length;
    for (int operand : operands) {
      length = Math.max(length, (operand >> 6) + 1);
    }
    long[] result = Arrays.copyOf(words, length);
    for (int operand : operands) {
      if (operand >= 0) {
        result[operand >> 6] |= 1L << operand;
      }
    }
    return new SlotSet(result);
  }

  public SlotSet union(SlotSet other) {
    if (containsAll(other)) {
      return this;
    }
    long[] result = Arrays.copyOf(words, Math.max(words.length, other.words.length));
    for (int index = 0; index < other.words.length; index++) {
      result[index] |= other.words[index];
    }
    return new SlotSet(result);
  }

  public SlotSet intersect(SlotSet other) {
    return maskWords(other, 0);
  }

  public SlotSet subtract(SlotSet other) {
    return maskWords(other, -1);
  }

  /** Returns whether {@code operand} is a slot in this set. */
  public boolean contains(int operand) {
    return operand >= 0 && (getWord(operand >> 6) >>> operand & 1) != 0;
  }

  public boolean containsAll(SlotSet other) {
    for (int index = 0; index < other.words.length; index++) {
      if ((other.words[index] & ~getWord(index)) != 0) {
        return false;
      }
    }
    return true;
  }

  public boolean intersects(SlotSet other) {
    for (int index = 0; index < other.words.length; index++) {
      if ((other.words[index] & getWord(index)) != 0) {
        return true;
      }
    }
    return false;
  }

  public boolean isEmpty() {
    return words.length == 0;
  }

  public int[] toArray() {
    int count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    int[] slots = new int[count];
    for (int index = 0, position = 0; index < words.length; index++) {
      for (long bits = words[index]; bits != 0; bits &= bits - 1) {
        slots[position++] = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return slots;
  }

  private long getWord(int index) {
    return index < words.length ? words[index] : 0;
  }

  /** Keeps the bits that are set in the words of {@code other}, inverted by {@code inversion}. */
  private SlotSet maskWords(SlotSet other, long inversion) {
    int length = words.length;
    while (length > 0 && (words[length - 1] & (other.getWord(length - 1) ^ inversion)) == 0) {
      length--;
    }
    long[] result = new long[length];
    for (int index = 0; index < length; index++) {
      result[index] = words[index] & (other.getWord(index) ^ inversion);
    }
    return new SlotSet(result);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SlotSet set && Arrays.equals(words, set.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }

  @Override
  public String toString() {
    return Arrays.toString(toArray());
  }
}

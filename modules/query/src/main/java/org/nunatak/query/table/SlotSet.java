package org.nunatak.query.table;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** An immutable set of variable slots. */
public final class SlotSet {
  public static final SlotSet EMPTY = new SlotSet(new BitSet());

  private final BitSet bits;

  private SlotSet(BitSet bits) {
    this.bits = bits;
  }

  /** Returns the set of the non-negative elements of {@code operands}. */
  public static SlotSet of(int... operands) {
    return EMPTY.add(operands);
  }

  /** Returns this set and the non-negative elements of {@code operands}. */
  public SlotSet add(int... operands) {
    BitSet result = copyBits();
    for (int operand : operands) {
      if (operand >= 0) {
        result.set(operand);
      }
    }
    return new SlotSet(result);
  }

  public SlotSet union(SlotSet other) {
    BitSet result = copyBits();
    result.or(other.bits);
    return new SlotSet(result);
  }

  public SlotSet intersect(SlotSet other) {
    BitSet result = copyBits();
    result.and(other.bits);
    return new SlotSet(result);
  }

  public SlotSet subtract(SlotSet other) {
    BitSet result = copyBits();
    result.andNot(other.bits);
    return new SlotSet(result);
  }

  /** Returns whether {@code operand} is a slot in this set. */
  public boolean contains(int operand) {
    return operand >= 0 && bits.get(operand);
  }

  public boolean containsAll(SlotSet other) {
    for (int slot = other.bits.nextSetBit(0); slot >= 0; slot = other.bits.nextSetBit(slot + 1)) {
      if (!bits.get(slot)) {
        return false;
      }
    }
    return true;
  }

  public boolean intersects(SlotSet other) {
    return bits.intersects(other.bits);
  }

  public boolean isEmpty() {
    return bits.isEmpty();
  }

  public int[] toArray() {
    int[] slots = new int[bits.cardinality()];
    for (int i = 0, slot = -1; i < slots.length; i++) {
      slot = bits.nextSetBit(slot + 1);
      slots[i] = slot;
    }
    return slots;
  }

  private BitSet copyBits() {
    BitSet copy = new BitSet(bits.length());
    copy.or(bits);
    return copy;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SlotSet set && bits.equals(set.bits);
  }

  @Override
  public int hashCode() {
    return bits.hashCode();
  }

  @Override
  public String toString() {
    return bits.toString();
  }
}

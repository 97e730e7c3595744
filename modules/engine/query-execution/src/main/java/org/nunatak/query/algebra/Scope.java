package org.nunatak.query.algebra;

import org.nunatak.query.table.SlotSet;

/**
 * The variables of a pattern.
 *
 * @param certain the slots that every solution binds
 * @param possible the slots that some solution may bind, and {@code unboundEndpoints}
 * @param unboundEndpoints the slots of {@code possible} that are only read, as SERVICE endpoints
 * @param mentioned the slots that occur anywhere in the pattern
 * @param hidden the slots that the pattern's own operator must not see from outside, because a
 *     binding would change its result by more than a join does
 * @param sensitive the slots whose substitution by EXISTS is more than a join, which include the
 *     hidden slots of the pattern and of all patterns in it
 */
public record Scope(
    SlotSet certain,
    SlotSet possible,
    SlotSet unboundEndpoints,
    SlotSet mentioned,
    SlotSet hidden,
    SlotSet sensitive) {
  static final Scope EMPTY = ofLeaf(SlotSet.EMPTY, SlotSet.EMPTY);

  static Scope ofLeaf(SlotSet certain, SlotSet possible) {
    return new Scope(certain, possible, SlotSet.EMPTY, possible, SlotSet.EMPTY, SlotSet.EMPTY);
  }

  /** Returns the slots that some solution may bind. */
  public SlotSet getBindableSlots() {
    return unboundEndpoints.isEmpty() ? possible : possible.subtract(unboundEndpoints);
  }

  /** Returns this scope for a SERVICE that reads the operand {@code endpoint}. */
  Scope addEndpoint(int endpoint) {
    return new Scope(
        certain,
        possible.add(endpoint),
        unboundEndpoints.add(endpoint).subtract(getBindableSlots()),
        mentioned.add(endpoint),
        hidden,
        sensitive);
  }

  /** Returns this scope for a pattern whose result changes if EXISTS substitutes {@code slots}. */
  Scope addSensitiveSlots(SlotSet slots) {
    return new Scope(
        certain, possible, unboundEndpoints, mentioned, hidden, sensitive.union(slots));
  }

  /** Returns this scope for a pattern in which {@code slots} also occur. */
  Scope mentionSlots(SlotSet slots) {
    return new Scope(
        certain, possible, unboundEndpoints, mentioned.union(slots), hidden, sensitive);
  }

  /** Returns the scope of a join of two patterns. */
  Scope joinScope(Scope other) {
    return combineScope(other, certain.union(other.certain));
  }

  /** Returns the scope of an operator over two patterns that certainly binds {@code newCertain}. */
  Scope combineScope(Scope other, SlotSet newCertain) {
    return new Scope(
        newCertain,
        possible.union(other.possible),
        unboundEndpoints
            .subtract(other.getBindableSlots())
            .union(other.unboundEndpoints.subtract(getBindableSlots())),
        mentioned.union(other.mentioned),
        SlotSet.EMPTY,
        sensitive.union(other.sensitive));
  }

  /** Returns this scope for an operator that also tests or reads {@code slots}. */
  Scope readSlots(SlotSet slots) {
    SlotSet uncertain = slots.subtract(certain);
    return new Scope(
        certain,
        possible,
        unboundEndpoints,
        mentioned.union(slots),
        hidden.union(uncertain),
        sensitive.union(uncertain));
  }

  /**
   * Returns the scope of a subquery that returns {@code output} and commutes with a join on keys.
   */
  Scope projectSlots(SlotSet output, SlotSet keys) {
    SlotSet newMentioned = mentioned.union(output);
    SlotSet newHidden = newMentioned.subtract(keys.intersect(certain));
    return new Scope(
        certain.intersect(output),
        output,
        unboundEndpoints.intersect(output),
        newMentioned,
        newHidden,
        sensitive.union(newHidden));
  }
}

package org.nunatak.expression;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import net.sf.saxon.value.DateValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** The constant members of an IN, hashed by ID and by value. Not thread-safe. */
final class MemberSet {
  private final Supplier<ValueIndex> values;
  private final boolean hasOnlyIdentities;

  /** The canonical IDs in the current query, or null if they are unknown. */
  private @Nullable LongOpenHashSet ids;

  private int indexedTermBytes;

  /**
   * {@code terms} is called at most once, when a test needs more than IDs.
   *
   * @param hasOnlyIdentities whether all members are IRIs or strings
   */
  MemberSet(Supplier<TermBatch> terms, boolean hasOnlyIdentities) {
    this.values =
        Suppliers.memoize(() -> {
          TermBatch members = terms.get();
          indexedTermBytes = members.data().length;
          return new ValueIndex(members);
        });
    this.hasOnlyIdentities = hasOnlyIdentities;
  }

  /** Returns whether a term of {@code kind} equals only itself. */
  static boolean isIdentity(TermKind kind) {
    return kind != TermKind.NUMERIC && kind != TermKind.TEMPORAL && kind != TermKind.OTHER;
  }

  /** Returns the bytes of the members' terms, or 0 while no test has needed them. */
  int getIndexedTermBytes() {
    return indexedTermBytes;
  }

  void setIds(long @Nullable [] memberIds) {
    ids =
        memberIds != null && Arrays.stream(memberIds).allMatch(QueryTerms::isCanonical)
            ? new LongOpenHashSet(memberIds)
            : null;
  }

  /** Returns the disjunction of {@code value = member} as an inline boolean ID, or 0 on error. */
  long testValue(Value value) {
    TermKind kind = value.getKind();
    if (ids == null || !isIdentity(kind) || !QueryTerms.isCanonical(value.getId())) {
      return values.get().testValue(value);
    }
    if (ids.contains(value.getId())) {
      return InlineLiterals.TRUE;
    }
    return kind == TermKind.STRING && !hasOnlyIdentities && values.get().unknownLiteral != null
        ? TermIds.UNBOUND
        : InlineLiterals.FALSE;
  }

  private static final class ValueIndex {
    /** Numbers by their value as a double, and other terms by their equality key. */
    private final Long2ObjectOpenHashMap<List<Value>> members = new Long2ObjectOpenHashMap<>();

    /** A comparison with a float rounds the other number, so these have keys of less precision. */
    private final Long2ObjectOpenHashMap<List<Value>> floats = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<List<Value>> numbersAsFloats =
        new Long2ObjectOpenHashMap<>();

    /** The dates with and without a zone, since comparing one of each can be an error. */
    private final List<Value> zonedDates = new ArrayList<>();

    private final List<Value> localDates = new ArrayList<>();

    // Any other error depends only on whether the member has a known value, so one stands for all.
    private @Nullable Value knownLiteral;
    private @Nullable Value unknownLiteral;

    ValueIndex(TermBatch terms) {
      for (int index = 0; index < terms.getCount(); index++) {
        long id = InlineLiterals.encode(terms.data(), terms.getStart(index), terms.getEnd(index));
        addMember(new Value().setTerm(id, terms, index));
      }
    }

    private void addMember(Value member) {
      addEntry(members, computeKey(member), member);
      if (member.getNumberType() != NumberType.NONE) {
        addEntry(
            member.getNumberType() == NumberType.FLOAT ? floats : numbersAsFloats,
            TermFunctions.hashValue(member),
            member);
      } else if (member.getKind() == TermKind.TEMPORAL
          && member.getXsdValue() instanceof DateValue date) {
        (date.hasTimezone() ? zonedDates : localDates).add(member);
      }
      if (member.isLiteral() && member.getKind() != TermKind.LANGUAGE_STRING) {
        if (Comparison.hasKnownValue(member)) {
          knownLiteral = member;
        } else {
          unknownLiteral = member;
        }
      }
    }

    long testValue(Value value) {
      NumberType type = value.getNumberType();
      if (containsEqual(members.get(computeKey(value)), value)
          || (type != NumberType.NONE
              && (containsEqual(floats.get(TermFunctions.hashValue(value)), value)
                  || (type == NumberType.FLOAT
                      && containsEqual(
                          numbersAsFloats.get(TermFunctions.hashValue(value)), value))))) {
        return InlineLiterals.TRUE;
      }
      boolean failed =
          failsWith(unknownLiteral, value)
              || (!Value.isSelfContained(value.getId()) && failsWith(knownLiteral, value));
      if (value.getKind() == TermKind.TEMPORAL
          && zonedDates.size() + localDates.size() > 0
          && value.getXsdValue() instanceof DateValue date) {
        for (Value member : date.hasTimezone() ? localDates : zonedDates) {
          failed |= failsWith(member, value);
        }
      }
      return failed ? TermIds.UNBOUND : InlineLiterals.FALSE;
    }

    private static void addEntry(Long2ObjectOpenHashMap<List<Value>> map, long key, Value member) {
      map.computeIfAbsent(key, (long _) -> new ArrayList<>(1)).add(member);
    }

    private static long computeKey(Value term) {
      // Adding zero removes the sign of a zero.
      return term.getNumberType() == NumberType.NONE
          ? TermFunctions.hashValue(term)
          : Double.doubleToLongBits(term.getDouble() + 0.0);
    }

    private static boolean containsEqual(@Nullable List<Value> candidates, Value value) {
      for (int index = 0; candidates != null && index < candidates.size(); index++) {
        if (Comparison.EQUAL.compareValues(value, candidates.get(index)) == InlineLiterals.TRUE) {
          return true;
        }
      }
      return false;
    }

    private static boolean failsWith(@Nullable Value member, Value value) {
      return member != null && Comparison.EQUAL.compareValues(value, member) == TermIds.UNBOUND;
    }
  }
}

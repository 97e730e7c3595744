package org.nunatak.expression;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.RegexToken.Kind;

/**
 * The Glushkov automaton of a regular expression, whose states are the positions of its characters.
 * Sets of positions are bit masks. Assertions count as always true, and all quantifiers as greedy.
 */
final class PositionAutomaton {
  private static final int MAX_POSITION_COUNT = Long.SIZE;

  /** Bounds the expansion of nested repetitions, also of those without characters. */
  private static final int MAX_ATOM_COUNT = 1024;

  /** The positions at which a match of a subexpression can start and end. */
  record Fragment(long first, long last, boolean matchesEmpty) {
    static final Fragment EMPTY = new Fragment(0, 0, true);
  }

  private final List<RegexToken> tokens;
  private final List<String> characterPatterns = new ArrayList<>();
  private final long[] successors = new long[MAX_POSITION_COUNT];
  private final Fragment root;
  private int tokenIndex;
  private int atomCount;

  private PositionAutomaton(List<RegexToken> tokens) {
    this.tokens = tokens;
    root = parseAlternatives();
  }

  /** Returns null if the expression is too large, or has no finite automaton. */
  static @Nullable PositionAutomaton parseTokens(List<RegexToken> tokens) {
    if (tokens.size() > MAX_ATOM_COUNT
        || tokens.stream().anyMatch(token -> token.kind() == Kind.IRREGULAR)) {
      return null;
    }
    PositionAutomaton automaton = new PositionAutomaton(tokens);
    return automaton.isTooLarge() ? null : automaton;
  }

  Fragment getRoot() {
    return root;
  }

  /** Returns the pattern of each position. */
  List<String> getCharacterPatterns() {
    return characterPatterns;
  }

  /** Returns the positions that can follow any of {@code positions}. */
  long findSuccessors(long positions) {
    long result = 0;
    for (long bits = positions; bits != 0; bits &= bits - 1) {
      result |= successors[Long.numberOfTrailingZeros(bits)];
    }
    return result;
  }

  private boolean isTooLarge() {
    return characterPatterns.size() > MAX_POSITION_COUNT || atomCount > MAX_ATOM_COUNT;
  }

  private boolean isAt(Kind kind) {
    return tokenIndex < tokens.size() && tokens.get(tokenIndex).kind() == kind;
  }

  private Fragment parseAlternatives() {
    Fragment result = parseSequence();
    while (isAt(Kind.ALTERNATIVE)) {
      tokenIndex++;
      Fragment next = parseSequence();
      result =
          new Fragment(
              result.first | next.first,
              result.last | next.last,
              result.matchesEmpty || next.matchesEmpty);
    }
    return result;
  }

  private Fragment parseSequence() {
    Fragment result = Fragment.EMPTY;
    while (tokenIndex < tokens.size() && !isAt(Kind.ALTERNATIVE) && !isAt(Kind.GROUP_END)) {
      result = concatenateFragments(result, parseRepetition());
    }
    return result;
  }

  /** Each counted repetition parses the atom again, and so gets positions of its own. */
  private Fragment parseRepetition() {
    int atomIndex = tokenIndex;
    Fragment atom = parseAtom();
    if (!isAt(Kind.QUANTIFIER)) {
      return atom;
    }
    int quantifierIndex = tokenIndex;
    Range<Integer> counts = parseCounts(tokens.get(quantifierIndex).text());
    int copyCount =
        counts.hasUpperBound() ? counts.upperEndpoint() : Math.max(1, counts.lowerEndpoint());
    Fragment result = Fragment.EMPTY;
    for (int copy = 0; copy < copyCount && !isTooLarge(); copy++) {
      if (copy > 0) {
        tokenIndex = atomIndex;
        atom = parseAtom();
      }
      boolean isOptional = atom.matchesEmpty || copy >= counts.lowerEndpoint();
      result = concatenateFragments(result, new Fragment(atom.first, atom.last, isOptional));
    }
    if (!counts.hasUpperBound()) {
      linkPositions(atom.last, atom.first);
    }
    tokenIndex = quantifierIndex + 1;
    return result;
  }

  private static Range<Integer> parseCounts(String quantifier) {
    return switch (quantifier.charAt(0)) {
      case '?' -> Range.closed(0, 1);
      case '*' -> Range.atLeast(0);
      case '+' -> Range.atLeast(1);
      default -> {
        List<String> bounds =
            Splitter.on(',').splitToList(quantifier.substring(1, quantifier.indexOf('}')));
        int minimum = Integer.parseInt(bounds.getFirst());
        yield bounds.getLast().isEmpty()
            ? Range.atLeast(minimum)
            : Range.closed(minimum, Integer.parseInt(bounds.getLast()));
      }
    };
  }

  private Fragment parseAtom() {
    RegexToken token = tokens.get(tokenIndex++);
    atomCount++;
    if (token.kind() == Kind.GROUP_START) {
      Fragment group = parseAlternatives();
      tokenIndex++;
      return group;
    }
    if (token.kind() == Kind.ASSERTION) {
      return Fragment.EMPTY;
    }
    long position = 1L << characterPatterns.size();
    characterPatterns.add(token.text());
    return new Fragment(position, position, false);
  }

  private Fragment concatenateFragments(Fragment left, Fragment right) {
    linkPositions(left.last, right.first);
    return new Fragment(
        left.first | (left.matchesEmpty ? right.first : 0),
        right.last | (right.matchesEmpty ? left.last : 0),
        left.matchesEmpty && right.matchesEmpty);
  }

  private void linkPositions(long sources, long targets) {
    for (long bits = sources; bits != 0; bits &= bits - 1) {
      successors[Long.numberOfTrailingZeros(bits)] |= targets;
    }
  }
}

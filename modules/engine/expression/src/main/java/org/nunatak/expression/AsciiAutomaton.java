package org.nunatak.expression;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic automaton that searches ASCII text for a regular expression, with one table
 * lookup per byte. Immutable.
 */
final class AsciiAutomaton {
  enum Outcome {
    MATCH,
    NO_MATCH,
    UNDECIDED
  }

  private static final int CHARACTER_COUNT = 128;
  private static final int MAX_STATE_COUNT = 500;
  private static final char ACCEPTING_STATE = Character.MAX_VALUE;

  /** No match is possible any more. */
  private static final char REJECTING_STATE = ACCEPTING_STATE - 1;

  /** A state is the offset of its row, which has the next state for each character. */
  private final char[] transitions;

  /** The numbers of the states in which the text may end, if the pattern is anchored there. */
  private final BitSet finalStates = new BitSet();

  private final boolean isAnchoredAtStart;
  private final boolean isAnchoredAtEnd;
  private final Outcome acceptedOutcome;

  private AsciiAutomaton(List<RegexToken> tokens, PositionAutomaton positions) {
    boolean isSequence = !hasOuterAlternatives(tokens);
    isAnchoredAtStart =
        isSequence
            && isAssertion(tokens.getFirst(), "^")
            && tokens.get(1).kind() != RegexToken.Kind.QUANTIFIER;
    isAnchoredAtEnd = isSequence && isAssertion(tokens.getLast(), "\\z");
    acceptedOutcome =
        tokens
                .subList(isAnchoredAtStart ? 1 : 0, tokens.size() - (isAnchoredAtEnd ? 1 : 0))
                .stream()
                .anyMatch(AsciiAutomaton::isApproximated)
            ? Outcome.UNDECIDED
            : Outcome.MATCH;
    transitions = createTransitions(positions);
  }

  /** Returns null if no small automaton can rule out a match. */
  static @Nullable AsciiAutomaton compileTokens(List<RegexToken> tokens) {
    PositionAutomaton positions = PositionAutomaton.parseTokens(tokens);
    if (positions == null || positions.getRoot().matchesEmpty()) {
      return null;
    }
    AsciiAutomaton automaton = new AsciiAutomaton(tokens, positions);
    return automaton.transitions.length == 0 ? null : automaton;
  }

  int getTableBytes() {
    return transitions.length * Character.BYTES;
  }

  /** Returns whether a search usually ends after a few characters. */
  boolean isAnchoredAtStart() {
    return isAnchoredAtStart;
  }

  Outcome searchText(Text text) {
    byte[] data = text.data;
    int state = 0;
    for (int index = text.start; index < text.end; index++) {
      if (data[index] < 0) {
        return Outcome.UNDECIDED;
      }
      state = transitions[state + data[index]];
      if (state >= REJECTING_STATE) {
        return state == ACCEPTING_STATE ? acceptedOutcome : Outcome.NO_MATCH;
      }
    }
    return finalStates.get(state / CHARACTER_COUNT) ? acceptedOutcome : Outcome.NO_MATCH;
  }

  private static boolean isAssertion(RegexToken token, String text) {
    return token.kind() == RegexToken.Kind.ASSERTION && token.text().equals(text);
  }

  private static boolean hasOuterAlternatives(List<RegexToken> tokens) {
    int depth = 0;
    for (RegexToken token : tokens) {
      if (token.kind() == RegexToken.Kind.ALTERNATIVE && depth == 0) {
        return true;
      }
      depth +=
          token.kind() == RegexToken.Kind.GROUP_START
              ? 1
              : token.kind() == RegexToken.Kind.GROUP_END ? -1 : 0;
    }
    return false;
  }

  /** Assertions and possessive quantifiers can reject text that the automaton accepts. */
  private static boolean isApproximated(RegexToken token) {
    return token.kind() == RegexToken.Kind.ASSERTION
        || (token.kind() == RegexToken.Kind.QUANTIFIER && token.text().lastIndexOf('+') > 0);
  }

  /**
   * The subset construction, in which a match can start at every character unless it is anchored.
   * Returns no transitions if there are too many states.
   */
  private char[] createTransitions(PositionAutomaton automaton) {
    long[] positionsByCharacter = classifyCharacters(automaton.getCharacterPatterns());
    PositionAutomaton.Fragment root = automaton.getRoot();
    LongArrayList subsets = LongArrayList.of(0);
    Long2IntOpenHashMap indexesBySubset = new Long2IntOpenHashMap();
    indexesBySubset.put(0, 0);
    CharArrayList transitions = new CharArrayList();
    for (int index = 0; index < subsets.size(); index++) {
      finalStates.set(index, (subsets.getLong(index) & root.last()) != 0);
      long candidates =
          (isAnchoredAtStart && index > 0 ? 0 : root.first())
              | automaton.findSuccessors(subsets.getLong(index));
      for (long positions : positionsByCharacter) {
        long subset = candidates & positions;
        if (subset == 0 ? isAnchoredAtStart : !isAnchoredAtEnd && (subset & root.last()) != 0) {
          transitions.add(subset == 0 ? REJECTING_STATE : ACCEPTING_STATE);
          continue;
        }
        if (!indexesBySubset.containsKey(subset)) {
          indexesBySubset.put(subset, subsets.size());
          subsets.add(subset);
        }
        transitions.add((char) (indexesBySubset.get(subset) * CHARACTER_COUNT));
      }
      if (subsets.size() > MAX_STATE_COUNT) {
        return new char[0];
      }
    }
    return transitions.toCharArray();
  }

  private static long[] classifyCharacters(List<String> characterPatterns) {
    long[] positionsByCharacter = new long[CHARACTER_COUNT];
    for (int position = 0; position < characterPatterns.size(); position++) {
      Matcher matcher = Pattern.compile(characterPatterns.get(position)).matcher("");
      for (int character = 0; character < CHARACTER_COUNT; character++) {
        if (matcher.reset(Character.toString(character)).matches()) {
          positionsByCharacter[character] |= 1L << position;
        }
      }
    }
    return positionsByCharacter;
  }
}

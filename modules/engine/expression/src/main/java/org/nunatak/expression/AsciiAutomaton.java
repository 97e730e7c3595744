package org.nunatak.expression;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /** A state is the offset of its row, which has the next state for each character. */
  private final char[] transitions;

  private final Outcome acceptedOutcome;

  private AsciiAutomaton(char[] transitions, Outcome acceptedOutcome) {
    this.transitions = transitions;
    this.acceptedOutcome = acceptedOutcome;
  }

  /** Returns null if no small automaton can rule out a match. */
  static @Nullable AsciiAutomaton compileTokens(List<RegexToken> tokens) {
    PositionAutomaton positions = PositionAutomaton.parseTokens(tokens);
    char[] transitions =
        positions == null || positions.getRoot().matchesEmpty()
            ? null
            : createTransitions(positions);
    return transitions == null
        ? null
        : new AsciiAutomaton(
            transitions,
            tokens.stream().anyMatch(AsciiAutomaton::isApproximated)
                ? Outcome.UNDECIDED
                : Outcome.MATCH);
  }

  int getTableBytes() {
    return transitions.length * Character.BYTES;
  }

  Outcome searchText(Text text) {
    byte[] data = text.data;
    int state = 0;
    for (int index = text.start; index < text.end; index++) {
      if (data[index] < 0) {
        return Outcome.UNDECIDED;
      }
      state = transitions[state + data[index]];
      if (state == ACCEPTING_STATE) {
        return acceptedOutcome;
      }
    }
    return Outcome.NO_MATCH;
  }

  /** Assertions and possessive quantifiers can reject text that the automaton accepts. */
  private static boolean isApproximated(RegexToken token) {
    return token.kind() == RegexToken.Kind.ASSERTION
        || (token.kind() == RegexToken.Kind.QUANTIFIER && token.text().lastIndexOf('+') > 0);
  }

  /** The subset construction, in which a new match can start at every character. */
  private static char @Nullable [] createTransitions(PositionAutomaton automaton) {
    long[] positionsByCharacter = classifyCharacters(automaton.getCharacterPatterns());
    PositionAutomaton.Fragment root = automaton.getRoot();
    LongArrayList subsets = LongArrayList.of(0);
    Long2IntOpenHashMap indexesBySubset = new Long2IntOpenHashMap();
    indexesBySubset.put(0, 0);
    CharArrayList transitions = new CharArrayList();
    for (int index = 0; index < subsets.size(); index++) {
      long candidates = root.first() | automaton.findSuccessors(subsets.getLong(index));
      for (long positions : positionsByCharacter) {
        long subset = candidates & positions;
        if ((subset & root.last()) != 0) {
          transitions.add(ACCEPTING_STATE);
          continue;
        }
        if (!indexesBySubset.containsKey(subset)) {
          indexesBySubset.put(subset, subsets.size());
          subsets.add(subset);
        }
        transitions.add((char) (indexesBySubset.get(subset) * CHARACTER_COUNT));
      }
      if (subsets.size() > MAX_STATE_COUNT) {
        return null;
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

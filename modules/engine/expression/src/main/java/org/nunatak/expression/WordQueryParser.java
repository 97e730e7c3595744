package org.nunatak.expression;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.expression.WordQuery.Clause;
import org.nunatak.expression.WordQuery.Dialect;
import org.nunatak.expression.WordQuery.Group;
import org.nunatak.expression.WordQuery.Phrase;
import org.nunatak.runtime.StoreException;

/**
 * Parses one {@link WordQuery}.
 *
 * <pre>
 * group        conjunction (OR? conjunction)*
 * conjunction  operand (AND operand)*
 * operand      (+ | - | NOT)? (word | "phrase" | '(' group ')')
 * </pre>
 *
 * <p>A sign is an operator only directly before its operand. Before whitespace it is punctuation.
 */
final class WordQueryParser {
  private static final int MAX_LENGTH = 2048;
  private static final int MAX_PHRASE_COUNT = 64;
  private static final int MAX_DEPTH = 32;

  /** Lucene's fuzzy, boost, range and wildcard operators. */
  private static final String UNSUPPORTED_OPERATORS = "~^[]{}?";

  private static final String SIGNS = "+-!";

  private static final char LEFT_QUOTE = '\u201C';
  private static final char RIGHT_QUOTE = '\u201D';

  /** Opens a German or Polish quotation, which ends with a left or a right quote. */
  private static final char LOW_QUOTE = '\u201E';

  private final String text;
  private final boolean isVirtuoso;
  private final List<String> phrases = new ArrayList<>();
  private int position;

  WordQueryParser(String text, Dialect dialect) {
    this.text = text;
    this.isVirtuoso = dialect == Dialect.VIRTUOSO;
  }

  WordQuery parseQuery() {
    checkLimit(text.length(), MAX_LENGTH, "characters");
    Group root = parseGroup(0);
    if (position < text.length()) {
      throw createError("')' has no '('");
    }
    return new WordQuery(root, List.copyOf(phrases));
  }

  private Group parseGroup(int depth) {
    checkLimit(depth, MAX_DEPTH, "nested parentheses");
    Group group = createGroup();
    boolean followsOr = false;
    do {
      Group conjunction = createGroup();
      int operandCount = 0;
      do {
        parseOperand(conjunction, depth);
        operandCount++;
      } while (acceptOperator("AND")
          || acceptOperator("&&")
          || (isVirtuoso && !isAtGroupEnd() && !isAtOperator("OR") && !isAtOperator("||")));

      boolean precedesOr = acceptOperator("OR") || acceptOperator("||");
      if (operandCount == 1) {
        if ((followsOr || precedesOr) && conjunction.optional().isEmpty()) {
          throw createError("an operand of OR cannot have NOT, '-' or '+'; use AND or parentheses");
        }
        group.required().addAll(conjunction.required());
        group.optional().addAll(conjunction.optional());
        group.excluded().addAll(conjunction.excluded());
      } else {
        conjunction.required().addAll(conjunction.optional());
        conjunction.optional().clear();
        group.optional().add(checkPositiveClause(conjunction));
      }
      followsOr = precedesOr;
    } while (followsOr || !isAtGroupEnd());
    return checkPositiveClause(group);
  }

  private void parseOperand(Group target, int depth) {
    List<Clause> clauses =
        acceptOperator("NOT") || acceptCharacter('-') || acceptCharacter('!')
            ? target.excluded()
            : acceptCharacter('+') ? target.required() : target.optional();
    if (isAtGroupEnd() || isAtOperator("AND") || isAtOperator("OR") || isAtOperator("NOT")) {
      throw createError("expected a word");
    }
    if (SIGNS.indexOf(text.charAt(position)) >= 0) {
      throw createError("an operand has only one of NOT, '-', '!' and '+'");
    }
    if (text.charAt(position) == '/' || (isVirtuoso && isAtOperator("NEAR"))) {
      throw createError("regular expressions and NEAR are not supported");
    }
    if (acceptCharacter('(')) {
      clauses.add(parseGroup(depth + 1));
      if (!acceptCharacter(')')) {
        throw createError("expected ')'");
      }
    } else {
      clauses.add(parsePhrase());
    }
  }

  /** A word with punctuation, such as IL-6, is the phrase of its parts. */
  private Phrase parsePhrase() {
    char openingQuote = text.charAt(position);
    String closingQuotes = getClosingQuotes(openingQuote);
    boolean isQuoted = !closingQuotes.isEmpty();
    position += isQuoted ? 1 : 0;
    int nestedQuoteCount = 0;
    StringBuilder phrase = new StringBuilder();
    boolean isPrefix = false;
    for (; isQuoted ? position < text.length() : !isWordEnd(position); position++) {
      char character = text.charAt(position);
      if (closingQuotes.indexOf(character) >= 0) {
        if (nestedQuoteCount == 0) {
          break;
        }
        nestedQuoteCount--;
      } else if (isQuoted && character == openingQuote) {
        nestedQuoteCount++;
      }
      if (isPrefix) {
        throw createError("'*' is supported only at the end of a word or phrase");
      } else if (character == '*') {
        isPrefix = true;
      } else if (character == '\\' && position + 1 < text.length()) {
        phrase.append(text.charAt(++position));
      } else if (!isQuoted && UNSUPPORTED_OPERATORS.indexOf(character) >= 0) {
        throw createError("the operator '%c' is not supported".formatted(character));
      } else {
        phrase.append(character);
      }
    }
    if (isQuoted && !acceptQuote(closingQuotes)) {
      throw createError("expected a closing quote");
    }

    String words = TextFolding.extractWords(phrase.toString(), () -> {});
    if (words.isBlank()) {
      throw createError("expected a letter or digit");
    }
    // In IL-*, the punctuation has ended the word.
    boolean endsInWord = TextFolding.isWordCharacter(phrase.codePointBefore(phrase.length()));
    phrases.add(isPrefix && endsInWord ? words.stripTrailing() : words);
    checkLimit(phrases.size(), MAX_PHRASE_COUNT, "words and phrases");
    return new Phrase(phrases.size() - 1);
  }

  /** Returns the characters that end a phrase, or none if {@code openingQuote} begins no phrase. */
  private String getClosingQuotes(char openingQuote) {
    return switch (openingQuote) {
      case '"' -> "\"";
      case '\'' -> isVirtuoso ? "'" : "";
      case LEFT_QUOTE -> String.valueOf(RIGHT_QUOTE);
      case LOW_QUOTE -> "" + LEFT_QUOTE + RIGHT_QUOTE;
      default -> "";
    };
  }

  private boolean acceptQuote(String quotes) {
    boolean isPresent = position < text.length() && quotes.indexOf(text.charAt(position)) >= 0;
    position += isPresent ? 1 : 0;
    return isPresent;
  }

  private boolean acceptOperator(String name) {
    boolean isPresent = isAtOperator(name);
    position += isPresent ? name.length() : 0;
    return isPresent;
  }

  private boolean isAtOperator(String name) {
    skipSeparators();
    int end = Math.min(text.length(), position + name.length());
    String word = text.substring(position, end);
    return name.equals(isVirtuoso ? Ascii.toUpperCase(word) : word) && isWordEnd(end);
  }

  private boolean acceptCharacter(char expected) {
    skipSeparators();
    boolean isPresent = position < text.length() && text.charAt(position) == expected;
    position += isPresent ? 1 : 0;
    return isPresent;
  }

  private boolean isAtGroupEnd() {
    skipSeparators();
    return position == text.length() || text.charAt(position) == ')';
  }

  private boolean isWordEnd(int index) {
    return index == text.length() || isSpace(index) || "()\"".indexOf(text.charAt(index)) >= 0;
  }

  /** Includes the no-break spaces. */
  private boolean isSpace(int index) {
    return Character.isWhitespace(text.charAt(index)) || Character.isSpaceChar(text.charAt(index));
  }

  /** Skips whitespace, and the signs that no operand follows directly. */
  private void skipSeparators() {
    int index = position;
    for (;
        index < text.length() && (isSpace(index) || SIGNS.indexOf(text.charAt(index)) >= 0);
        index++) {
      position = isSpace(index) ? index + 1 : position;
    }
    position = index == text.length() || text.charAt(index) == ')' ? index : position;
  }

  private static Group createGroup() {
    return new Group(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  private Group checkPositiveClause(Group group) {
    if (group.required().isEmpty() && group.optional().isEmpty()) {
      throw createError("expected a word that is not excluded");
    }
    return group;
  }

  private static void checkLimit(int count, int limit, String quantity) {
    if (count > limit) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the text search exceeds the limit of %d %s".formatted(limit, quantity));
    }
  }

  private StoreException createError(String reason) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "malformed text search '%s' at character %d: %s".formatted(text, position + 1, reason));
  }
}

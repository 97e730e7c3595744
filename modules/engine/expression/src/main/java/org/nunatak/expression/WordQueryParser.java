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
 */
final class WordQueryParser {
  private static final int MAX_LENGTH = 2048;
  private static final int MAX_PHRASE_COUNT = 64;
  private static final int MAX_DEPTH = 32;

  /** Lucene's fuzzy, boost, range and wildcard operators. */
  private static final String UNSUPPORTED_OPERATORS = "~^[]{}?";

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
    do {
      Group conjunction = createGroup();
      int operandCount = 0;
      do {
        parseOperand(conjunction, depth);
        operandCount++;
      } while (acceptOperator("AND")
          || acceptOperator("&&")
          || (isVirtuoso && !isAtGroupEnd() && !isAtOperator("OR") && !isAtOperator("||")));

      if (operandCount == 1) {
        group.required().addAll(conjunction.required());
        group.optional().addAll(conjunction.optional());
        group.excluded().addAll(conjunction.excluded());
      } else {
        conjunction.required().addAll(conjunction.optional());
        conjunction.optional().clear();
        group.optional().add(checkPositiveClause(conjunction));
      }
    } while (acceptOperator("OR") || acceptOperator("||") || !isAtGroupEnd());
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
    char quote = text.charAt(position);
    boolean isQuoted = acceptCharacter('"') || (isVirtuoso && acceptCharacter('\''));
    StringBuilder phrase = new StringBuilder();
    boolean isPrefix = false;
    for (;
        position < text.length()
            && (isQuoted ? text.charAt(position) != quote : !isWordEnd(position));
        position++) {
      char character = text.charAt(position);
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
    if (isQuoted && !acceptCharacter(quote)) {
      throw createError("expected a closing quote");
    }

    String words = TextFolding.extractWords(phrase.toString(), () -> {});
    if (words.isBlank()) {
      throw createError("expected a letter or digit");
    }
    phrases.add(isPrefix ? words.stripTrailing() : words);
    checkLimit(phrases.size(), MAX_PHRASE_COUNT, "words and phrases");
    return new Phrase(phrases.size() - 1);
  }

  private boolean acceptOperator(String name) {
    boolean isPresent = isAtOperator(name);
    position += isPresent ? name.length() : 0;
    return isPresent;
  }

  private boolean isAtOperator(String name) {
    skipWhitespace();
    int end = Math.min(text.length(), position + name.length());
    String word = text.substring(position, end);
    return name.equals(isVirtuoso ? Ascii.toUpperCase(word) : word) && isWordEnd(end);
  }

  private boolean acceptCharacter(char expected) {
    skipWhitespace();
    boolean isPresent = position < text.length() && text.charAt(position) == expected;
    position += isPresent ? 1 : 0;
    return isPresent;
  }

  private boolean isAtGroupEnd() {
    skipWhitespace();
    return position == text.length() || text.charAt(position) == ')';
  }

  private boolean isWordEnd(int index) {
    return index == text.length()
        || Character.isWhitespace(text.charAt(index))
        || "()\"".indexOf(text.charAt(index)) >= 0;
  }

  private void skipWhitespace() {
    while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
      position++;
    }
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

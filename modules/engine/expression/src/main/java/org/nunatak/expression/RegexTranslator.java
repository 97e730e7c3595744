package org.nunatak.expression;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.nunatak.expression.RegexToken.Kind;
import org.nunatak.expression.RegexTranslation.Form;

/**
 * Translates an XPath regular expression to a Java pattern that needs no flags. Some Perl
 * constructs that are errors in XPath keep their usual meaning: word boundaries, lookaround, inline
 * flags, named groups, possessive quantifiers, quotation and escapes of code points.
 */
final class RegexTranslator {
  /** An empty lookahead reads the input's length, so a loop that reads no text is monitored too. */
  private static final String PROBE = "(?=)";

  private static final Pattern FLAGS = Pattern.compile("[smixq]*+");
  private static final Pattern QUANTIFIER =
      Pattern.compile("(?:[?*+]|\\{[0-9]++(?:,[0-9]*+)?})[?+]?");
  private static final Pattern ASSERTION_START = Pattern.compile("\\?(?:<?[=!]|>)");
  private static final Pattern GROUP_NAME = Pattern.compile("\\?<[A-Za-z][A-Za-z0-9]*+>");
  private static final Pattern NAMED_REFERENCE = Pattern.compile("k<[A-Za-z][A-Za-z0-9]*+>");
  private static final Pattern INLINE_FLAGS =
      Pattern.compile("\\?([ismuU]*+)(?:-([ismuU]++))?([:)])");
  private static final Pattern BACK_REFERENCE = Pattern.compile("\\\\[1-9]");
  private static final Pattern LEADING_WILDCARD = Pattern.compile("\\.\\*(?![?*+{])");

  private final RegexReader reader;
  private final StringBuilder output = new StringBuilder();
  private final List<RegexToken> tokens = new ArrayList<>();
  private String flags;

  private final List<Integer> groupNumbers = new ArrayList<>(List.of(0));

  /** With back-references, an empty Java group after each group tells whether that has matched. */
  private final boolean addsMarkers;

  private final List<Integer> markerNumbers = new ArrayList<>(List.of(0));
  private final BitSet closedGroups = new BitSet();
  private int javaGroupCount;

  private final List<List<String>> requiredTexts = new ArrayList<>();
  private final StringBuilder currentText = new StringBuilder();
  private boolean ignoresCaseInText;
  private Form form = Form.SUBSTRING;

  private RegexTranslator(String pattern, String flags) {
    reader = new RegexReader(pattern);
    this.flags = flags;
    addsMarkers = BACK_REFERENCE.matcher(pattern).find();
    requiredTexts.add(new ArrayList<>());
  }

  /**
   * Returns the translation of {@code pattern}.
   *
   * @param isSearch whether it only matters that there is a match, and not where
   * @throws PatternSyntaxException if the pattern or the flags are invalid
   */
  static RegexTranslation translatePattern(String pattern, String flags, boolean isSearch) {
    if (!FLAGS.matcher(flags).matches()) {
      throw new PatternSyntaxException("invalid flags", flags, 0);
    }
    boolean isQuoted = flags.contains("q");
    RegexTranslator translator =
        new RegexTranslator(
            flags.contains("x") && !isQuoted ? removeWhitespace(pattern) : pattern, flags);
    RegexReader reader = translator.reader;
    while (isQuoted && !reader.isAtEnd()) {
      translator.appendCharacter(reader.readCodePoint(), 0, false);
    }
    if (isSearch) {
      // It makes a search quadratic without changing its outcome.
      reader.readToken(LEADING_WILDCARD);
    }
    if (!flags.contains("m") && reader.startsWith("^")) {
      translator.translateAtom(0);
      translator.form = translator.output.toString().equals("^") ? Form.PREFIX : Form.GENERAL;
    }
    translator.translateAlternatives(0);
    if (!reader.isAtEnd()) {
      throw reader.createError("unmatched closing parenthesis");
    }
    translator.finishText();
    return new RegexTranslation(
        translator.output.toString(),
        translator.groupNumbers,
        translator.requiredTexts,
        translator.ignoresCaseInText,
        translator.form,
        translator.tokens);
  }

  /** Implements the flag x, which leaves character classes as they are. */
  private static String removeWhitespace(String pattern) {
    StringBuilder result = new StringBuilder();
    int classDepth = 0;
    boolean isEscaped = false;
    for (int index = 0; index < pattern.length(); index++) {
      char next = pattern.charAt(index);
      if (classDepth > 0 || " \t\r\n".indexOf(next) < 0) {
        result.append(next);
        if (!isEscaped) {
          classDepth = Math.max(0, classDepth + (next == '[' ? 1 : next == ']' ? -1 : 0));
        }
        isEscaped = !isEscaped && next == '\\';
      }
    }
    return result.toString();
  }

  private void translateAlternatives(int depth) {
    while (!reader.isAtEnd() && !reader.startsWith(")")) {
      if (reader.skipText("|")) {
        addToken(Kind.ALTERNATIVE, "");
        appendOperator("|");
        if (depth == 0) {
          requiredTexts.add(new ArrayList<>());
        }
      } else {
        translateAtom(depth);
      }
    }
  }

  private void translateAtom(int depth) {
    int next = reader.readCodePoint();
    switch (next) {
      case '(' -> translateGroup(depth + 1);
      case '[' -> appendClass(reader.readClass(flags.contains("i"), 0));
      case '.' -> appendClass(flags.contains("s") ? "(?s:.)" : "[^\\n\\r]");
      case '^' -> appendAssertion(flags.contains("m") ? "(?:^|(?<=\\n)(?!\\z))" : "^");
      case '$' -> appendAssertion(flags.contains("m") ? "(?:(?=\\n)|(?<!\\n)\\z)" : "\\z");
      case '\\' -> translateEscape(depth);
      case '?', '*', '+', '{' -> throw reader.createError("a quantifier must follow an atom");
      default -> appendCharacter(next, depth, true);
    }
  }

  private void translateEscape(int depth) {
    String escapedClass = reader.readClassEscape();
    Matcher namedReference = escapedClass == null ? reader.readToken(NAMED_REFERENCE) : null;
    int next = reader.peekCodePoint();
    if (escapedClass != null) {
      appendClass(escapedClass);
    } else if (namedReference != null) {
      addToken(Kind.IRREGULAR, "");
      appendAssertion("(?%s:\\%s)".formatted(getCaseFlags(), namedReference.group()));
    } else if (next >= '1' && next <= '9') {
      translateBackReference();
    } else if ("bBAzZ".indexOf(next) >= 0) {
      appendAssertion("(?U:\\" + (char) reader.readCodePoint() + ")");
    } else if (reader.skipText("Q")) {
      while (!reader.isAtEnd() && !reader.skipText("\\E")) {
        int quoted = reader.readCodePoint();
        boolean isLast = reader.skipText("\\E");
        appendCharacter(quoted, depth, isLast);
        if (isLast) {
          return;
        }
      }
    } else {
      appendCharacter(reader.readCharacterEscape(), depth, true);
    }
  }

  /** A reference to a group that has not matched is empty in XPath, but fails in Java. */
  private void translateBackReference() {
    addToken(Kind.IRREGULAR, "");
    int number = reader.readCodePoint() - '0';
    for (int digit = reader.peekCodePoint() - '0';
        digit >= 0 && digit <= 9 && 10 * number + digit < groupNumbers.size();
        digit = reader.peekCodePoint() - '0') {
      number = 10 * number + reader.readCodePoint() - '0';
    }
    if (!closedGroups.get(number)) {
      throw reader.createError("a back-reference must follow its group");
    }
    appendAssertion(
        "(?%s:\\%d|(?!\\%d))"
            .formatted(getCaseFlags(), groupNumbers.get(number), markerNumbers.get(number)));
  }

  private String getCaseFlags() {
    return flags.contains("i") ? "iu" : "";
  }

  private void translateGroup(int depth) {
    if (depth > RegexReader.DEPTH_LIMIT) {
      throw reader.createError("groups are nested too deeply");
    }
    String outerFlags = flags;
    int number = 0;
    Matcher inlineFlags = reader.readToken(INLINE_FLAGS);
    Matcher assertion = inlineFlags == null ? reader.readToken(ASSERTION_START) : null;
    if (inlineFlags != null) {
      flags += inlineFlags.group(1);
      if (inlineFlags.group(2) != null) {
        flags = flags.replaceAll("[" + inlineFlags.group(2) + "]", "");
      }
      if (inlineFlags.group(3).equals(")")) {
        appendOperator("");
        return;
      }
      appendOperator("(?:");
    } else if (assertion != null) {
      addToken(Kind.IRREGULAR, "");
      appendOperator("(" + assertion.group());
    } else {
      Matcher name = reader.readToken(GROUP_NAME);
      number = groupNumbers.size();
      groupNumbers.add(++javaGroupCount);
      markerNumbers.add(0);
      appendOperator((addsMarkers ? "(?:(" : "(") + (name == null ? "" : name.group()));
    }
    addToken(Kind.GROUP_START, "");
    translateAlternatives(depth);
    addToken(Kind.GROUP_END, "");
    if (!reader.skipText(")")) {
      throw reader.createError("unclosed group");
    }
    flags = outerFlags;
    closedGroups.set(number);
    if (number > 0 && addsMarkers) {
      markerNumbers.set(number, ++javaGroupCount);
      output.append(")()");
    }
    appendAtom(PROBE + ")");
  }

  private void appendCharacter(int codePoint, int depth, boolean allowsQuantifier) {
    boolean ignoresCase = flags.contains("i");
    String atom =
        ignoresCase
            ? "[" + RegexReader.formatRange(codePoint, codePoint, true) + "]"
            : RegexReader.formatCharacter(codePoint);
    addToken(Kind.CHARACTER, atom);
    if (allowsQuantifier && isBeforeQuantifier()) {
      appendAtom(atom);
    } else if (depth > 0 || Character.getType(codePoint) == Character.SURROGATE) {
      appendOperator(atom);
    } else {
      output.append(atom);
      currentText.appendCodePoint(codePoint);
      ignoresCaseInText |= ignoresCase;
    }
  }

  /** Appends an atom that can match without reading text. */
  private void appendAssertion(String assertion) {
    addToken(Kind.ASSERTION, assertion);
    appendAtom(isBeforeQuantifier() ? "(?:" + assertion + PROBE + ")" : assertion);
  }

  private void addToken(Kind kind, String text) {
    tokens.add(new RegexToken(kind, text));
  }

  private void appendClass(String characterClass) {
    addToken(Kind.CHARACTER, characterClass);
    appendAtom(characterClass);
  }

  private void appendAtom(String atom) {
    Matcher quantifier = isBeforeQuantifier() ? reader.readToken(QUANTIFIER) : null;
    if (quantifier != null) {
      addToken(Kind.QUANTIFIER, quantifier.group());
    }
    appendOperator(quantifier == null ? atom : atom + quantifier.group());
  }

  /** Appends anything but a character that every match contains. */
  private void appendOperator(String operator) {
    output.append(operator);
    form = Form.GENERAL;
    finishText();
  }

  private boolean isBeforeQuantifier() {
    return "?*+{".indexOf(reader.peekCodePoint()) >= 0;
  }

  private void finishText() {
    if (!currentText.isEmpty()) {
      requiredTexts.getLast().add(currentText.toString());
      currentText.setLength(0);
    }
  }
}

package org.nunatak.load.client;

import java.util.regex.Pattern;

/**
 * Recognizes the tokens of a statement of Turtle, TriG or N-Quads. Unlike a parser, it needs no
 * declared prefix and no valid text before the statement.
 */
final class StatementFinder {
  /** Bounds the time for a text in which the matches from many offsets read far. */
  private static final long MAX_READ_CHAR_COUNT = 128 << 20;

  /** Whitespace and comments. */
  private static final String GAP = "(?:\\s|#[^\\r\\n]*+)*+";

  private static final String LETTER = "A-Za-z_\\x{80}-\\x{10FFFF}";

  private static final String PREFIX = "(?:[%1$s][%1$s\\d.-]*+)?+:".formatted(LETTER);
  private static final String LOCAL_PART = "(?:\\.*+(?:[%s\\d:%%-]|\\\\.))".formatted(LETTER);
  private static final String IRI = "<[^<>\"\\r\\n]*+>";
  private static final String ABSOLUTE_IRI = "(?=<[\\w+.-]++:)" + IRI;

  /** An IRI, a prefixed name or the label of a blank node. */
  private static final String NAME = "(?:%s|%s%s*+)".formatted(IRI, PREFIX, LOCAL_PART);

  /** A name that is neither a tag of HTML nor a key of YAML. */
  private static final String QUALIFIED_NAME =
      "(?:%s|%s%s++(?<!:))".formatted(ABSOLUTE_IRI, PREFIX, LOCAL_PART);

  private static final String STRING =
      "(?:\"(?:[^\"\\\\\\r\\n]|\\\\.)*+\"|'(?:[^'\\\\\\r\\n]|\\\\.)*+')";
  private static final String NUMBER = "[+-]?+(?:\\d*+\\.)?\\d++(?:\\.?[eE][+-]?+\\d++)?+";
  private static final String TERM =
      "(?:%1$s|%2$s(?:%4$s(?:@[\\w-]++|\\^\\^%4$s%1$s))?+|%3$s|true|false)"
          .formatted(NAME, STRING, NUMBER, GAP);

  /** A list, a blank node, a triple term or a long string. */
  private static final String COMPOUND_START = "(?:[(\\[]|<<|\"\"\"|''')";

  /** A predicate and an object, which an optional graph and punctuation must follow. */
  private static final String PROPERTY =
      "(?:%1$s|a\\b)%2$s(?:%3$s|%4$s%2$s(?:(?:%1$s%2$s)?+\\.|[;,\\]){}~]|>>))"
          .formatted(NAME, GAP, COMPOUND_START, TERM);

  /** The directives and brackets that may precede a subject in its line. */
  private static final String LINE_START =
      ("(?<![^\\r\\n])(?:[ \\t{}(@.]|<<|(?:%1$s|\\[\\h*+\\])\\h*+\\{"
              + "|(?i:prefix\\h*+%2$s\\h*+%3$s|base\\h*+%3$s|version\\h*+%4$s|graph(?=[\\h<\\[])))*+")
          .formatted(NAME, PREFIX, IRI, STRING);

  private static final Pattern STATEMENT =
      Pattern.compile(
          String.join(
              "|",
              "(?m:^)\\h*+@prefix\\s*+" + PREFIX,
              LINE_START + "(?:%1$s|\\[(?:%2$s\\])?+)%2$s%3$s".formatted(NAME, GAP, PROPERTY),
              // Such names need no punctuation.
              LINE_START + "%1$s%2$s(?:%1$s|a\\b)%2$s%3$s".formatted(QUALIFIED_NAME, GAP, TERM),
              // The subject is a list. An adjacent bare colon or tag is likelier Python or HTML.
              // A string is no class, so `(1) a "text"` is prose.
              // No token ends in an unescaped percent sign, so `(12%)` is no list.
              "(?<![^\\\\]%%)\\)(?!\\h*+a\\h*+\")(?:(?![:<])|(?=%s))%s%s"
                  .formatted(QUALIFIED_NAME, GAP, PROPERTY)));

  private StatementFinder() {}

  /** Returns whether {@code text} has such tokens, or the search has exceeded its limit. */
  static boolean mayContainStatement(String text) {
    try {
      return STATEMENT.matcher(new ReadLimitedText(text)).find();
    } catch (ReadLimitException _) {
      return true;
    }
  }

  private static final class ReadLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Throws {@link ReadLimitException} after {@link #MAX_READ_CHAR_COUNT} reads. */
  private static final class ReadLimitedText implements CharSequence {
    private final String text;
    private long readCharCount;

    ReadLimitedText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (++readCharCount > MAX_READ_CHAR_COUNT) {
        throw new ReadLimitException();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}

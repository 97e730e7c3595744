package org.nunatak.sparql.syntax;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.nunatak.runtime.StoreException;

/**
 * Splits the common subset of SPARQL into tokens, without allocating. It agrees with the full
 * grammar unless {@link #isIrregular} is true: names are ASCII with no escapes, and an escaped code
 * point is inside a string or a lenient IRI, which it does not end.
 */
final class Lexer {
  enum Token {
    IRI,
    PREFIXED_NAME,
    /** A quoted string with any directly following language tag or datatype. */
    LITERAL,
    /** An unsigned number. */
    NUMBER,
    WORD,
    /** A variable or a blank node label. */
    NAME,
    SYMBOL,
    END
  }

  private static final boolean[] IN_IRI = new boolean[256];
  private static final boolean[] IN_LENIENT_IRI = new boolean[256];
  private static final boolean[] IN_WORD = new boolean[256];
  private static final boolean[] IN_NAME = new boolean[256];

  static {
    for (int value = 0; value < 256; value++) {
      IN_IRI[value] = value > ' ' && "<>\"{}|^`\\".indexOf(value) < 0;
      IN_LENIENT_IRI[value] = JenaTokenizer.isIriCharacter(value) && value != '\\';
      IN_WORD[value] = value < 128 && (Character.isLetterOrDigit(value) || value == '_');
      IN_NAME[value] = IN_WORD[value] || value == '-' || value == '.';
    }
  }

  final byte[] text;
  Token token = Token.END;
  int start;
  int end;

  /** In a literal, the index after the closing quote. */
  int stringEnd;

  private int depth;
  private boolean irregular;

  /** Whether IRIs may be as {@link JenaTokenizer} describes. Only safe outside expressions. */
  boolean acceptsLenientIris;

  Lexer(String source) {
    text = source.getBytes(StandardCharsets.UTF_8);
  }

  static String stripByteOrderMark(String source) {
    return source.startsWith("\uFEFF") ? source.substring(1) : source;
  }

  /** Returns whether the text so far needs the full parser. */
  boolean isIrregular() {
    return irregular;
  }

  /** Reads the next token, at {@code end} or later. */
  Token readToken() {
    start = skipWhitespace(end);
    token = scanToken();
    return token;
  }

  /** Returns the number of open braces, brackets and parentheses. */
  int getDepth() {
    return depth;
  }

  String decodeText(int from, int to) {
    return new String(text, from, to - from, StandardCharsets.UTF_8);
  }

  /** Returns the line and column of the token. */
  String formatPosition() {
    String before = decodeText(0, start);
    int lineStart = Math.max(before.lastIndexOf('\n'), before.lastIndexOf('\r')) + 1;
    return "line %d, column %d"
        .formatted((before + ".").lines().count(), before.length() - lineStart + 1);
  }

  boolean isSymbol(char symbol) {
    return token == Token.SYMBOL && text[start] == symbol;
  }

  /** Returns whether the token is {@code keyword}, which is given in lower case, in any case. */
  boolean isKeyword(String keyword) {
    if (token != Token.WORD || end - start != keyword.length()) {
      return false;
    }
    for (int index = start; index < end; index++) {
      if ((text[index] | 0x20) != keyword.charAt(index - start)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the token is exactly {@code asciiText}. */
  boolean isText(String asciiText) {
    return end - start == asciiText.length() && decodeText(start, end).equals(asciiText);
  }

  /** Returns the unsigned byte at {@code index}, or 0 past the end. */
  int getByte(int index) {
    return index < text.length ? text[index] & 0xFF : 0;
  }

  private int skipWhitespace(int from) {
    int index = from;
    for (boolean inComment = false; index < text.length; index++) {
      byte value = text[index];
      if (value == '\n' || value == '\r' || value == '#') {
        inComment = value == '#';
      } else if (inComment) {
        // An escaped line break ends a comment.
        irregular |= value == '\\';
      } else if (value != ' ' && value != '\t') {
        break;
      }
    }
    return index;
  }

  private Token scanToken() {
    if (start == text.length) {
      end = start;
      return Token.END;
    }
    int first = getByte(start);
    int second = getByte(start + 1);
    if (first == '"' || first == '\'') {
      return scanLiteral(first);
    }
    if (first == '<' && scanIri(start)) {
      return Token.IRI;
    }
    if ((first == '?' || first == '$') && IN_WORD[second]) {
      end = skipBytes(IN_WORD, start + 1);
      return Token.NAME;
    }
    if (first == '_' && second == ':') {
      end = skipName(start + 2, false);
      return Token.NAME;
    }
    if (isDigit(first) || (first == '.' && isDigit(second))) {
      return scanNumber();
    }
    if (scanPrefixedName(start)) {
      return Token.PREFIXED_NAME;
    }
    if (IN_WORD[first]) {
      end = skipBytes(IN_WORD, start);
      return Token.WORD;
    }
    return scanSymbol(first);
  }

  private Token scanSymbol(int symbol) {
    end = Math.min(text.length, start + (symbol == '\\' ? 2 : 1));
    irregular |= symbol >= 128 || symbol == '\\' || symbol == '%' || symbol == '@';
    if (symbol == '}' || symbol == ')' || symbol == ']') {
      depth--;
    } else if ((symbol == '{' || symbol == '(' || symbol == '[') && ++depth > Nesting.DEPTH_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the request exceeds the nesting limit of %d".formatted(Nesting.DEPTH_LIMIT));
    }
    return Token.SYMBOL;
  }

  private boolean scanIri(int from) {
    int close = skipBytes(IN_IRI, from + 1);
    if (acceptsLenientIris
        && getByte(close) != '>'
        && ConstantReader.isAbsolute(text, from + 1, close)) {
      close = skipBytes(IN_LENIENT_IRI, close);
      while (getByte(close) == '\\' && isIriEscape(close + 1)) {
        close = skipBytes(IN_LENIENT_IRI, close + 1 + getEscapeLength(close + 1));
      }
    }
    end = close + 1;
    return getByte(from) == '<' && getByte(close) == '>';
  }

  private boolean isIriEscape(int letterIndex) {
    return JenaTokenizer.isIriCharacter(parseEscapedCodePoint(letterIndex));
  }

  private boolean isStringEscape(int letterIndex) {
    int codePoint = parseEscapedCodePoint(letterIndex);
    return "tbnrf\"'\\".indexOf(getByte(letterIndex)) >= 0
        || (codePoint >= 0 && "\n\r\"'\\".indexOf(codePoint) < 0);
  }

  private boolean scanPrefixedName(int from) {
    int first = getByte(from);
    boolean startsWithLetter = IN_WORD[first] && first != '_' && !isDigit(first);
    int colon = startsWithLetter ? skipName(from, false) : from;
    if (getByte(colon) != ':') {
      // A failed scan is repeated from the next word; bound the cost of a long dotted name.
      irregular |= colon - from > 1024;
      return false;
    }
    int next = getByte(colon + 1);
    end = IN_WORD[next] || next == ':' ? skipName(colon + 1, true) : colon + 1;
    return true;
  }

  /** Skips name characters, except for trailing dots. */
  private int skipName(int from, boolean allowsColon) {
    int index = from;
    int limit = allowsColon ? text.length : Math.min(text.length, from + 2048);
    while (index < limit && (IN_NAME[text[index] & 0xFF] || (allowsColon && text[index] == ':'))) {
      index++;
    }
    while (index > from && text[index - 1] == '.') {
      index--;
    }
    return index;
  }

  private Token scanNumber() {
    end = skipDigits(start);
    if (getByte(end) == '.' && (isDigit(getByte(end + 1)) || skipExponent(end + 1) > end + 1)) {
      end = skipDigits(end + 1);
    }
    end = skipExponent(end);
    return Token.NUMBER;
  }

  private int skipExponent(int from) {
    int digitStart = getByte(from + 1) == '+' || getByte(from + 1) == '-' ? from + 2 : from + 1;
    boolean present = (getByte(from) | 0x20) == 'e' && isDigit(getByte(digitStart));
    return present ? skipDigits(digitStart) : from;
  }

  private Token scanLiteral(int quote) {
    int quoteCount = getQuoteCount(start);
    int index = start + quoteCount;
    while (index < text.length && (text[index] != quote || getQuoteCount(index) < quoteCount)) {
      byte value = text[index++];
      if (value == '\\') {
        irregular |= !isStringEscape(index);
        index++;
      } else if (value == '\n' || value == '\r') {
        irregular |= quoteCount == 1;
      }
    }
    irregular |= index >= text.length;
    stringEnd = Math.min(text.length, index + quoteCount);
    if (getByte(stringEnd) == '@') {
      scanLanguageTag();
    } else if (getByte(stringEnd) != '^'
        || getByte(stringEnd + 1) != '^'
        || !(scanIri(stringEnd + 2) || scanPrefixedName(stringEnd + 2))) {
      end = stringEnd;
    }
    return Token.LITERAL;
  }

  /**
   * Returns the length of the escape sequence whose letter is at {@code index}, from that letter.
   */
  int getEscapeLength(int index) {
    return getByte(index) == 'u' ? 5 : getByte(index) == 'U' ? 9 : 1;
  }

  /** Returns the scalar value whose escape has its letter at {@code index}, or -1. */
  int parseEscapedCodePoint(int index) {
    long value = 0;
    for (int offset = 1; offset < getEscapeLength(index); offset++) {
      if (!HexFormat.isHexDigit(getByte(index + offset))) {
        return -1;
      }
      value = 16 * value + HexFormat.fromHexDigit(getByte(index + offset));
    }
    boolean isSurrogate = value >= Character.MIN_SURROGATE && value <= Character.MAX_SURROGATE;
    return getEscapeLength(index) > 1 && value <= Character.MAX_CODE_POINT && !isSurrogate
        ? (int) value
        : -1;
  }

  /** Returns 3 if a long string's delimiter starts at {@code index}, otherwise 1. */
  int getQuoteCount(int index) {
    return getByte(index + 1) == text[index] && getByte(index + 2) == text[index] ? 3 : 1;
  }

  private void scanLanguageTag() {
    end = stringEnd;
    do {
      int subtagStart = end + 1;
      end = skipBytes(IN_WORD, subtagStart);
      irregular |= end == subtagStart;
      for (int index = subtagStart; index < end; index++) {
        irregular |= text[index] == '_' || (subtagStart == stringEnd + 1 && isDigit(text[index]));
      }
    } while (getByte(end) == '-');
  }

  private int skipBytes(boolean[] accepted, int from) {
    int index = from;
    while (index < text.length && accepted[text[index] & 0xFF]) {
      index++;
    }
    return index;
  }

  private int skipDigits(int from) {
    int index = from;
    while (isDigit(getByte(index))) {
      index++;
    }
    return index;
  }

  private static boolean isDigit(int value) {
    return value >= '0' && value <= '9';
  }
}

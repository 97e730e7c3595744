package org.nunatak.load.parse;

import com.google.common.base.Strings;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the line starts at which a Turtle or TriG document can be cut. It follows only IRIs,
 * strings, comments, dots, braces and directives, and reports no boundary where those leave a
 * doubt. It does not validate: the parser of the part that holds an error reports it.
 *
 * <p>Strings hold UTF-8 text with one byte per character.
 */
final class TurtleScanner {
  private static final int MAX_HEAD_BYTES = 4096;
  private static final int MAX_PROLOGUE_BYTES = 256 << 10;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final String GAP = "(?:\\s|#[^\\r\\n]*+)*+";
  private static final Pattern DIRECTIVE_START =
      Pattern.compile("@|(?i:prefix|base|version)[\\s#<\"']");
  private static final Pattern DIRECTIVE =
      Pattern.compile("@?(?i:prefix" + GAP + "(?<name>[^\\s#:<]*+:)|base)" + GAP + "<[^>]*+>");

  private enum State {
    BETWEEN_TOKENS,
    IRI,
    COMMENT,
    OPENING_QUOTES,
    STRING,
    LONG_STRING
  }

  /** The directives in force, by prefix name. Each base has its own key, since bases accumulate. */
  private final Map<String, String> directives = new LinkedHashMap<>();

  /** The text since the last dot, brace or directive, up to its first IRI. */
  private final byte[] head = new byte[MAX_HEAD_BYTES];

  private int headLength;
  private boolean hasHeadIri;

  /** False after a dot that may be part of a name or number. */
  private boolean isHeadAtStatementStart = true;

  private State state = State.BETWEEN_TOKENS;
  private byte quote;
  private int quoteCount;
  private boolean isEscaped;
  private long lineNumber = 1;
  private long prologueLength;
  private int baseCount;
  private boolean isInGraph;

  /** The text that opens the current graph block; null if repeating it would name another graph. */
  private @Nullable String graphHeader;

  /** False once a directive may have been missed. */
  private boolean isPrologueKnown = true;

  /**
   * Scans {@code data[start, end)} up to the first boundary at or after {@code minBoundary}, and
   * returns its index, or -1 if there is none.
   */
  int findBoundary(byte[] data, int start, int end, int minBoundary) {
    for (int index = start; index < end; index++) {
      byte value = data[index];
      scanByte(value);
      if (value == '\n') {
        lineNumber++;
        if (index + 1 >= minBoundary && isAtBoundary()) {
          return index + 1;
        }
      }
    }
    return -1;
  }

  long getLineNumber() {
    return lineNumber;
  }

  boolean isInGraph() {
    return isInGraph;
  }

  /** Returns the lines that must precede the text after the last boundary. */
  String getPrologue() {
    return String.join("", directives.values()) + (isInGraph ? graphHeader + "\n" : "");
  }

  private boolean isAtBoundary() {
    return headLength == 0 && isPrologueKnown && (!isInGraph || graphHeader != null);
  }

  private void scanByte(byte value) {
    if (headLength == 0 && skipGap(value)) {
      return;
    }
    if (headLength < MAX_HEAD_BYTES) {
      head[headLength++] = value;
    }
    if (isEscaped) {
      isEscaped = false;
      return;
    }
    switch (state) {
      case BETWEEN_TOKENS -> scanPunctuation(value);
      case IRI -> {
        if (value == '>') {
          endIri();
        }
      }
      case COMMENT -> state = TextScanner.isLineEnd(value) ? State.BETWEEN_TOKENS : State.COMMENT;
      case OPENING_QUOTES -> scanOpeningQuotes(value);
      case STRING, LONG_STRING -> scanString(value);
    }
  }

  /** Returns whether {@code value} is white space or part of a comment before a statement. */
  private boolean skipGap(byte value) {
    if (state == State.COMMENT || value == '#') {
      state = TextScanner.isLineEnd(value) ? State.BETWEEN_TOKENS : State.COMMENT;
    } else if (value < 0 || value > ' ') {
      return false;
    }
    isHeadAtStatementStart = true;
    return true;
  }

  private void scanPunctuation(byte value) {
    switch (value) {
      case '<' -> state = State.IRI;
      case '#' -> state = State.COMMENT;
      case '\\' -> isEscaped = true;
      case '"', '\'' -> {
        state = State.OPENING_QUOTES;
        quote = value;
        quoteCount = 1;
      }
      case '.' -> {
        // The name of a prefix may hold a dot.
        if (hasHeadIri || !startsDirective()) {
          resetHead(false);
        }
      }
      case '{' -> openGraph();
      case '}' -> {
        isInGraph = false;
        resetHead(true);
      }
      default -> {
        if (lineNumber == 1 && Arrays.equals(head, 0, headLength, BYTE_ORDER_MARK, 0, 3)) {
          headLength = 0;
        }
      }
    }
  }

  private void scanOpeningQuotes(byte value) {
    if (value == quote) {
      if (++quoteCount == 3) {
        state = State.LONG_STRING;
        quoteCount = 0;
      }
    } else if (quoteCount == 2) {
      state = State.BETWEEN_TOKENS;
      scanPunctuation(value);
    } else {
      state = State.STRING;
      scanString(value);
    }
  }

  private void scanString(byte value) {
    isEscaped = value == '\\';
    quoteCount = value == quote ? quoteCount + 1 : 0;
    if (quoteCount == (state == State.LONG_STRING ? 3 : 1)) {
      state = State.BETWEEN_TOKENS;
    }
  }

  private void openGraph() {
    String text = getHead();
    boolean isRepeatable =
        isHeadAtStatementStart && headLength < MAX_HEAD_BYTES && !text.contains("[");
    isPrologueKnown &= hasHeadIri || !startsDirective();
    graphHeader = isRepeatable ? text : null;
    isInGraph = true;
    resetHead(true);
  }

  private void endIri() {
    state = State.BETWEEN_TOKENS;
    boolean isDirective = !hasHeadIri && startsDirective();
    hasHeadIri = true;
    if (!isDirective) {
      return;
    }
    Matcher directive = DIRECTIVE.matcher(getHead());
    if (!isHeadAtStatementStart || !directive.matches()) {
      isPrologueKnown = false;
    } else if (head[0] == '@') {
      addDirective(directive.group("name"), directive.group() + ".\n");
    } else {
      addDirective(directive.group("name"), directive.group() + "\n");
      resetHead(true);
    }
  }

  private void addDirective(@Nullable String prefixName, String text) {
    if (!isPrologueKnown) {
      return;
    }
    String key = prefixName != null ? prefixName : Integer.toString(baseCount++);
    prologueLength += text.length() - Strings.nullToEmpty(directives.remove(key)).length();
    directives.put(key, text);
    isPrologueKnown = prologueLength <= MAX_PROLOGUE_BYTES;
  }

  private boolean startsDirective() {
    int prefixLength = Math.min(headLength, "version ".length());
    return "@pPbBvV".indexOf(head[0]) >= 0
        && DIRECTIVE_START
            .matcher(new String(head, 0, prefixLength, StandardCharsets.ISO_8859_1))
            .lookingAt();
  }

  private String getHead() {
    return new String(head, 0, headLength, StandardCharsets.ISO_8859_1);
  }

  private void resetHead(boolean isAtStatementStart) {
    headLength = 0;
    hasHeadIri = false;
    isHeadAtStatementStart = isAtStatementStart;
  }
}

package org.nunatak.load.parse;

import static org.nunatak.load.parse.TextScanner.isDigit;
import static org.nunatak.load.parse.TextScanner.isLetter;
import static org.nunatak.load.parse.TextScanner.isLineEnd;
import static org.nunatak.load.parse.TextScanner.matchBelow;
import static org.nunatak.load.parse.TextScanner.matchEqual;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.riot.system.RiotChars;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.IriSyntax;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermSignature;
import org.nunatak.term.Words;

/**
 * Converts the terms of N-Triples to {@link TermBytes}, with no object per term. Each method takes
 * the index of a term's first byte and returns the index after it. The line must have a line end,
 * followed by {@link LineSplitter#PADDING} readable bytes.
 */
final class LineTermScanner {
  private static final String ESCAPE_LETTERS = "tbnrf\"'\\";
  private static final String ESCAPE_VALUES = "\t\b\n\r\f\"'\\";

  private static final List<String> BARE_TYPE_NAMES =
      List.of("double", "decimal", "integer", "boolean");
  private static final Pattern BARE_LITERAL =
      Pattern.compile(
          "[+-]?(?:(?<double>(?:\\d++\\.?\\d*+|\\.\\d++)[eE][+-]?\\d++)|(?<decimal>\\d*+\\.\\d++)|(?<integer>\\d++))"
              + "|(?<boolean>true|false)");

  /** No release has stored a longer term. */
  private static final int MAX_STORED_TERM_BYTES = 256 << 20;

  private final TermBatchBuilder terms;
  private final TermBatchBuilder datatype = new TermBatchBuilder();
  private final byte[] blankNodePrefix;
  private @Nullable LineWindow window;
  private boolean isPatch;
  private StoredTermReference.@Nullable Finder storedTermFinder;

  /** Has the start of the current term of {@link #terms}, once that exceeds the limit. */
  private TermSignature.@Nullable Builder signature;

  LineTermScanner(TermBatchBuilder terms, String blankNodeScope) {
    this.terms = terms;
    blankNodePrefix = blankNodeScope.getBytes(StandardCharsets.UTF_8);
  }

  /** Stops hashing long blank node labels, and accepts {@code <_:label>} and bare literals. */
  void acceptPatchSyntax() {
    isPatch = true;
  }

  /** Accepts an IRI or a literal above the limit if {@code finder} has it. */
  void setStoredTermFinder(StoredTermReference.@Nullable Finder finder) {
    storedTermFinder = finder;
  }

  /** While {@code newWindow} is not null, each method may move the line within its buffer. */
  void setWindow(@Nullable LineWindow newWindow) {
    window = newWindow;
  }

  /** Returns the index of the first token from {@code start} on. */
  int findToken(byte[] data, int start) throws LineSyntaxException {
    return window == null ? skipSpaces(data, start) : window.advanceToToken(start);
  }

  /**
   * If the window ends near {@code index}, appends {@code data[copyStart, index)} to the current
   * term of {@code target}, moves {@code index} to 0 and returns true.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean tryAdvanceWindow(byte[] data, int copyStart, int index, TermBatchBuilder target)
      throws LineSyntaxException {
    if (window == null || !window.isExhaustedAt(index)) {
      return false;
    }
    int termStart = target.getStart(target.getCount());
    if ((signature == null || target != terms)
        && target.getSizeInBytes() - termStart + index - copyStart <= ParseLimits.MAX_TERM_BYTES) {
      target.appendBytes(data, copyStart, index);
    } else if (storedTermFinder != null
        && target == terms
        && (signature == null || signature.getByteCount() <= MAX_STORED_TERM_BYTES)) {
      byte typeByte = terms.getData()[termStart];
      moveToSignature(terms.getCount()).appendBytes(data, copyStart, index);
      terms.appendByte(typeByte);
    } else {
      throw new LineSyntaxException(
          StoreException.Code.LIMIT_EXCEEDED,
          index,
          "a term exceeds the limit of %d bytes".formatted(ParseLimits.MAX_TERM_BYTES));
    }
    window.advanceTo(index);
    return true;
  }

  static int skipSpaces(byte[] data, int start) {
    int index = start;
    while (data[index] == ' ' || data[index] == '\t') {
      index++;
    }
    return index;
  }

  static LineSyntaxException createMismatch(byte[] data, int index, String expected) {
    byte value = data[index];
    String actual =
        isLineEnd(value)
            ? "the end of the line"
            : value >= ' ' && value < 0x7f
                ? "'" + (char) value + "'"
                : "byte 0x%02X".formatted(value);
    return new LineSyntaxException(index, "expected %s, found %s".formatted(expected, actual));
  }

  int readIriOrBracketedBlankNode(byte[] data, int start) throws LineSyntaxException {
    if (!isPatch || data[start + 1] != '_') {
      return readIri(data, start);
    }
    if (data[start + 2] != ':') {
      throw createMismatch(data, start + 2, "':' after '_'");
    }
    int labelStart = start + 3;
    int end = labelStart;
    while ((data[end] < 0 || data[end] > ' ') && data[end] != '<' && data[end] != '>') {
      end = data[end] < 0 ? skipSequence(data, end) : end + 1;
    }
    if (data[end] != '>' || end == labelStart) {
      throw createMismatch(
          data, end, end == labelStart ? "a blank node label" : "'>' at the end of the blank node");
    }
    if (findLabelEnd(data, labelStart) == end) {
      return readBlankNode(data, start + 1) + 1;
    }
    // An export must write the label in N-Quads.
    byte[] label =
        ("b" + LongLabels.hashLabel(data, labelStart, end)).getBytes(StandardCharsets.UTF_8);
    terms.appendByte(TermBytes.BLANK).appendBytes(label, 0, label.length).finishTerm();
    return end + 1;
  }

  boolean isNumberStart(byte[] data, int index) {
    return isDigit(data[index])
        || data[index] == '+'
        || data[index] == '-'
        || (data[index] == '.' && isDigit(data[index + 1]));
  }

  boolean isBareLiteralStart(byte[] data, int index) {
    return isPatch && (isNumberStart(data, index) || data[index] == 't' || data[index] == 'f');
  }

  /** Reads a number or a boolean in the syntax of Turtle. */
  int readBareLiteral(byte[] data, int start) throws LineSyntaxException {
    int limit = start;
    while (isLetter(data[limit]) || data[limit] == '.' || isNumberStart(data, limit)) {
      limit++;
    }
    Matcher literal =
        BARE_LITERAL.matcher(new String(data, start, limit - start, StandardCharsets.US_ASCII));
    if (!literal.lookingAt()) {
      throw createMismatch(data, start, "a number or a boolean");
    }
    String typeName =
        BARE_TYPE_NAMES.stream().filter(name -> literal.start(name) >= 0).findFirst().orElseThrow();
    byte[] typeIri = (XSDDatatype.XSD + "#" + typeName).getBytes(StandardCharsets.US_ASCII);
    int end = start + literal.end();
    terms.appendByte(TermBytes.STRING).appendBytes(data, start, end);
    checkSize(terms, terms.finishTypedLiteral(typeIri, 0, typeIri.length), start);
    return end;
  }

  int readIri(byte[] data, int start) throws LineSyntaxException {
    return readIri(data, start, terms);
  }

  private int readIri(byte[] data, int start, TermBatchBuilder target) throws LineSyntaxException {
    target.appendByte(TermBytes.IRI);
    int copyStart = start + 1;
    int index = findIriStop(data, copyStart);
    while (data[index] != '>') {
      if (tryAdvanceWindow(data, copyStart, index, target)) {
        copyStart = 0;
        index = 0;
      } else if (data[index] < 0) {
        index = skipSequence(data, index);
      } else if (data[index] == '\\') {
        target.appendBytes(data, copyStart, index);
        copyStart = readUnicodeEscape(data, index, target);
        int lastByte = target.getData()[target.getSizeInBytes() - 1] & 0xFF;
        if (IriSyntax.isDelimiter(lastByte)) {
          throw new LineSyntaxException(
              index, "an IRI contains the character U+%04X".formatted(lastByte));
        }
        index = copyStart;
      } else if (data[index] == '<' && index == start + 1 && data[start] == '<') {
        throw new LineSyntaxException(start, StatementSink.TRIPLE_TERM_ERROR);
      } else {
        throw createMismatch(data, index, "'>' at the end of the IRI");
      }
      index = findIriStop(data, index);
    }
    int termIndex = target.appendBytes(data, copyStart, index).finishTerm();
    if (signature == null
        && !IriSyntax.hasScheme(
            target.getData(), target.getStart(termIndex) + 1, target.getEnd(termIndex))) {
      throw new LineSyntaxException(start, "expected an absolute IRI, found a relative one");
    }
    checkOrReplaceTerm(target, termIndex, start);
    return index + 1;
  }

  /** Returns the index of the next delimiter, backslash or non-ASCII byte. */
  private static int findIriStop(byte[] data, int start) {
    for (int index = start; ; index += Long.BYTES) {
      long word = Words.readWord(data, index);
      // '<' and '>' differ only in bit 1.
      long mask =
          (word & Words.HIGH_BITS)
              | matchBelow(word, ' ' + 1)
              | matchEqual(word | Words.repeatByte(2), '>')
              | matchEqual(word, '\\');
      if (mask != 0) {
        return index + Words.getFirstOffset(mask);
      }
    }
  }

  int readLiteral(byte[] data, int start) throws LineSyntaxException {
    terms.appendByte(TermBytes.STRING);
    int copyStart = start + 1;
    int index = findStringStop(data, copyStart);
    while (data[index] != '"') {
      if (tryAdvanceWindow(data, copyStart, index, terms)) {
        copyStart = 0;
        index = 0;
      } else if (data[index] < 0) {
        index = skipSequence(data, index);
      } else if (data[index] == '\\') {
        terms.appendBytes(data, copyStart, index);
        index = readStringEscape(data, index);
        copyStart = index;
      } else if (isLineEnd(data[index])) {
        throw createMismatch(data, index, "'\"' at the end of the literal");
      } else {
        index++;
      }
      index = findStringStop(data, index);
    }
    terms.appendBytes(data, copyStart, index);
    int end = readLiteralSuffix(data, findToken(data, index + 1));
    checkOrReplaceTerm(terms, terms.getCount() - 1, start);
    return end;
  }

  /** Returns the index of the next quote, backslash, byte up to CR or non-ASCII byte. */
  private static int findStringStop(byte[] data, int start) {
    for (int index = start; ; index += Long.BYTES) {
      long word = Words.readWord(data, index);
      long mask =
          (word & Words.HIGH_BITS)
              | matchBelow(word, '\r' + 1)
              | matchEqual(word, '"')
              | matchEqual(word, '\\');
      if (mask != 0) {
        return index + Words.getFirstOffset(mask);
      }
    }
  }

  private int readLiteralSuffix(byte[] data, int start) throws LineSyntaxException {
    if (data[start] == '@') {
      int end = skipLanguageTag(data, start);
      terms.finishLanguageString(data, start + 1, end);
      return end;
    }
    if (data[start] != '^') {
      terms.finishTerm();
      return start;
    }
    if (data[start + 1] != '^') {
      throw createMismatch(data, start + 1, "'^^' before the datatype");
    }
    int iriStart = findToken(data, start + 2);
    if (data[iriStart] != '<') {
      throw createMismatch(data, iriStart, "a datatype IRI in angle brackets");
    }
    datatype.clear();
    int end = readIri(data, iriStart, datatype);
    terms.finishTypedLiteral(datatype.getData(), 1, datatype.getSizeInBytes());
    return end;
  }

  private static int skipLanguageTag(byte[] data, int atSignIndex) throws LineSyntaxException {
    int index = atSignIndex;
    do {
      int subtagStart = ++index;
      while (isLetter(data[index]) || (subtagStart > atSignIndex + 1 && isDigit(data[index]))) {
        index++;
      }
      if (index == subtagStart && index > atSignIndex + 1 && data[index] == '-') {
        throw new LineSyntaxException(index - 1, StatementSink.DIRECTION_ERROR);
      } else if (index == subtagStart) {
        throw createMismatch(data, index, "a letter in the language tag");
      }
    } while (data[index] == '-');
    return index;
  }

  int readBlankNode(byte[] data, int start) throws LineSyntaxException {
    if (data[start + 1] != ':') {
      throw createMismatch(data, start + 1, "':' after '_'");
    }
    int labelStart = start + 2;
    int end = findLabelEnd(data, labelStart);
    if (end == labelStart) {
      throw createMismatch(data, labelStart, "a blank node label");
    }
    terms.appendByte(TermBytes.BLANK).appendBytes(blankNodePrefix, 0, blankNodePrefix.length);
    if (!isPatch && end - labelStart > LongLabels.MAX_LABEL_LENGTH) {
      // A label above the limit may continue beyond the window.
      checkByteCount(end - labelStart, start);
      byte[] hash = LongLabels.hashLabel(data, labelStart, end).getBytes(StandardCharsets.UTF_8);
      terms.appendBytes(hash, 0, hash.length);
    } else {
      terms.appendBytes(data, labelStart, end);
    }
    checkSize(terms, terms.finishTerm(), start);
    return end;
  }

  /** Returns the end of the longest label of N-Quads at {@code labelStart}, which may be empty. */
  private static int findLabelEnd(byte[] data, int labelStart) throws LineSyntaxException {
    int end = labelStart;
    for (int index = labelStart; ; ) {
      int next = data[index] < 0 ? skipSequence(data, index) : index + 1;
      int character =
          data[index] < 0
              ? new String(data, index, next - index, StandardCharsets.UTF_8).codePointAt(0)
              : data[index];
      if (index == labelStart
          ? RiotChars.isPNChars_U_N(character)
          : RiotChars.isPNChars(character)) {
        end = next;
      } else if (index == labelStart || character != '.') {
        break;
      }
      index = next;
    }
    return end;
  }

  private int readStringEscape(byte[] data, int start) throws LineSyntaxException {
    int letterIndex = ESCAPE_LETTERS.indexOf(data[start + 1]);
    if (letterIndex < 0) {
      return readUnicodeEscape(data, start, terms);
    }
    terms.appendByte(ESCAPE_VALUES.charAt(letterIndex));
    return start + 2;
  }

  /** Reads one escape, or two that are a surrogate pair. */
  private static int readUnicodeEscape(byte[] data, int start, TermBatchBuilder target)
      throws LineSyntaxException {
    int end = getEscapeEnd(data, start);
    int codePoint = parseHexadecimal(data, start + 2, end);
    if (codePoint >>> 10 == Character.MIN_HIGH_SURROGATE >>> 10 && data[end] == '\\') {
      int pairEnd = getEscapeEnd(data, end);
      int low = parseHexadecimal(data, end + 2, pairEnd);
      if (low >>> 10 == Character.MIN_LOW_SURROGATE >>> 10) {
        codePoint = Character.toCodePoint((char) codePoint, (char) low);
        end = pairEnd;
      }
    }
    if (!Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new LineSyntaxException(
          start, "U+%04X is an unpaired surrogate or not a character".formatted(codePoint));
    }
    byte[] bytes = Character.toString(codePoint).getBytes(StandardCharsets.UTF_8);
    target.appendBytes(bytes, 0, bytes.length);
    return end;
  }

  private static int getEscapeEnd(byte[] data, int start) throws LineSyntaxException {
    return switch (data[start + 1]) {
      case 'u' -> start + 6;
      case 'U' -> start + 10;
      default -> throw createMismatch(data, start + 1, "an escape sequence after the backslash");
    };
  }

  private static int parseHexadecimal(byte[] data, int start, int end) throws LineSyntaxException {
    int value = 0;
    for (int index = start; index < end; index++) {
      if (!HexFormat.isHexDigit(data[index])) {
        throw createMismatch(data, index, "a hexadecimal digit");
      }
      value = value << 4 | HexFormat.fromHexDigit(data[index]);
    }
    return value;
  }

  private static int skipSequence(byte[] data, int index) throws LineSyntaxException {
    int length = TextScanner.getSequenceLength(data, index, data.length);
    if (length == 0) {
      throw createMismatch(data, index, "UTF-8 text");
    }
    return index + length;
  }

  /** Replaces the last term by a {@link StoredTermReference} if it exceeds the limit. */
  @SuppressWarnings("ReferenceEquality")
  private void checkOrReplaceTerm(TermBatchBuilder target, int termIndex, int offset)
      throws LineSyntaxException {
    int start = target.getStart(termIndex);
    if (storedTermFinder == null
        || target != terms
        || (signature == null && target.getEnd(termIndex) - start <= ParseLimits.MAX_TERM_BYTES)) {
      checkSize(target, termIndex, offset);
      return;
    }
    byte typeByte = terms.getData()[start];
    TermSignature.Builder complete = moveToSignature(termIndex);
    signature = null;
    long id = storedTermFinder.findId(complete.build(typeByte));
    if (id == TermIds.UNBOUND) {
      throw createSizeError(Math.toIntExact(complete.getByteCount()), offset);
    }
    StoredTermReference.addReference(terms, id);
  }

  /** Removes the last or the unfinished term, and appends its text to {@link #signature}. */
  private TermSignature.Builder moveToSignature(int termIndex) {
    if (signature == null) {
      signature = new TermSignature.Builder();
    }
    signature.appendBytes(terms.getData(), terms.getStart(termIndex) + 1, terms.getSizeInBytes());
    terms.truncate(termIndex);
    return signature;
  }

  private static LineSyntaxException createSizeError(int byteCount, int offset) {
    return new LineSyntaxException(
        StoreException.Code.LIMIT_EXCEEDED, offset, ParseLimits.describeLargeTerm(byteCount));
  }

  private static void checkSize(TermBatchBuilder builder, int termIndex, int offset)
      throws LineSyntaxException {
    checkByteCount(builder.getEnd(termIndex) - builder.getStart(termIndex), offset);
  }

  private static void checkByteCount(int byteCount, int offset) throws LineSyntaxException {
    if (byteCount > ParseLimits.MAX_TERM_BYTES) {
      throw createSizeError(byteCount, offset);
    }
  }
}

package org.nunatak.expression;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermKind;

/** String functions on UTF-8 bytes. Each returns {@code result}, or null for a type error. */
final class StringFunctions {
  /** The longest string that a function or aggregate may produce, in bytes. */
  static final int LENGTH_LIMIT = SizeLimit.COMPUTED_STRING.getValue();

  /** One run of 10,000 combining marks, and more than any text in a natural language has. */
  private static final long NORMALIZATION_STEP_LIMIT = 50_005_000;

  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  /** A function of a string and a substring to look for. */
  enum Search {
    CONTAINS,
    STARTS_WITH,
    ENDS_WITH,
    BEFORE,
    AFTER
  }

  private StringFunctions() {}

  static void checkLength(long length) {
    if (length > LENGTH_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "a computed string exceeds the limit of %d bytes".formatted(LENGTH_LIMIT));
    }
  }

  /**
   * Throws if the Unicode normalization of {@code text} would take too long. It cannot be stopped,
   * and sorts each run of combining marks in quadratic time.
   */
  static void checkCombiningMarks(String text) {
    long stepCount = 0;
    int runLength = 0;
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      index += Character.charCount(codePoint);
      runLength = isCombiningMark(codePoint) ? runLength + 1 : 0;
      stepCount += runLength;
      if (stepCount > NORMALIZATION_STEP_LIMIT) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "fn:normalize-unicode would reorder more than %d pairs of adjacent combining marks"
                .formatted(NORMALIZATION_STEP_LIMIT));
      }
    }
  }

  /** The half-width voicing marks of katakana are letters that decompose to combining marks. */
  private static boolean isCombiningMark(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK
        || codePoint == 0xFF9E
        || codePoint == 0xFF9F;
  }

  static @Nullable Value searchString(
      Search search, Value string, Value substring, Deadline deadline, Value result) {
    if (!areCompatible(string, substring)) {
      return null;
    }
    Text text = string.getText();
    Text searched = substring.getText();
    if (search == Search.STARTS_WITH || search == Search.ENDS_WITH) {
      int index = search == Search.STARTS_WITH ? text.start : text.end - searched.getLength();
      return result.setBoolean(text.matchesAt(index, searched));
    }
    int index = text.findText(searched, deadline);
    if (search == Search.CONTAINS) {
      return result.setBoolean(index >= 0);
    }
    if (index < 0) {
      return result.setText(TermBytes.STRING, text.data, 0, 0);
    }
    return search == Search.BEFORE
        ? result.setStringLike(string, text.data, text.start, index)
        : result.setStringLike(string, text.data, index + searched.getLength(), text.end);
  }

  static @Nullable Value convertCase(
      boolean upperCase, Value string, Text buffer, Deadline deadline, Value result) {
    if (!string.isStringLiteral()) {
      return null;
    }
    Text text = string.getText();
    if (!buffer.setConvertedCase(text, upperCase)) {
      return result.setStringLike(
          string, CaseConversion.convertCase(text.toString(), upperCase, deadline::checkActive));
    }
    return result.setStringLike(string, buffer.data, 0, buffer.end);
  }

  /** Implements SUBSTR. As in XPath, a position or length that is no integer is rounded. */
  static @Nullable Value takeSubstring(List<Value> arguments, Value result) {
    Value string = arguments.getFirst();
    if (!string.isStringLiteral()
        || arguments.get(1).getNumberType().promote(arguments.getLast().getNumberType())
            == NumberType.NONE) {
      return null;
    }
    double first = NumberFunctions.roundDouble(arguments.get(1).getDouble());
    double limit =
        arguments.size() == 2
            ? Double.POSITIVE_INFINITY
            : first + NumberFunctions.roundDouble(arguments.get(2).getDouble());
    first = Math.max(1, first);
    Text text = string.getText();
    // A NaN makes the count NaN, which converts to 0.
    int start = text.skipCodePoints(text.start, (long) (first - 1));
    int end =
        limit - first >= text.getLength()
            ? text.end
            : text.skipCodePoints(start, (long) (limit - first));
    return result.setStringLike(string, text.data, start, end);
  }

  /** Implements ENCODE_FOR_URI. */
  static @Nullable Value encodeForUri(Value string, Value result) {
    if (!string.isStringLiteral()) {
      return null;
    }
    Text text = string.getText();
    TermBatchBuilder encoded = new TermBatchBuilder(0, text.getLength());
    for (int index = text.start; index < text.end; index++) {
      byte next = text.data[index];
      if (next > 0 && (Character.isLetterOrDigit(next) || "-_.~".indexOf(next) >= 0)) {
        encoded.appendByte(next);
      } else {
        encoded.appendByte('%').appendByte(HEX.toHighHexDigit(next));
        encoded.appendByte(HEX.toLowHexDigit(next));
        checkLength(encoded.getSizeInBytes());
      }
    }
    return result.setText(TermBytes.STRING, encoded.getData(), 0, encoded.getSizeInBytes());
  }

  /** Implements fn:translate, in linear time. */
  static @Nullable Value translateCharacters(List<Value> strings, Value result) {
    if (!strings.stream().allMatch(Value::isStringLiteral)) {
      return null;
    }
    int[] sources = strings.get(1).getText().toString().codePoints().toArray();
    int[] targets = strings.get(2).getText().toString().codePoints().toArray();
    Int2IntOpenHashMap targetsBySource = new Int2IntOpenHashMap();
    for (int index = 0; index < sources.length; index++) {
      targetsBySource.putIfAbsent(sources[index], index < targets.length ? targets[index] : -1);
    }
    StringBuilder translated = new StringBuilder();
    strings
        .getFirst()
        .getText()
        .toString()
        .codePoints()
        .map(source -> targetsBySource.getOrDefault(source, source))
        .filter(target -> target >= 0)
        .forEach(translated::appendCodePoint);
    byte[] bytes = translated.toString().getBytes(StandardCharsets.UTF_8);
    checkLength(bytes.length);
    return result.setText(TermBytes.STRING, bytes, 0, bytes.length);
  }

  static @Nullable Value concatenateStrings(List<Value> strings, Value result) {
    long length = 0;
    boolean sameLanguage = !strings.isEmpty();
    for (Value string : strings) {
      if (!string.isStringLiteral()) {
        return null;
      }
      length += string.getText().getLength();
      sameLanguage &= string.getSuffix().equalsText(strings.getFirst().getSuffix());
    }
    checkLength(length);
    ByteBuffer bytes = ByteBuffer.allocate((int) length);
    for (Value string : strings) {
      Text text = string.getText();
      bytes.put(text.data, text.start, text.getLength());
    }
    return sameLanguage
        ? result.setStringLike(strings.getFirst(), bytes.array(), 0, (int) length)
        : result.setText(TermBytes.STRING, bytes.array(), 0, (int) length);
  }

  /** Implements the basic filtering of RFC 4647. */
  static @Nullable Value matchLanguage(Value tag, Value range, Value result) {
    if (tag.getKind() != TermKind.STRING || range.getKind() != TermKind.STRING) {
      return null;
    }
    Text tagText = tag.getText();
    Text rangeText = range.getText();
    int length = rangeText.getLength();
    if (length == 1 && rangeText.data[rangeText.start] == '*') {
      return result.setBoolean(tagText.getLength() > 0);
    }
    boolean matches =
        tagText.getLength() == length
            || (tagText.getLength() > length && tagText.data[tagText.start + length] == '-');
    for (int offset = 0; matches && offset < length; offset++) {
      matches =
          Character.toLowerCase(tagText.data[tagText.start + offset] & 0xFF)
              == Character.toLowerCase(rangeText.data[rangeText.start + offset] & 0xFF);
    }
    return result.setBoolean(matches);
  }

  private static boolean areCompatible(Value string, Value substring) {
    return string.isStringLiteral()
        && (substring.getKind() == TermKind.STRING
            || (substring.getKind() == TermKind.LANGUAGE_STRING
                && string.getSuffix().equalsText(substring.getSuffix())));
  }
}

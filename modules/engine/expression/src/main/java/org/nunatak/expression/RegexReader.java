package org.nunatak.expression;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Reads the characters, escapes and character classes of an XPath regular expression. */
final class RegexReader {
  /** The deepest nesting of groups, and of class subtractions. */
  static final int DEPTH_LIMIT = 128;

  private static final String NAME_START =
      ":A-Z_a-z\\xC0-\\xD6\\xD8-\\xF6\\xF8-\\u02FF\\u0370-\\u037D\\u037F-\\u1FFF\\u200C\\u200D"
          + "\\u2070-\\u218F\\u2C00-\\u2FEF\\u3001-\\uD7FF\\uF900-\\uFDCF\\uFDF0-\\uFFFD"
          + "\\x{10000}-\\x{EFFFF}";
  private static final String NAME_PART = NAME_START + "\\-.0-9\\xB7\\u0300-\\u036F\\u203F\\u2040";

  /** All but punctuation, separators and others. The ASCII members are a bitmap test in Java. */
  private static final String WORD = "abcdefghijklmnopqrstuvwxyz\\p{L}\\p{N}\\p{M}\\p{S}";

  private static final String PRIVATE_USE = "\\uE000-\\uF8FF\\x{F0000}-\\x{10FFFF}";
  private static final Pattern PROPERTY = Pattern.compile("\\{([A-Za-z0-9_=-]++)}");
  private static final Pattern CODE_POINT =
      Pattern.compile("x\\{0*(\\p{XDigit}{1,5})}|x(\\p{XDigit}{2})|u(\\p{XDigit}{4})");

  private final String source;
  private int index;

  RegexReader(String source) {
    this.source = source;
  }

  /** Returns the members of a Java class for the characters {@code first} to {@code last}. */
  static String formatRange(int first, int last, boolean ignoresCase) {
    StringBuilder members = new StringBuilder(formatCharacter(first));
    if (last > first) {
      members.append('-').append(formatCharacter(last));
    }
    if (ignoresCase) {
      CaseVariants.findVariants(first, last)
          .forEach(variant -> members.append(formatCharacter(variant)));
    }
    return members.toString();
  }

  static String formatCharacter(int codePoint) {
    return Character.isLetterOrDigit(codePoint)
        ? Character.toString(codePoint)
        : "\\x{" + Integer.toHexString(codePoint) + "}";
  }

  boolean isAtEnd() {
    return index == source.length();
  }

  boolean startsWith(String text) {
    return source.startsWith(text, index);
  }

  /** Skips {@code text} if it is next, and returns whether it was. */
  boolean skipText(String text) {
    boolean isNext = startsWith(text);
    index += isNext ? text.length() : 0;
    return isNext;
  }

  /** Skips and returns the match of {@code token} at this position, or returns null. */
  @Nullable Matcher readToken(Pattern token) {
    Matcher matcher = token.matcher(source).region(index, source.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    index = matcher.end();
    return matcher;
  }

  /** Returns the next character without skipping it, or -1 at the end. */
  int peekCodePoint() {
    return isAtEnd() ? -1 : source.codePointAt(index);
  }

  int readCodePoint() {
    int codePoint = peekCodePoint();
    if (codePoint < 0) {
      throw createError("unexpected end of the pattern");
    }
    index += Character.charCount(codePoint);
    return codePoint;
  }

  /** After a backslash, reads an escape for a set of characters as a Java class, if one is next. */
  @Nullable String readClassEscape() {
    int letter = peekCodePoint();
    if ("sSdDwWiIcCpP".indexOf(letter) < 0) {
      return null;
    }
    index++;
    String members =
        switch (Character.toLowerCase(letter)) {
          case 's' -> " \\t\\n\\r";
          case 'd' -> "\\p{Nd}";
          case 'w' -> WORD;
          case 'i' -> NAME_START;
          case 'c' -> NAME_PART;
          default -> readProperty();
        };
    return (Character.isUpperCase(letter) ? "[^" : "[") + members + "]";
  }

  /** After a backslash, reads an escape for one character. */
  int readCharacterEscape() {
    Matcher digits = readToken(CODE_POINT);
    if (digits != null) {
      int group = digits.group(1) != null ? 1 : digits.group(2) != null ? 2 : 3;
      return HexFormat.fromHexDigits(digits.group(group));
    }
    int escaped = readCodePoint();
    int controlIndex = "nrtf".indexOf(escaped);
    if (controlIndex >= 0) {
      return "\n\r\t\f".charAt(controlIndex);
    }
    if (Character.isLetterOrDigit(escaped)) {
      throw createError("unknown escape");
    }
    return escaped;
  }

  /** After an opening bracket, reads a character class and returns it in Java's syntax. */
  String readClass(boolean ignoresCase, int depth) {
    if (depth > DEPTH_LIMIT || startsWith("]") || startsWith("^]")) {
      throw createError("empty or too deeply nested class");
    }
    StringBuilder group = new StringBuilder(skipText("^") ? "[^" : "[");
    do {
      group.append(readMember(ignoresCase));
    } while (!startsWith("]") && !startsWith("-["));
    group.append(']');
    String result =
        skipText("-[")
            ? "[" + group + "&&[^" + readClass(ignoresCase, depth + 1) + "]]"
            : group.toString();
    if (!skipText("]")) {
      throw createError("a subtraction must end its class");
    }
    return result;
  }

  PatternSyntaxException createError(String description) {
    return new PatternSyntaxException(description, source, index);
  }

  private String readMember(boolean ignoresCase) {
    boolean isEscaped = skipText("\\");
    String escapedClass = isEscaped ? readClassEscape() : null;
    if (escapedClass != null) {
      return escapedClass;
    }
    int first = readClassCharacter(isEscaped);
    int last = first;
    if (!startsWith("-]") && !startsWith("-[") && !startsWith("--[") && skipText("-")) {
      last = readClassCharacter(skipText("\\"));
    }
    if (last < first) {
      throw createError("a range must not descend");
    }
    return formatRange(first, last, ignoresCase);
  }

  private int readClassCharacter(boolean isEscaped) {
    if (!isEscaped && startsWith("[")) {
      throw createError("a bracket in a class must be escaped");
    }
    return isEscaped ? readCharacterEscape() : readCodePoint();
  }

  /** XPath names a block by Is, for which Java has In. */
  private String readProperty() {
    Matcher property = readToken(PROPERTY);
    if (property == null) {
      throw createError("expected a property name in braces");
    }
    String name = property.group(1);
    if (name.equals("IsPrivateUse")) {
      return PRIVATE_USE;
    }
    return name.startsWith("Is") && isBlockName(name.substring(2))
        ? "\\p{In" + name.substring(2) + "}"
        : "\\p{" + name + "}";
  }

  private static boolean isBlockName(String name) {
    try {
      return Character.UnicodeBlock.forName(name) != null;
    } catch (IllegalArgumentException unknownBlock) {
      return false;
    }
  }
}

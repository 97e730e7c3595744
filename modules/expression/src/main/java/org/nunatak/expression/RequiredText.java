package org.nunatak.expression;

/** Finds text that every match of a regular expression contains, which is much faster to search. */
final class RequiredText {
  private static final String OPERATORS = "\\^$.|?*+()[]{}";

  /** The escapes of one letter that take no argument. */
  private static final String CLASS_ESCAPES = "bBdDsSwWnrt";

  private RequiredText() {}

  /** Returns the longest such run of ASCII characters outside groups, or "" if none is known. */
  static String findText(String pattern) {
    if (pattern.contains("(?") || pattern.contains("[]") || pattern.contains("[^]")) {
      return "";
    }
    String longest = "";
    StringBuilder run = new StringBuilder();
    int groupDepth = 0;
    int classDepth = 0;
    for (int index = 0; index < pattern.length(); index++) {
      char next = pattern.charAt(index);
      boolean isLiteral = OPERATORS.indexOf(next) < 0;
      if (next == '\\' && ++index < pattern.length()) {
        next = pattern.charAt(index);
        isLiteral = !Character.isLetterOrDigit(next);
        if (!isLiteral && CLASS_ESCAPES.indexOf(next) < 0) {
          return "";
        }
      } else if (next == '[' || classDepth > 0) {
        classDepth += next == '[' ? 1 : next == ']' ? -1 : 0;
      } else if (next == '(' || next == ')') {
        groupDepth += next == '(' ? 1 : -1;
      } else if (next == '|' && groupDepth == 0) {
        return "";
      } else if (next == '{') {
        index = Math.max(index, pattern.indexOf('}', index));
      }
      boolean isQuantified =
          index + 1 < pattern.length() && "?*+{".indexOf(pattern.charAt(index + 1)) >= 0;
      if (isLiteral && next < 0x80 && groupDepth == 0 && classDepth == 0 && !isQuantified) {
        run.append(next);
        longest = run.length() > longest.length() ? run.toString() : longest;
      } else {
        run.setLength(0);
      }
    }
    return longest;
  }
}

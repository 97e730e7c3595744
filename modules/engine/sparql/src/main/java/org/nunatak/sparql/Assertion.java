package org.nunatak.sparql;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nunatak.runtime.StoreException;

/**
 * One ASK query of a file of assertions.
 *
 * @param name its line, and the comment directly before it
 * @param query with the prefixes before it, and at its line of the file
 */
record Assertion(String name, String query) {
  private static final int COMMENT_LENGTH_LIMIT = 200;
  private static final int MAX_COUNT = 1000;
  private static final Pattern DECLARATION =
      Pattern.compile(
          "\\s*+(?:PREFIX\\s++[^\\s<]*+|BASE)\\s*+<[^<>\\s]*+>", Pattern.CASE_INSENSITIVE);
  private static final Pattern QUERY_START =
      Pattern.compile("\\s*+ASK(?![\\w:.-])", Pattern.CASE_INSENSITIVE);

  /**
   * Cuts {@code text} before each line that begins with ASK, or with PREFIX or BASE. Text is never
   * dropped, so a wrong cut is a syntax error.
   */
  static List<Assertion> splitText(String text) {
    List<Assertion> assertions = new ArrayList<>();
    StringBuilder prologue = new StringBuilder();
    StringBuilder query = new StringBuilder();
    String name = "";
    String comment = "";
    List<String> lines = text.lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      int start = 0;
      for (Matcher matcher = DECLARATION.matcher(line);
          matcher.region(start, line.length()).lookingAt(); ) {
        start = matcher.end();
      }
      String rest = line.substring(start);
      boolean isComment = rest.strip().startsWith("#");
      boolean startsQuery = QUERY_START.matcher(rest).lookingAt();
      if (!query.isEmpty() && (startsQuery || start > 0)) {
        assertions.add(new Assertion(name, query.toString()));
        query.setLength(0);
      }
      prologue.append(line, 0, start);
      if (query.isEmpty() && !rest.isBlank() && !isComment) {
        name = "line " + (index + 1) + (comment.isEmpty() ? "" : " (" + comment + ")");
        query.append(prologue).append("\n".repeat(index)).append(rest);
      } else if (!query.isEmpty()) {
        query.append('\n').append(rest);
      }
      comment =
          isComment
              ? Ascii.truncate(
                  rest.strip().substring(1).strip().replaceAll("\\p{Cc}", " "),
                  COMMENT_LENGTH_LIMIT,
                  "...")
              : "";
      if (assertions.size() == MAX_COUNT) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "expected at most %d assertions".formatted(MAX_COUNT));
      }
    }
    if (!query.isEmpty()) {
      assertions.add(new Assertion(name, query.toString()));
    }
    if (assertions.isEmpty()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, "the assertions have no ASK query");
    }
    return assertions;
  }
}

package org.nunatak.sparql.syntax;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.sparql.syntax.Lexer.Token;

/**
 * A query whose variables are numbered in the order of their first occurrence, so that queries
 * which differ only in variable names share one shape.
 *
 * @param originalNames the name of each numbered variable, or none if {@code text} is the original
 */
public record NumberedQuery(String text, List<String> originalNames) {
  private static final String NAME_PREFIX = "v";

  /** A longer query is rarely repeated, and is not worth a copy. */
  private static final int MAX_TEXT_LENGTH = 16 << 10;

  public static NumberedQuery keepVariables(String text) {
    return new NumberedQuery(text, List.of());
  }

  /** Keeps the variables of a query with SERVICE, whose text other servers receive. */
  public static NumberedQuery numberVariables(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return keepVariables(text);
    }
    Lexer lexer = new Lexer(Lexer.stripByteOrderMark(text));
    StringBuilder numberedText = new StringBuilder(text.length());
    Map<String, Integer> numbersByName = new HashMap<>();
    List<String> names = new ArrayList<>();
    int copiedEnd = 0;
    for (Token token = lexer.readToken(); token != Token.END; token = lexer.readToken()) {
      if (lexer.isKeyword("service") || lexer.isIrregular()) {
        return keepVariables(text);
      }
      if (token == Token.NAME && lexer.getByte(lexer.start) != '_') {
        String name = lexer.decodeText(lexer.start + 1, lexer.end);
        int number = numbersByName.computeIfAbsent(name, _ -> names.size());
        if (number == names.size()) {
          names.add(name);
        }
        numberedText.append(lexer.decodeText(copiedEnd, lexer.start));
        numberedText.append('?').append(NAME_PREFIX).append(number);
        copiedEnd = lexer.end;
      }
    }
    numberedText.append(lexer.decodeText(copiedEnd, lexer.text.length));
    return lexer.isIrregular()
        ? keepVariables(text)
        : new NumberedQuery(numberedText.toString(), names);
  }

  /** Returns the name that the user gave the variable {@code name} of {@link #text}. */
  public String getOriginalName(String name) {
    return originalNames.isEmpty()
        ? name
        : originalNames.get(Integer.parseInt(name, NAME_PREFIX.length(), name.length(), 10));
  }
}

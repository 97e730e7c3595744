package org.nunatak.sparql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.nunatak.runtime.StoreException;

/** Generates text around the token boundaries of SPARQL's constants. */
final class RandomTokens {
  private static final List<String> FRAGMENTS =
      List.of(
          ":",
          ":a",
          ":a.b",
          "a",
          "x:",
          "1",
          "07",
          ".",
          ".5",
          "e",
          "E-3",
          "-",
          "+",
          " ",
          " ",
          "\n",
          "'",
          "'a'",
          "\"b\"",
          "\"\"",
          "'''c\n'd'''",
          "'\\n\\\\'",
          "\\",
          "\\u0041",
          "%41",
          "'\\u00e9'",
          "'\\U0001F9EC'",
          "'\\\\u00e9'",
          "'\\u0027'",
          "'\\uD83E'",
          "#\\u000A",
          "<urn:\\u00e9>",
          "<urn:\\u007C\\u005Cb\\U00000020>",
          "<urn:\\u005CUsers>",
          "<urn:\\u005Cu0041>",
          "<urn:\\u003E",
          "^^<urn:\\u007B>",
          "'\\u0001\\U0000007F'",
          "'\\u005Cn'",
          "'\\u000A'",
          "[",
          "]",
          "[]",
          "[ :q 1; ]",
          "_:",
          "?v",
          " }; INSERT DATA { _:b :p ",
          "@en",
          "@EN-us",
          "-1",
          "^^",
          "^^:t",
          "^^<http://www.w3.org/2001/XMLSchema#string>",
          "<urn:a>",
          "<b>",
          "<http://a/../é>",
          "<",
          ">",
          "#",
          "é",
          "_",
          "_:b",
          "true",
          "FALSE",
          ", ",
          "; :q ",
          " . :s a ",
          " GRAPH :g { :s :p 1 } ");

  private RandomTokens() {}

  static String generateText(Random random) {
    return random
        .ints(1 + random.nextInt(4), 0, FRAGMENTS.size())
        .mapToObj(FRAGMENTS::get)
        .collect(Collectors.joining());
  }

  /** Returns null for a syntax error. */
  static <T> T parseOrNull(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (StoreException syntaxError) {
      assertThat(syntaxError).hasMessageStartingWith("syntax error at line");
      return null;
    }
  }
}

package org.nunatak.sparql.results;

import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import org.nunatak.term.Words;

/** The replacement of each byte that must be escaped in one syntax. */
final class Escapes {
  private static final String JSON_CHARACTERS = "\"\\";

  static final Escapes JSON = new Escapes(JSON_CHARACTERS, Escapes::escapeWithBackslash);
  static final Escapes TURTLE_STRING = JSON;
  static final Escapes TURTLE_IRI = new Escapes("\"\\ <>{}|^`", Escapes::escapeAsCodePoint);
  static final Escapes XML = new Escapes("\"&<>", value -> "&#" + value + ";");

  /** Marks the bytes that make a CSV field need quotes; only the quote itself changes. */
  static final Escapes CSV =
      new Escapes("\",", value -> value == '"' ? "\"\"" : Character.toString(value));

  private final byte[][] replacements = new byte[128][];
  private final boolean[] escaped = new boolean[256];

  private final boolean isJson;

  private Escapes(String specialCharacters, IntFunction<String> escaper) {
    isJson = specialCharacters.equals(JSON_CHARACTERS);
    for (int value = 0; value < replacements.length; value++) {
      escaped[value] = value < ' ' || specialCharacters.indexOf(value) >= 0;
      replacements[value] = escaper.apply(value).getBytes(StandardCharsets.UTF_8);
    }
  }

  /** Returns the index of the first byte of {@code data[start, end)} to escape, or {@code end}. */
  int findEscaped(byte[] data, int start, int end) {
    int index = start;
    while (isJson
        && index + Long.BYTES <= end
        && maskJsonEscapes(Words.readWord(data, index)) == 0) {
      index += Long.BYTES;
    }
    for (; index < end; index++) {
      if (escaped[data[index] & 0xFF]) {
        return index;
      }
    }
    return end;
  }

  byte[] getReplacement(byte value) {
    return replacements[value];
  }

  private static long maskJsonEscapes(long word) {
    return Words.maskBelow(word, ' ') | Words.maskEqual(word, '"') | Words.maskEqual(word, '\\');
  }

  private static String escapeWithBackslash(int value) {
    int index = "\"\\\n\r\t".indexOf(value);
    return index >= 0 ? "\\" + "\"\\nrt".charAt(index) : escapeAsCodePoint(value);
  }

  private static String escapeAsCodePoint(int value) {
    return "\\u%04X".formatted(value);
  }
}

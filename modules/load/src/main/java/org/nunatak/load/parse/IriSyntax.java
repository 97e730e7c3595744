package org.nunatak.load.parse;

/**
 * The checks that IRIs must pass. Real dumps contain other characters that RFC 3987 forbids; those
 * IRIs are kept as written.
 */
final class IriSyntax {
  private IriSyntax() {}

  /** Returns whether a character in an IRI indicates a missing angle bracket or a damaged line. */
  static boolean isDelimiter(int character) {
    return character <= ' ' || character == '<' || character == '>';
  }

  static boolean hasScheme(String iri) {
    int index = 0;
    while (index < iri.length() && isSchemeCharacter(iri.charAt(index), index)) {
      index++;
    }
    return index > 0 && iri.startsWith(":", index);
  }

  static boolean hasScheme(byte[] data, int start, int end) {
    int index = start;
    while (index < end && isSchemeCharacter(data[index], index - start)) {
      index++;
    }
    return index > start && index < end && data[index] == ':';
  }

  private static boolean isSchemeCharacter(int character, int index) {
    return TextScanner.isLetter(character)
        || (index > 0
            && (TextScanner.isDigit(character)
                || character == '+'
                || character == '-'
                || character == '.'));
  }
}

package org.nunatak.load.parse;

/** The stated limits on documents. */
public final class ParseLimits {
  /** The size of one term in UTF-8. */
  public static final int MAX_TERM_BYTES = 32 << 20;

  /** The size of a line, or of the input between two statements. Escapes make it exceed a term. */
  public static final int MAX_STATEMENT_BYTES = 64 << 20;

  /** The depth of nested brackets or XML elements. */
  public static final int MAX_NESTING_DEPTH = 256;

  /** The size of a JSON-LD document, which is processed in memory as a whole. */
  public static final int MAX_JSON_LD_BYTES = 24 << 20;

  private ParseLimits() {}

  static String describeLargeTerm(int byteCount) {
    return "a term of %d bytes exceeds the limit of %d bytes".formatted(byteCount, MAX_TERM_BYTES);
  }
}

package org.nunatak.load.parse;

import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.SizeLimit;

/** The stated limits on documents. Sizes shrink with the heap, so that no document exhausts it. */
public final class ParseLimits {
  /** The size of one term in UTF-8. */
  public static final int MAX_TERM_BYTES = SizeLimit.NEW_TERM.getValue();

  /** The size of a line, or of the input between two statements. Escapes make it exceed a term. */
  public static final int MAX_STATEMENT_BYTES = 2 * MAX_TERM_BYTES;

  /** The depth of nested brackets, JSON values or XML elements. */
  public static final int MAX_NESTING_DEPTH = 256;

  /** The characters of a base or a namespace. Each level of nesting can hold IRIs made from it. */
  static final int MAX_NAMESPACE_LENGTH = MAX_STATEMENT_BYTES / MAX_NESTING_DEPTH;

  /** The size of a JSON-LD document, which is processed in memory as a whole. */
  public static final int MAX_JSON_LD_BYTES = SizeLimit.JSON_LD_DOCUMENT.getValue();

  /** The keys and values of such a document. Expansion makes an object with a map of each. */
  public static final int MAX_JSON_LD_VALUES = SizeLimit.JSON_LD_VALUES.getValue();

  /** The bytes by which the IRIs in its contexts may lengthen its keys and strings. */
  static final int MAX_JSON_LD_EXPANSION_BYTES = SizeLimit.JSON_LD_EXPANSION.getValue();

  private ParseLimits() {}

  /** Fails if a term of {@code byteCount} bytes, with its type byte, may not be stored. */
  public static void checkTermLength(int byteCount) {
    if (byteCount > MAX_TERM_BYTES) {
      throw new StoreException(StoreException.Code.LIMIT_EXCEEDED, describeLargeTerm(byteCount));
    }
  }

  static String describeDeepNesting() {
    return "nesting exceeds the limit of %d levels".formatted(MAX_NESTING_DEPTH);
  }

  static String describeLongNestedNames() {
    return "the length of the names in open levels of nesting exceeds the limit of %d characters"
        .formatted(MAX_STATEMENT_BYTES);
  }

  static String describeLargeTerm(int byteCount) {
    return "a term of %d bytes exceeds the limit of %d bytes".formatted(byteCount, MAX_TERM_BYTES);
  }
}

package org.nunatak.sparql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;

/**
 * A request that lists its statements: INSERT DATA and DELETE DATA operations, or one DELETE/INSERT
 * whose templates have no variables.
 *
 * @param condition for DELETE/INSERT, its WHERE clause as an ASK query, which is not yet validated
 */
public record DataUpdate(TermBatch terms, List<Block> blocks, @Nullable String condition) {
  /**
   * One operation.
   *
   * @param quadTerms for each quad, the indexes in {@code terms} of its subject, predicate, object
   *     and graph; -1 is the default graph
   */
  public record Block(boolean inserts, int[] quadTerms) {}

  /** Returns the request in {@code text}, or null if it needs the full parser. */
  public static @Nullable DataUpdate parseRequest(String text) {
    return new DataUpdateParser(new Lexer(Lexer.stripByteOrderMark(text))).parseRequest();
  }
}

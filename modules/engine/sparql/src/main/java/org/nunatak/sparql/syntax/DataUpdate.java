package org.nunatak.sparql.syntax;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Placeholders;
import org.nunatak.runtime.StoreException;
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

  /** Returns the inserted or the deleted quads, with {@link Placeholders} for {@code terms}. */
  public long[] listQuads(boolean areInserted) {
    return blocks.stream()
        .filter(block -> block.inserts() == areInserted)
        .flatMapToInt(block -> Arrays.stream(block.quadTerms()))
        .mapToLong(Placeholders::create)
        .toArray();
  }

  /** Returns whether a statement to delete names no graph. */
  public boolean deletesFromDefaultGraph() {
    return blocks.stream()
        .anyMatch(block ->
            !block.inserts() && Arrays.stream(block.quadTerms()).anyMatch(index -> index < 0));
  }

  /**
   * Returns the request in {@code text}, or null if it needs the full parser. {@code
   * memoryReserver} receives the bytes by which it outgrows its text.
   */
  public static @Nullable DataUpdate parseRequest(
      String text, DefaultPrefixes prefixes, LongConsumer memoryReserver) {
    Lexer lexer = new Lexer(Lexer.stripByteOrderMark(text));
    DataUpdateParser parser =
        new DataUpdateParser(
            lexer, prefixes, ParsedSize.createForStatements(text.length(), memoryReserver));
    DataUpdate update = parser.parseRequest();
    if (update == null && parser.hasReadDataKeyword() && text.length() > ShapeCache.LENGTH_LIMIT) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "syntax error at %s: an update of more than %d characters must list plain statements, without relative IRIs, collections or escapes in names"
              .formatted(lexer.formatPosition(), ShapeCache.LENGTH_LIMIT));
    }
    return update;
  }
}

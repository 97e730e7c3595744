package org.nunatak.gateway.commit;

import com.google.common.base.Ascii;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.runtime.Authorization;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermNodes;

/** Writes the message of an aborted commit. */
record ConflictDescriber(GatewayContext context, TermResolver resolver) {
  private static final int TERM_LENGTH_IN_MESSAGE = 500;
  private static final int STATEMENT_READ_BYTES = 64 << 10;

  CompletableFuture<String> describeConflict(
      CommitMachine.DescribeConflict conflict, Authorization authorization) {
    return describeStatement(conflict.statement(), conflict.isRetracted(), authorization)
        .thenApply(description ->
            "%s was changed after snapshot %d"
                .formatted(
                    description,
                    context
                        .getState()
                        .getMetadata()
                        .getTimeline()
                        .toTimestamp(conflict.baseSnapshot())));
  }

  /** Which of the changed statements a validation finds depends on the order of their term IDs. */
  private CompletableFuture<String> describeStatement(
      Key statement, boolean isRetracted, Authorization authorization) {
    if (!authorization.allowsStorageOrder()) {
      return CompletableFuture.completedFuture(
          isRetracted
              ? "a retracted statement"
              : "a statement that matches a pattern that the update read");
    }
    int termCount = statement.fourth() == IndexOrder.DEFAULT_GRAPH ? 3 : 4;
    return resolver
        .getTerms(statement.toArray(), termCount, STATEMENT_READ_BYTES)
        .thenApply(terms -> formatStatement(terms, termCount))
        .thenApply(text ->
            isRetracted
                ? "the retracted statement " + text
                : "the statement " + text + ", which matches a pattern that the update read,");
  }

  /** {@code terms} may end early, before a long term. */
  private static String formatStatement(TermBatch terms, int termCount) {
    return IntStream.range(0, termCount)
        .mapToObj(
            index -> index < terms.getCount() ? TermNodes.formatNode(terms.getNode(index)) : "...")
        .map(term -> Ascii.truncate(term, TERM_LENGTH_IN_MESSAGE, "..."))
        .collect(Collectors.joining(" "));
  }
}

package org.nunatak.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/** An upper bound on the differences between two snapshots. */
public record ChangeWindow(List<ChangeSummary> summaries) {
  public static final RpcMethod<Request, ChangeWindow> METHOD =
      RpcMethod.of("log.getChanges", Request.class, ChangeWindow.class);

  public static final ChangeWindow EMPTY = new ChangeWindow(List.of());
  public static final ChangeWindow UNKNOWN = new ChangeWindow(List.of(ChangeSummary.UNKNOWN));

  /**
   * Asks a voter for the committed changes after a point of the sender's log, through {@code
   * position}.
   */
  public record Request(long afterPosition, long afterHash, long position) {}

  /** Returns the changes of this window and of the one that follows it. */
  public ChangeWindow appendWindow(ChangeWindow later) {
    return new ChangeWindow(Stream.concat(summaries.stream(), later.summaries.stream()).toList());
  }

  /** Returns whether both snapshots have the same statements. */
  public boolean isEmpty() {
    return !mayChangePatterns(PatternSet.createUniversalPattern(), TermBatch.EMPTY);
  }

  /**
   * Returns false if the same statements match {@code patterns} in both snapshots.
   *
   * @param patterns as in a {@link PatternSet}, with {@link Placeholders} for {@code absentTerms}
   * @param absentTerms terms that have no ID in the older snapshot
   */
  public boolean mayChangePatterns(long[] patterns, TermBatch absentTerms) {
    long[] pattern = new long[IndexOrder.COLUMN_COUNT];
    for (int offset = 0; offset < patterns.length; offset += pattern.length) {
      System.arraycopy(patterns, offset, pattern, 0, pattern.length);
      if (replacePlaceholders(pattern, absentTerms)) {
        for (ChangeSummary summary : summaries) {
          if (summary.mayChangePattern(pattern)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Returns false if the term at {@code index}, which the older snapshot lacks, is still absent.
   */
  public boolean mayMintTerm(TermBatch terms, int index) {
    return summaries.stream().anyMatch(summary -> summary.mayMintTerm(terms, index));
  }

  /** Replaces each placeholder by a wildcard, or returns false if its term is still absent. */
  private boolean replacePlaceholders(long[] pattern, TermBatch absentTerms) {
    for (int column = 0; column < pattern.length; column++) {
      if (pattern[column] < 0) {
        int index = Placeholders.getTermIndex(pattern[column]);
        if (!mayMintTerm(absentTerms, index)) {
          return false;
        }
        pattern[column] = PatternSet.WILDCARD;
      }
    }
    return true;
  }
}

package org.nunatak.clustersimulation;

import java.util.List;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.protocol.ChangeWindow;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.TermShards;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/**
 * Promise 2 for a query that starts at a predicted snapshot: the window by which a node validates
 * it has every statement that differs at the current snapshot, and every term that was minted
 * since.
 */
record CompleteChangeWindows(RunContext context) {
  static final String EVENT_NAME = "change window with keys";

  private static final long[] ABSENT_OBJECT_PATTERN = {
    PatternSet.WILDCARD, PatternSet.WILDCARD, Placeholders.create(0), PatternSet.WILDCARD
  };

  /** Checks the window of a query that has started at {@code predicted}. */
  void checkWindow(Session session, long predicted, long current) {
    var _ =
        session
            .getNode()
            .getGateway()
            .getSnapshotPredictor()
            .findChanges(predicted, current)
            .thenAccept(window ->
                context
                    .history()
                    .runAt(current, () -> compareWindow(session, window, predicted, current)));
  }

  private void compareWindow(Session session, ChangeWindow window, long predicted, long current) {
    List<Key> quads = context.history().listChangedQuads(predicted, current);
    if (quads.isEmpty()) {
      return;
    }
    if (window.summaries().stream().allMatch(summary -> summary.keys() != null)) {
      context.recorder().countEvent(EVENT_NAME);
    }
    for (Key quad : quads) {
      for (int mask = 0; mask <= PatternSet.ALL_COLUMNS; mask++) {
        Key pattern = PatternSet.projectPattern(quad.toArray(), 0, mask);
        if (!window.mayChangePatterns(pattern.toArray(), TermBatch.EMPTY)) {
          reportOmission(session, predicted, current, "a change of " + pattern);
          return;
        }
      }
    }
    for (LogRecord record : context.history().listMintings(predicted, current)) {
      // The log does not list staged terms, so any term stands for them.
      TermBatch terms =
          record instanceof LogRecord.Intern intern
              ? intern.terms()
              : TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("staged")));
      for (int index = 0; index < terms.getCount(); index++) {
        if (!window.mayChangePatterns(
            ABSENT_OBJECT_PATTERN, TermShards.select(terms, new int[] {index}))) {
          reportOmission(session, predicted, current, "a term of " + record);
          return;
        }
      }
    }
  }

  private void reportOmission(Session session, long predicted, long current, String omission) {
    context
        .recorder()
        .reportViolation(
            this,
            "the window (%d, %d] of %s lacks %s".formatted(predicted, current, session, omission),
            null);
  }
}

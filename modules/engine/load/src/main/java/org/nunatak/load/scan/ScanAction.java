package org.nunatak.load.scan;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;

/** The changes that a scan derives from the statements of some spans. */
public sealed interface ScanAction {
  /** Returns whether a writer of the changes needs {@code markReplacement}. */
  boolean isReplacement();

  /** Returns whether a concurrent write of an added statement is a conflict. */
  boolean guardsAdds();

  /** Returns patterns, as in a {@link PatternSet}, that cover the added statements. */
  long[] listAddScope();

  /**
   * Passes the quads to add and to retract for the first statements of {@code request} to {@code
   * consumer}, and returns the requests for the others. Blocks.
   */
  List<List<Span>> scanPage(
      GraphScanner scanner,
      List<Span> request,
      long snapshot,
      Deadline deadline,
      BiConsumer<long[], long[]> consumer);

  /** Copies each statement to the graph {@code destinationId}, if any, and may retract it. */
  record Transfer(boolean retracts, boolean isReplacement, @Nullable Long destinationId)
      implements ScanAction {
    @Override
    public boolean guardsAdds() {
      return false;
    }

    @Override
    public long[] listAddScope() {
      return destinationId == null ? new long[0] : GraphTransfers.createGraphPattern(destinationId);
    }

    @Override
    public List<List<Span>> scanPage(
        GraphScanner scanner,
        List<Span> request,
        long snapshot,
        Deadline deadline,
        BiConsumer<long[], long[]> consumer) {
      return scanner.scanPage(
          request,
          snapshot,
          deadline,
          quads -> consumer.accept(copyQuads(quads), retracts ? quads : new long[0]));
    }

    private long[] copyQuads(long[] quads) {
      if (destinationId == null) {
        return new long[0];
      }
      long[] copies = quads.clone();
      for (int cell = 0; cell < copies.length; cell += IndexOrder.COLUMN_COUNT) {
        copies[cell + IndexOrder.COLUMN_COUNT - 1] = destinationId;
      }
      return copies;
    }
  }

  /** Inverts the net changes that {@code selection} names. */
  record Reversion(GraphScanner.ChangeSelection selection) implements ScanAction {
    @Override
    public boolean isReplacement() {
      return false;
    }

    @Override
    public boolean guardsAdds() {
      return selection.isOneCommit();
    }

    @Override
    public long[] listAddScope() {
      if (selection.graphIds() == null) {
        return PatternSet.createUniversalPattern();
      }
      PatternSet scope = PatternSet.createScope();
      for (long graphId : selection.graphIds()) {
        scope.addPatterns(GraphTransfers.createGraphPattern(graphId));
      }
      return scope.toArray();
    }

    @Override
    public List<List<Span>> scanPage(
        GraphScanner scanner,
        List<Span> request,
        long snapshot,
        Deadline deadline,
        BiConsumer<long[], long[]> consumer) {
      return scanner.scanChangePage(
          request,
          snapshot,
          selection,
          deadline,
          (adds, retractions) -> consumer.accept(retractions, adds));
    }
  }
}

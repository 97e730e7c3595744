package org.nunatak.gateway.change;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermSource;

/** Receives the net changes of a write in place of its commit. */
public final class DryRun {
  /** Receives quads that are all added or all retracted. */
  @FunctionalInterface
  public interface QuadListener {
    void acceptQuads(long[] quads, boolean areRetractions);
  }

  private final LongConsumer snapshotListener;
  private final @Nullable QuadListener quadListener;
  private final ChangeTally tally = new ChangeTally();
  private final Map<Long, String> namesByGraph = new ConcurrentHashMap<>();
  private long snapshot;

  /** Creates a dry run that only counts. */
  public DryRun() {
    this(_ -> {}, null);
  }

  /** {@code snapshotListener} is called before {@code quadListener}. */
  public DryRun(LongConsumer snapshotListener, @Nullable QuadListener quadListener) {
    this.snapshotListener = snapshotListener;
    this.quadListener = quadListener;
  }

  /** Returns whether the lexicon must have all terms of the changes. */
  public boolean decodesTerms() {
    return quadListener != null;
  }

  /** Sets the snapshot to which the changes apply. Must precede them. */
  public void setSnapshot(long position) {
    snapshot = position;
    snapshotListener.accept(position);
  }

  /** Names a graph whose ID is not in the lexicon. Thread-safe. */
  public void nameGraph(long graphId, TermBatch names, int index) {
    namesByGraph.computeIfAbsent(graphId, _ -> ChangeReport.formatGraphName(names, index));
  }

  /** Adds changes of distinct statements. Calls must not overlap. */
  public void addQuads(long[] quads, boolean areRetractions) {
    tally.addQuads(quads, areRetractions);
    if (quadListener != null) {
      quadListener.acceptQuads(quads, areRetractions);
    }
  }

  public ChangeCounts getCounts() {
    return tally.getCounts(snapshot);
  }

  /** Blocks. */
  public ChangeReport createReport(TermSource terms) {
    return ChangeReport.describeCounts(getCounts(), terms, namesByGraph);
  }
}

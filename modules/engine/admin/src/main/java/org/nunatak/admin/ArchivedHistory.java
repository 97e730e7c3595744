package org.nunatak.admin;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.KeyInterval;

/** The commits that the running archive has stored so far, for one request. Methods block. */
public interface ArchivedHistory {
  /**
   * Selects rounds. A null component selects all.
   *
   * @param subjectIds ascend, like {@code graphIds}
   * @param predicateId may be {@link PatternSet#WILDCARD}
   */
  record Query(
      Window window,
      long @Nullable [] subjectIds,
      long predicateId,
      long @Nullable [] graphIds,
      @Nullable LongPredicate graphFilter,
      @Nullable String user) {
    static Query selectSubjects(Window window, long @Nullable [] subjectIds) {
      return new Query(window, subjectIds, PatternSet.WILDCARD, null, null, null);
    }
  }

  /**
   * The net changes of one commit to one graph, or to any others if that is {@link #OTHER_GRAPHS}.
   */
  record GraphCount(long position, long graphId, long addedCount, long retractedCount) {
    public static final long OTHER_GRAPHS = PatternSet.WILDCARD;
  }

  /** The commits that the archive stored together. */
  interface Round {
    Window getWindow();

    /** Returns null if the log had released the commit before it was archived. */
    @Nullable Attribution findAttribution(long position);

    /** Also lists the graphs whose writes had no effect. */
    List<GraphCount> listCounts();

    /**
     * Passes the changes of the SPO keys in {@code interval} in key order, until the window is
     * empty.
     */
    void scanChanges(
        KeyInterval interval,
        Supplier<Window> windowSupplier,
        boolean isNet,
        Consumer<Change> consumer);
  }

  /** Returns the archived positions. The nodes retain the last of them and all later ones. */
  Window getWindow();

  /** Returns the time at which {@link #getWindow} starts. */
  long getStartMillis();

  /** Returns the position of the snapshot that a time from {@link #getStartMillis} on has named. */
  long findSnapshot(long epochMillis);

  /**
   * Passes at least the rounds with a change that {@code query} selects to {@code visitor}, until
   * that returns false.
   */
  void visitRounds(Query query, boolean isNewestFirst, Predicate<Round> visitor);
}

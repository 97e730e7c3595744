package org.nunatak.admin;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Reads a commit from the archive, whose end must be pinned. For each batch of its changes, it
 * searches the replicas and then the rounds that have one of their subjects.
 */
record ArchivedCommit(
    long position, ArchivedHistory archive, AdminReads reads, ChangeFeed feed, Deadline deadline)
    implements CommitSource {
  /** About 10 MB of heap. */
  private static final int BATCH_SIZE = 1 << 17;

  private static final ChangeSelector ALL_WRITES =
      new ChangeSelector(PatternSet.WILDCARD, PatternSet.WILDCARD, null, false);

  @Override
  public void scanChanges(Consumer<Change> consumer) {
    Window window = new Window(position - 1, position);
    archive.visitRounds(
        ArchivedHistory.Query.selectSubjects(window, null),
        /* isNewestFirst= */ false,
        round -> {
          round.scanChanges(KeyInterval.ALL, () -> window, /* isNet= */ true, consumer);
          return false;
        });
  }

  @Override
  public long findLaterWrite(long @Nullable [] graphIds, long snapshot, Consumer<Change> consumer) {
    ChangeSelector selector =
        new ChangeSelector(PatternSet.WILDCARD, PatternSet.WILDCARD, graphIds, true);
    List<Change> batch = new ArrayList<>();
    long[] lastWrite = {position};
    Runnable checkBatch =
        () -> {
          lastWrite[0] =
              findLastWrite(
                  Lists.transform(batch, Change::quad), new Window(lastWrite[0], snapshot));
          if (lastWrite[0] == position) {
            batch.forEach(consumer);
          }
          batch.clear();
        };
    scanChanges(change -> {
      if (selector.includesQuad(change.quad()) && batch.add(change) && batch.size() == BATCH_SIZE) {
        checkBatch.run();
      }
    });
    if (!batch.isEmpty()) {
      checkBatch.run();
    }
    return lastWrite[0] == position ? 0 : lastWrite[0];
  }

  /**
   * Returns the last write in {@code window} of one of the ascending {@code quads}, or else its
   * start.
   */
  private long findLastWrite(List<Key> quads, Window window) {
    KeyInterval interval = new KeyInterval(quads.getFirst(), quads.getLast().getSuccessor());
    long[] lastWrite = {window.after()};
    Consumer<Change> matcher =
        change -> {
          if (change.timestamp() > lastWrite[0]
              && Collections.binarySearch(quads, change.quad()) >= 0) {
            lastWrite[0] = change.timestamp();
          }
        };
    Window retainedWindow =
        window.intersect(new Window(archive.getWindow().through(), Long.MAX_VALUE));
    feed.scanSpan(
        new Span(Keyspace.SPO, interval), ALL_WRITES, deadline, () -> retainedWindow, matcher);
    if (lastWrite[0] == window.after()) {
      long[] subjectIds = quads.stream().mapToLong(Key::first).distinct().toArray();
      archive.visitRounds(
          ArchivedHistory.Query.selectSubjects(window, subjectIds),
          /* isNewestFirst= */ true,
          round -> {
            round.scanChanges(interval, () -> window, /* isNet= */ false, matcher);
            return lastWrite[0] == window.after();
          });
    }
    return lastWrite[0];
  }

  @Override
  public @Nullable Attribution findAttribution(long laterPosition) {
    if (laterPosition > archive.getWindow().through()) {
      return AttributionReader.readAttribution(reads, laterPosition, deadline);
    }
    AtomicReference<@Nullable Attribution> result = new AtomicReference<>();
    archive.visitRounds(
        ArchivedHistory.Query.selectSubjects(new Window(laterPosition - 1, laterPosition), null),
        /* isNewestFirst= */ false,
        round -> {
          result.set(round.findAttribution(laterPosition));
          return false;
        });
    return result.get();
  }
}

package org.nunatak.readcopy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PositionWaiters;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.Coverage;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.storage.StatementStore;
import org.nunatak.storage.file.StoreDamage;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.row.VersionBatch;
import org.nunatak.storage.staging.DetachedRun;

/**
 * A store of copied statements that follows the log. It opens a gap wherever the log does not
 * deliver its data. Nothing in it is recovered after a restart. Confined to the copy loop, apart
 * from the methods that say otherwise.
 */
final class StatementCopies implements AutoCloseable {
  /** Older snapshots are read from the replicas, so that the copies keep little history. */
  private static final Duration HISTORY_DURATION = Duration.ofSeconds(5);

  private static final int MAX_GAP_COUNT = 4096;

  private static final Coverage NO_COVERAGE = Coverage.of(SpanSet.EMPTY, List.of());

  /** What is served is exact at the snapshots from {@code watermark} to {@code position}. */
  private record State(long position, long watermark, Coverage coverage) {
    boolean servesNothing() {
      return coverage.served().getSpans().isEmpty();
    }
  }

  private final CopyContext context;
  private final StatementStore store;
  private final VersionBatch versions = new VersionBatch();
  private final PositionWaiters appliedWaiters = new PositionWaiters();
  private Consumer<Span> dropListener = _ -> {};
  private volatile State state = new State(0, 0, NO_COVERAGE);
  private long nextWatermark;
  private long nextWatermarkNanos;
  private boolean isCheckpointRunning;

  StatementCopies(CopyContext context, StatementStore store) {
    this.context = context;
    this.store = store;
    nextWatermarkNanos = context.loop().getNanoTime();
  }

  /** Sets the callback for a span whose statements are discarded. */
  void setDropListener(Consumer<Span> listener) {
    dropListener = listener;
  }

  StatementStore getStore() {
    return store;
  }

  /** Thread-safe. */
  long getPosition() {
    return state.position();
  }

  Coverage getCoverage() {
    return state.coverage();
  }

  /** Thread-safe. */
  CompletableFuture<Void> waitForApplied(long position) {
    return appliedWaiters.waitFor(state.servesNothing() ? 0 : position);
  }

  /** Returns null unless some span is exact at {@code timestamp}. Thread-safe. */
  @SuppressWarnings("ReferenceEquality") // An equal coverage may have been dropped and refilled.
  @Nullable LocalRead openRead(long timestamp) {
    while (true) {
      State before = state;
      if (timestamp > before.position()
          || timestamp < before.watermark()
          || before.servesNothing()) {
        return null;
      }
      StoreView view = store.openView();
      State after = state;
      if (before.coverage() == after.coverage() && timestamp >= after.watermark()) {
        return LocalRead.of(
            timestamp, before.coverage().served(), view, context.replica().getLexicon());
      }
      view.close();
    }
  }

  /** Adds the versions of {@code commit}, which {@link #advanceTo} then makes readable. */
  void addCommit(LogRecord.Commit commit, long position) {
    getCoverage().addVersions(commit, position, versions);
  }

  /** Adds {@code runs} of a published load, and opens gaps for its {@code missingSpans}. */
  void publishLoad(List<DetachedRun> runs, SpanSet missingSpans, long position) {
    flushVersions();
    store.publishRuns(runs, position);
    openGaps(missingSpans.intersect(getCoverage().stored()), position - 1, position);
  }

  /** Moves past records that were not delivered, whose versions must then be fetched. */
  void skipTo(long position) {
    if (position > getPosition()) {
      openGaps(getCoverage().stored().getSpans(), getPosition(), position);
      advanceTo(position);
    }
  }

  void advanceTo(long position) {
    flushVersions();
    state = new State(position, state.watermark(), state.coverage());
    appliedWaiters.advanceTo(position);
  }

  /** Starts to follow the log for {@code spans}, none of which is stored, and opens their gaps. */
  void addSpans(List<Span> spans) {
    Coverage coverage = getCoverage();
    setCoverage(coverage.withStored(coverage.stored().add(spans)).addGaps(spans, 0, getPosition()));
  }

  void dropSpans(List<Span> spans) {
    if (!spans.isEmpty()) {
      Coverage coverage = getCoverage();
      setCoverage(coverage.withStored(coverage.stored().subtract(SpanSet.of(spans))));
      for (Span span : spans) {
        store.dropInterval(span.keyspace().getOrder(), span.interval());
        dropListener.accept(span);
      }
    }
  }

  /** Refuses the snapshots below {@code watermark}, as a copy from a replica requires. */
  void raiseWatermark(long watermark) {
    state = new State(getPosition(), Math.max(state.watermark(), watermark), state.coverage());
  }

  /** Marks a part of a gap as copied. */
  void closeGap(Gap part) {
    setCoverage(getCoverage().removeGaps(part.span(), part::hasSameCause));
  }

  /** Flushes the memtables and collects old versions. Throws if a read has found damage. */
  void tick() {
    StoreDamage damage = store.findDamage();
    if (!damage.fileNames().isEmpty()) {
      throw new CorruptDataException(
          "the copied segments %s are damaged".formatted(damage.fileNames()));
    }
    if (!isCheckpointRunning && store.needsCheckpoint()) {
      isCheckpointRunning = true;
      Futures.onCompletion(
          store.checkpoint(new byte[0], CompletableFuture.completedFuture(null)),
          context.loop(),
          _ -> isCheckpointRunning = false,
          context.environment()::halt);
    }
    long nowNanos = context.loop().getNanoTime();
    // Collecting a retraction while a gap is open would resurrect the older add when it arrives.
    if (nowNanos - nextWatermarkNanos >= 0 && getCoverage().gaps().isEmpty()) {
      raiseWatermark(nextWatermark);
      store.setWatermark(nextWatermark);
      // Records that change no statement leave the current snapshot behind the position.
      nextWatermark = Math.min(getPosition(), context.leaderTracker().getKnownSnapshot());
      nextWatermarkNanos = nowNanos + HISTORY_DURATION.toNanos();
    }
  }

  @Override
  public void close() {
    state = new State(getPosition(), state.watermark(), NO_COVERAGE);
    appliedWaiters.advanceTo(Long.MAX_VALUE);
    store.close();
  }

  private void openGaps(List<Span> spans, long afterTimestamp, long throughPosition) {
    Coverage coverage = getCoverage();
    if (coverage.gaps().size() > MAX_GAP_COUNT) {
      // Gaps open faster than they are filled.
      dropSpans(coverage.stored().getSpans());
    } else if (!spans.isEmpty()) {
      setCoverage(coverage.addGaps(spans, afterTimestamp, throughPosition));
    }
  }

  private void flushVersions() {
    store.addVersions(versions);
    versions.clear();
  }

  private void setCoverage(Coverage coverage) {
    state = new State(getPosition(), state.watermark(), coverage);
  }
}

package org.nunatak.readcopy;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Keyspace;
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
  private static final SpanSet ALL_SUBJECTS = SpanSet.of(List.of(Span.ofAll(Keyspace.SPO)));

  /**
   * The layers that store anything.
   *
   * @param subjectPredicates the predicates of the layers without a gap
   * @param logSpans the keys whose changes the layers need
   */
  private record Contents(
      Map<Layer, Coverage> coverageByLayer, LongSet subjectPredicates, SpanSet logSpans) {
    static Contents of(Map<Layer, Coverage> coverageByLayer) {
      LongSet subjectPredicates = new LongOpenHashSet();
      List<Span> logSpans =
          new ArrayList<>(
              coverageByLayer.getOrDefault(Layer.SPANS, NO_COVERAGE).stored().getSpans());
      coverageByLayer.forEach((layer, coverage) -> {
        layer
            .predicates()
            .forEach(predicate -> logSpans.add(Column.createSpan(Keyspace.POS, predicate)));
        if (coverage.gaps().isEmpty()) {
          subjectPredicates.addAll(layer.predicates());
        }
      });
      return new Contents(coverageByLayer, subjectPredicates, SpanSet.of(logSpans));
    }

    SpanSet getServedSpans() {
      return coverageByLayer.getOrDefault(Layer.SPANS, NO_COVERAGE).served();
    }

    boolean servesNothing() {
      return subjectPredicates.isEmpty() && getServedSpans().getSpans().isEmpty();
    }
  }

  /** What is served is exact at the snapshots from {@code watermark} to {@code position}. */
  private record State(long position, long watermark, Contents contents) {}

  private final CopyContext context;
  private final StatementStore store;
  private final VersionBatch versions = new VersionBatch();
  private final PositionWaiters appliedWaiters = new PositionWaiters();
  private BiConsumer<Layer, Span> dropListener = (_, _) -> {};
  private volatile State state = new State(0, 0, Contents.of(Map.of()));
  private long nextWatermark;
  private long nextWatermarkNanos;
  private boolean isCheckpointRunning;

  StatementCopies(CopyContext context, StatementStore store) {
    this.context = context;
    this.store = store;
    nextWatermarkNanos = context.loop().getNanoTime();
  }

  /** Sets the callback for a span whose statements are discarded. */
  void setDropListener(BiConsumer<Layer, Span> listener) {
    dropListener = listener;
  }

  StatementStore getStore() {
    return store;
  }

  /** Thread-safe. */
  long getPosition() {
    return state.position();
  }

  Map<Layer, Coverage> getCoverageByLayer() {
    return state.contents().coverageByLayer();
  }

  Coverage getCoverage(Layer layer) {
    return getCoverageByLayer().getOrDefault(layer, NO_COVERAGE);
  }

  boolean hasGaps() {
    return getCoverageByLayer().values().stream().anyMatch(coverage -> !coverage.gaps().isEmpty());
  }

  SpanSet getLogSpans() {
    return state.contents().logSpans();
  }

  /** Returns whether a column of statements is complete. */
  boolean servesColumn(Column column) {
    return column.kind() == Column.Kind.BY_SUBJECT
        ? state.contents().subjectPredicates().contains(column.predicate())
        : state.contents().getServedSpans().contains(column.getObjectSpan());
  }

  /** Thread-safe. */
  CompletableFuture<Void> waitForApplied(long position) {
    return appliedWaiters.waitFor(state.contents().servesNothing() ? 0 : position);
  }

  /** Returns null unless some span is exact at {@code timestamp}. Thread-safe. */
  @SuppressWarnings("ReferenceEquality") // An equal coverage may have been dropped and refilled.
  @Nullable LocalRead openRead(long timestamp) {
    while (true) {
      State before = state;
      Contents contents = before.contents();
      if (timestamp > before.position()
          || timestamp < before.watermark()
          || contents.servesNothing()) {
        return null;
      }
      StoreView view = store.openView();
      State after = state;
      if (contents == after.contents() && timestamp >= after.watermark()) {
        LocalRead read =
            LocalRead.of(
                timestamp, contents.getServedSpans(), view, context.replica().getLexicon());
        return contents.subjectPredicates().isEmpty()
            ? read
            : new ColumnRead(read, contents.subjectPredicates());
      }
      view.close();
    }
  }

  /** Adds the versions of {@code commit}, which {@link #advanceTo} then makes readable. */
  void addCommit(LogRecord.Commit commit, long position) {
    getCoverage(Layer.SPANS).addVersions(commit, position, versions);
    for (Layer layer : getCoverageByLayer().keySet()) {
      layer.addVersions(commit.adds(), position, false, versions);
      layer.addVersions(commit.retractions(), position, true, versions);
    }
  }

  /** Adds {@code runs} of a published load, and opens gaps for each layer's missing spans of it. */
  void publishLoad(
      List<DetachedRun> runs, Function<Layer, SpanSet> findMissingSpans, long position) {
    flushVersions();
    store.publishRuns(runs, position);
    getCoverageByLayer()
        .forEach((layer, coverage) ->
            openGaps(
                layer,
                findMissingSpans.apply(layer).intersect(coverage.stored()),
                position - 1,
                position));
  }

  /** Moves past records that were not delivered, whose versions must then be fetched. */
  void skipTo(long position) {
    if (position > getPosition()) {
      getCoverageByLayer()
          .forEach((layer, coverage) ->
              openGaps(layer, coverage.stored().getSpans(), getPosition(), position));
      advanceTo(position);
    }
  }

  void advanceTo(long position) {
    flushVersions();
    state = new State(position, state.watermark(), state.contents());
    appliedWaiters.advanceTo(position);
  }

  /** Starts to follow the log for {@code spans}, none of which is stored, and opens their gaps. */
  void addSpans(List<Span> spans) {
    Coverage coverage = getCoverage(Layer.SPANS);
    setCoverage(
        Layer.SPANS,
        coverage.withStored(coverage.stored().add(spans)).addGaps(spans, 0, getPosition()));
  }

  /**
   * Merges the layers of columns, and adds one with those of {@code predicates} that they lack. It
   * does nothing while one of them has a gap, because each layer scans the whole SPO order, and
   * that of each load. No SPO span may be stored.
   */
  void addSubjectPredicates(List<Long> predicates) {
    List<Layer> layers = getCoverageByLayer().keySet().stream().filter(Layer::hasColumns).toList();
    if (!layers.stream().allMatch(layer -> getCoverage(layer).gaps().isEmpty())) {
      return;
    }
    if (layers.size() > 1) {
      Map<Layer, Coverage> merged = new LinkedHashMap<>(getCoverageByLayer());
      layers.forEach(merged::remove);
      merged.put(
          new Layer(layers.stream().flatMap(layer -> layer.predicates().stream()).toList()),
          getCoverage(layers.getFirst()));
      state = new State(getPosition(), state.watermark(), Contents.of(merged));
    }
    List<Long> missing = new ArrayList<>(predicates);
    getCoverageByLayer().keySet().forEach(layer -> missing.removeAll(layer.predicates()));
    if (!missing.isEmpty()) {
      setCoverage(
          new Layer(missing),
          Coverage.of(ALL_SUBJECTS, List.of()).addGaps(ALL_SUBJECTS.getSpans(), 0, getPosition()));
    }
  }

  /** Drops the columns by subject other than those of {@code predicates}. */
  void retainSubjectPredicates(List<Long> predicates) {
    getCoverageByLayer().keySet().forEach(layer -> reduceLayer(layer, predicates));
  }

  /** Drops {@code spans}, and in a layer of columns everything else too. */
  void dropSpans(Layer layer, List<Span> spans) {
    if (layer.hasColumns()) {
      reduceLayer(layer, List.of());
    } else if (!spans.isEmpty()) {
      Coverage coverage = getCoverage(layer);
      setCoverage(layer, coverage.withStored(coverage.stored().subtract(SpanSet.of(spans))));
      for (Span span : spans) {
        store.dropInterval(span.keyspace().getOrder(), span.interval());
        dropListener.accept(layer, span);
      }
    }
  }

  private void reduceLayer(Layer layer, List<Long> retainedPredicates) {
    Layer remainder =
        new Layer(layer.predicates().stream().filter(retainedPredicates::contains).toList());
    if (remainder.equals(layer)) {
      return;
    }
    if (remainder.hasColumns()) {
      setCoverage(remainder, getCoverage(layer));
    }
    setCoverage(layer, NO_COVERAGE);
    for (long predicate : layer.predicates()) {
      if (!retainedPredicates.contains(predicate)) {
        store.dropInterval(
            ColumnRead.PSO_ORDER, Column.createSpan(Keyspace.SPO, predicate).interval());
      }
    }
    dropListener.accept(layer, Span.ofAll(Keyspace.SPO));
  }

  /** Refuses the snapshots below {@code watermark}, as a copy from a replica requires. */
  void raiseWatermark(long watermark) {
    state = new State(getPosition(), Math.max(state.watermark(), watermark), state.contents());
  }

  /** Marks a part of a gap as copied. */
  void closeGap(Layer layer, Gap part) {
    setCoverage(layer, getCoverage(layer).removeGaps(part.span(), part::hasSameCause));
  }

  /**
   * Flushes the memtables and collects old versions. Throws if a read has found damage.
   *
   * @param maxWatermark compaction makes the timestamps up to the watermark equal, so a higher one
   *     would make old versions look newer than this
   */
  void tick(long maxWatermark) {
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
    if (nowNanos - nextWatermarkNanos >= 0 && !hasGaps()) {
      raiseWatermark(nextWatermark);
      store.setWatermark(Math.min(nextWatermark, maxWatermark));
      // Records that change no statement leave the current snapshot behind the position.
      nextWatermark = Math.min(getPosition(), context.leaderTracker().getKnownSnapshot());
      nextWatermarkNanos = nowNanos + HISTORY_DURATION.toNanos();
    }
  }

  @Override
  public void close() {
    state = new State(getPosition(), state.watermark(), Contents.of(Map.of()));
    appliedWaiters.advanceTo(Long.MAX_VALUE);
    store.close();
  }

  private void openGaps(Layer layer, List<Span> spans, long afterTimestamp, long throughPosition) {
    Coverage coverage = getCoverage(layer);
    if (coverage.gaps().size() > MAX_GAP_COUNT) {
      // Gaps open faster than they are filled.
      dropSpans(layer, coverage.stored().getSpans());
    } else if (!spans.isEmpty()) {
      setCoverage(layer, coverage.addGaps(spans, afterTimestamp, throughPosition));
    }
  }

  private void flushVersions() {
    store.addVersions(versions);
    versions.clear();
  }

  private void setCoverage(Layer layer, Coverage coverage) {
    Map<Layer, Coverage> coverageByLayer = new LinkedHashMap<>(getCoverageByLayer());
    coverageByLayer.compute(
        layer, (_, _) -> coverage.stored().getSpans().isEmpty() ? null : coverage);
    state = new State(getPosition(), state.watermark(), Contents.of(coverageByLayer));
  }
}

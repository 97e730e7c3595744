package org.nunatak.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ChangeSummary;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.LogSubscription;
import org.nunatak.protocol.LogSubscription.Source;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.CommitTimer;

/** Applies this node's part of the log, from its relay or a voter. Confined to the apply loop. */
final class LogFollower implements LogSubscription.Subscriber {
  private static final int RETAINED_FILTER_COUNT = 8;

  /** The write-ahead log and the two parts of the estimate of the next checkpoint. */
  private static final int DISK_COPY_COUNT = 3;

  /** A batch and the filter version of its request. */
  private record Received(LogFetch.Batch batch, long filterVersion) {}

  /** Thread-safe. */
  final RecentChanges recentChanges = new RecentChanges();

  private final ReplicaContext context;
  private final Runnable relayChangeListener;

  /** The tentative batches of the current stream, which continue the applied entries. */
  private final Deque<Received> uncommittedBatches = new ArrayDeque<>();

  private SpanSet filter = SpanSet.EMPTY;
  private long filterVersion;

  /** The source that is expected to remember {@link #filter}. */
  private @Nullable Source filterHolder;

  private volatile @Nullable Peer relay;
  private @Nullable LogListener listener;
  private SpanSet listenerSpans = SpanSet.EMPTY;

  /** Whether {@link #filterVersion} stands for a filter with the current {@link #listenerSpans}. */
  private boolean isFilterCurrent = true;

  /** The {@link #listenerSpans} of the newest filters, to which responses may still arrive. */
  private final SequencedMap<Long, SpanSet> listenerSpansByVersion = new LinkedHashMap<>();

  LogFollower(ReplicaContext context, Runnable relayChangeListener) {
    this.context = context;
    this.relayChangeListener = relayChangeListener;
  }

  /** Returns the relay of the last request, or null if that went to a voter. Thread-safe. */
  @Nullable Peer getRelay() {
    return relay;
  }

  /** Returns whether this node follows the log through its own relay. Thread-safe. */
  boolean isRelay() {
    Peer current = relay;
    return current != null && current.nodeId() == context.self().nodeId();
  }

  /** Also requests the changes of {@code spans}, and passes the log to {@code newListener}. */
  void setListener(@Nullable LogListener newListener, SpanSet spans) {
    listener = newListener;
    listenerSpans = spans;
    isFilterCurrent = false;
    if (newListener != null) {
      long position = context.getState().position();
      newListener.handleLog(position, position, List.of(), spans);
    }
  }

  @Override
  public ClusterState getClusterState() {
    return context.getState().cluster();
  }

  @Override
  public boolean isReady() {
    return !context.writer().isFull()
        && !context.environment().getDiskSpaceMonitor().hasRefusedRecords();
  }

  @Override
  public boolean isAt(long position, long hash) {
    if (!uncommittedBatches.isEmpty()) {
      LogFetch.Batch last = uncommittedBatches.getLast().batch();
      return last.position() == position && last.hash() == hash;
    }
    AppliedState state = context.getState();
    return state.position() == position && state.hash() == hash;
  }

  @Override
  public LogFetch createRequest(Source source) {
    uncommittedBatches.clear();
    AppliedState state = context.getState();
    if (filter != state.coverage().stored() || !isFilterCurrent) {
      filter = state.coverage().stored();
      // The listener's spans can change more than once at one position.
      filterVersion =
          listener == null
              ? state.position()
              : context.environment().getRandom().nextLong(Long.MAX_VALUE);
      isFilterCurrent = true;
      listenerSpansByVersion.put(filterVersion, listenerSpans);
      if (listenerSpansByVersion.size() > RETAINED_FILTER_COUNT) {
        listenerSpansByVersion.pollFirstEntry();
      }
      filterHolder = null;
    }
    Peer newRelay = source.isRelay() ? source.peer() : null;
    if (!Objects.equals(relay, newRelay)) {
      relay = newRelay;
      relayChangeListener.run();
    }
    if (listenerSpans.isComplete()) {
      filterHolder = null;
      return new LogFetch(
          context.self().nodeId(),
          state.position(),
          state.hash(),
          state.lineage().getLastLeadershipId(),
          LogFetch.UNFILTERED,
          null);
    }
    List<Span> spans =
        source.equals(filterHolder) ? null : filter.add(listenerSpans.getSpans()).getSpans();
    filterHolder = source;
    return new LogFetch(
        context.self().nodeId(),
        state.position(),
        state.hash(),
        state.lineage().getLastLeadershipId(),
        filterVersion,
        spans);
  }

  @Override
  public void handleResponse(LogFetch.Response response, long responseFilterVersion) {
    switch (response) {
      case LogFetch.TentativeBatch tentative ->
          handleTentativeBatch(tentative, responseFilterVersion);
      case LogFetch.Advance advance -> handleAdvance(advance, responseFilterVersion);
      case LogFetch.FilterRequired _ -> filterHolder = null;
      case LogFetch.Diverged _ ->
          throw HistoryGuard.createDivergence(context.getState().getPoint());
      default -> {}
    }
  }

  @Override
  public void recordQueueDelay(long delayNanos) {
    context.environment().getCommitTimer().recordPhase(CommitTimer.Phase.APPLY_QUEUE, delayNanos);
  }

  private void handleTentativeBatch(LogFetch.TentativeBatch tentative, long responseFilterVersion) {
    LogFetch.Batch batch = tentative.batch();
    boolean isStored =
        !isAt(batch.position(), batch.hash())
            && tryAdmitEntries(batch.entries(), DISK_COPY_COUNT + 1);
    List<LogFetch.Advance> committed = removeCommittedBatches(tentative.committedPosition());
    if (isStored) {
      uncommittedBatches.add(new Received(batch, responseFilterVersion));
    }
    context.writer().apply(committed, isStored ? batch : null, isRelay());
  }

  private void handleAdvance(LogFetch.Advance advance, long responseFilterVersion) {
    if (!uncommittedBatches.isEmpty()) {
      // The server sends committed entries only after a commit notice, which has been lost.
      context.writer().apply(removeCommittedBatches(Long.MAX_VALUE), null, isRelay());
    }
    if (!(advance instanceof LogFetch.Batch batch)
        || tryAdmitEntries(batch.entries(), DISK_COPY_COUNT)) {
      notifyListeners(context.getState().position(), advance, responseFilterVersion);
      context
          .writer()
          .apply(
              List.of(advance instanceof LogFetch.Batch batch ? batch.withoutChanges() : advance),
              null,
              isRelay());
    }
  }

  /** Passes the batches through {@code committedPosition} to the listeners, and returns them. */
  private List<LogFetch.Advance> removeCommittedBatches(long committedPosition) {
    List<LogFetch.Advance> batches = new ArrayList<>();
    long position = context.getState().position();
    while (!uncommittedBatches.isEmpty()
        && uncommittedBatches.getFirst().batch().position() <= committedPosition) {
      Received received = uncommittedBatches.removeFirst();
      notifyListeners(position, received.batch(), received.filterVersion());
      batches.add(received.batch().withoutChanges());
      position = received.batch().position();
    }
    return batches;
  }

  private void notifyListeners(
      long afterPosition, LogFetch.Advance advance, long responseFilterVersion) {
    recentChanges.addChanges(
        afterPosition,
        advance.position(),
        advance instanceof LogFetch.Batch batch ? batch.getChanges() : ChangeSummary.UNKNOWN);
    if (listener == null) {
      return;
    }
    if (advance instanceof LogFetch.Batch batch) {
      SpanSet deliveredSpans =
          responseFilterVersion == LogFetch.UNFILTERED
              ? SpanSet.ALL
              : listenerSpansByVersion.getOrDefault(responseFilterVersion, SpanSet.EMPTY);
      listener.handleLog(afterPosition, advance.position(), batch.entries(), deliveredSpans);
    } else {
      listener.handleLog(afterPosition, advance.position(), List.of(), SpanSet.EMPTY);
    }
  }

  private boolean tryAdmitEntries(List<LogFetch.Entry> entries, int copyCount) {
    return context
        .environment()
        .getDiskSpaceMonitor()
        .tryAdmitRecords(
            copyCount * entries.stream().mapToLong(entry -> entry.payload().length).sum(),
            () -> entries.stream().map(LogFetch.Entry::payload).anyMatch(LogRecord::hasData));
  }
}

package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** The reference model: the statements and cluster states that the committed log determines. */
final class ReferenceModel {
  /** Sees each change before the model applies it. */
  interface ChangeListener {
    void onChange(Change change, long position);
  }

  /** For each order and key, whether the statement is present from a timestamp on. */
  private final Map<IndexOrder, NavigableMap<Key, NavigableMap<Long, Boolean>>> versionsByOrder =
      new EnumMap<>(IndexOrder.class);

  private final NavigableMap<Long, ClusterState> statesByPosition =
      new TreeMap<>(Map.of(0L, ClusterState.EMPTY));
  private final Map<Key, Change> changesByMarker = new HashMap<>();
  private final Map<Long, Change> changesByLoadId = new HashMap<>();
  private final Map<Long, LogRecord.Commit> commitsByPosition = new HashMap<>();
  private final NavigableMap<Long, List<Key>> changedQuadsByPosition = new TreeMap<>();
  private final NavigableMap<Long, LogRecord> mintingsByPosition = new TreeMap<>();
  private final Map<Key, Long> positionsByMarker = new HashMap<>();
  private final NavigableMap<Long, List<Runnable>> tasksByPosition = new TreeMap<>();
  private final List<ChangeListener> changeListeners = new ArrayList<>();
  private final List<BiConsumer<ClusterState, ClusterState>> stateListeners = new ArrayList<>();
  private final List<BiConsumer<TermBatch, long[]>> termListeners = new ArrayList<>();
  private final List<Consumer<LogRecord>> recordListeners = new ArrayList<>();
  private final Set<NamedSnapshot> requestedDrops = new HashSet<>();
  private long position;

  void addChangeListener(ChangeListener listener) {
    changeListeners.add(listener);
  }

  /** Adds a listener that receives the states before and after each change of metadata. */
  void addStateListener(BiConsumer<ClusterState, ClusterState> listener) {
    stateListeners.add(listener);
  }

  /**
   * Adds a listener that receives the terms of each commit with the IDs that the log gives them.
   */
  void addTermListener(BiConsumer<TermBatch, long[]> listener) {
    termListeners.add(listener);
  }

  /** Adds a listener that sees each record before the model applies it. */
  void addRecordListener(Consumer<LogRecord> listener) {
    recordListeners.add(listener);
  }

  void registerDrop(NamedSnapshot named) {
    requestedDrops.add(named);
  }

  boolean isDropRequested(NamedSnapshot named) {
    return requestedDrops.contains(named);
  }

  void registerCommit(Change change) {
    changesByMarker.put(change.getMarker(), change);
  }

  void registerLoad(long loadId, Change change) {
    changesByLoadId.put(loadId, change);
  }

  /** Returns the change that {@code record} commits, or null if it changes no statement. */
  @Nullable Change findChange(LogRecord record) {
    return switch (record) {
      case LogRecord.Commit commit ->
          requireNonNull(
              changesByMarker.get(IndexOrder.SPO.getKey(commit.adds(), 0)),
              "no client submitted the commit");
      case LogRecord.Publish publish ->
          requireNonNull(changesByLoadId.get(publish.loadId()), "no client published the load");
      default -> null;
    };
  }

  /**
   * Returns the change that an answer to {@code record} acknowledges at {@code timestamp}. That is
   * another evaluation's if it was committed there with the same transaction ID.
   */
  @Nullable Change findAcknowledgedChange(LogRecord.Outcome record, long timestamp) {
    LogRecord.Commit commit = commitsByPosition.get(timestamp);
    return findChange(commit != null && commit.id().equals(record.id()) ? commit : record);
  }

  /** Starts the model at a state that has no statements. */
  void start(ClusterState state, long startPosition) {
    statesByPosition.put(startPosition, state);
    advanceTo(startPosition);
  }

  void applyRecord(LogRecord record, long recordPosition) {
    recordListeners.forEach(listener -> listener.accept(record));
    if (record instanceof LogRecord.Commit commit) {
      commitsByPosition.put(recordPosition, commit);
    }
    if (record instanceof LogRecord.Intern || record instanceof LogRecord.InternStaged) {
      mintingsByPosition.put(recordPosition, record);
    }
    Change change = findChange(record);
    if (change != null) {
      changeListeners.forEach(listener -> listener.onChange(change, recordPosition));
      positionsByMarker.put(change.getMarker(), recordPosition);
      // A quad that a change both retracts and adds is present afterwards.
      change.retractions().stream()
          .filter(quad -> !change.keepsQuad(quad))
          .forEach(quad -> addVersion(quad, recordPosition, false));
      long[] termIds = change.findTermIds(record);
      termListeners.forEach(listener -> listener.accept(change.terms(), termIds));
      change.listAllAdds(termIds).stream()
          .filter(quad -> !change.keepsQuad(quad))
          .forEach(quad -> addVersion(quad, recordPosition, true));
    }
    ClusterState previous = getState();
    ClusterState next = previous.apply(record, recordPosition);
    if (!next.equals(previous)) {
      statesByPosition.put(recordPosition, next);
      stateListeners.forEach(listener -> listener.accept(previous, next));
    }
  }

  void advanceTo(long newPosition) {
    position = newPosition;
    while (!tasksByPosition.isEmpty() && tasksByPosition.firstKey() <= position) {
      tasksByPosition.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }

  long getPosition() {
    return position;
  }

  /** Runs {@code task} as soon as the model has reached {@code targetPosition}. */
  void runAt(long targetPosition, Runnable task) {
    if (targetPosition <= position) {
      task.run();
    } else {
      tasksByPosition.computeIfAbsent(targetPosition, _ -> new ArrayList<>()).add(task);
    }
  }

  boolean hasWaitingTasks() {
    return !tasksByPosition.isEmpty();
  }

  ClusterState getState() {
    return statesByPosition.lastEntry().getValue();
  }

  /** Returns the states that were current at any position of the closed interval. */
  Collection<ClusterState> listStates(long firstPosition, long lastPosition) {
    return statesByPosition
        .subMap(requireNonNull(statesByPosition.floorKey(firstPosition)), true, lastPosition, true)
        .values();
  }

  /** Returns the position at which {@code change} is committed, or 0. */
  long findPosition(Change change) {
    return positionsByMarker.getOrDefault(change.getMarker(), 0L);
  }

  /** Returns the timestamp of the last version of {@code quad} up to {@code snapshot}, or 0. */
  long findLastChange(Key quad, long snapshot) {
    NavigableMap<Long, Boolean> versions = getVersions(IndexOrder.SPO).get(quad);
    return Objects.requireNonNullElse(versions == null ? null : versions.floorKey(snapshot), 0L);
  }

  /**
   * Returns the quads that {@code reader} reads and that came or went after its base, by position.
   */
  NavigableMap<Long, List<Key>> listPresenceChanges(Change reader) {
    NavigableMap<Long, List<Key>> quadsByPosition = new TreeMap<>();
    if (reader.reads().isEmpty()) {
      return quadsByPosition;
    }
    getVersions(IndexOrder.SPO)
        .forEach((quad, versions) ->
            versions
                .tailMap(reader.baseSnapshot(), false)
                .forEach((timestamp, isPresent) -> {
                  Map.Entry<Long, Boolean> previous = versions.lowerEntry(timestamp);
                  if (isPresent != (previous != null && previous.getValue())
                      && reader.readsQuad(quad)) {
                    quadsByPosition.computeIfAbsent(timestamp, _ -> new ArrayList<>()).add(quad);
                  }
                }));
    return quadsByPosition;
  }

  /** Returns the keys of {@code span} that are present at {@code snapshot}, in order. */
  List<Key> listKeys(Span span, long snapshot) {
    List<Key> keys = new ArrayList<>();
    getVersions(span.keyspace().getOrder())
        .subMap(span.getStart(), span.getEnd())
        .forEach((key, versions) -> {
          Map.Entry<Long, Boolean> version = versions.floorEntry(snapshot);
          if (version != null && version.getValue()) {
            keys.add(key);
          }
        });
    return keys;
  }

  /** Returns the quads that have a version in (afterPosition, lastPosition]. */
  List<Key> listChangedQuads(long afterPosition, long lastPosition) {
    return changedQuadsByPosition.subMap(afterPosition, false, lastPosition, true).values().stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the records that mint terms in (afterPosition, lastPosition]. */
  Collection<LogRecord> listMintings(long afterPosition, long lastPosition) {
    return mintingsByPosition.subMap(afterPosition, false, lastPosition, true).values();
  }

  /** Describes the versions of {@code key}, for an error message. */
  String describeKey(IndexOrder order, Key key) {
    return key + " with versions " + getVersions(order).get(key);
  }

  private NavigableMap<Key, NavigableMap<Long, Boolean>> getVersions(IndexOrder order) {
    return versionsByOrder.computeIfAbsent(order, _ -> new TreeMap<>());
  }

  private void addVersion(Key quad, long timestamp, boolean isPresent) {
    changedQuadsByPosition.computeIfAbsent(timestamp, _ -> new ArrayList<>()).add(quad);
    Quads.getKeysByOrder(quad)
        .forEach((order, key) ->
            getVersions(order)
                .computeIfAbsent(key, _ -> new TreeMap<>())
                .put(timestamp, isPresent));
  }
}

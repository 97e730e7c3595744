package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;

/**
 * Packs the columns of query shapes into profiles, and gives each profile as many nodes as its
 * queries need and pay for. Every change has a margin, so a steady workload changes nothing. It
 * does no I/O and never affects a result. Not thread-safe.
 */
final class ProfilePlanner {
  /** One node for a query, and another one for its hedge. */
  private static final int MIN_NODE_COUNT = 2;

  /**
   * The work per second for which a node is added. It leaves room for a burst several times as
   * high.
   */
  private static final double NODE_WORK_NANOS = 400e6;

  /** The upkeep of a copy without commits, as a number of log records per second. */
  private static final int IDLE_RECORD_RATE = 50;

  /**
   * A profile grows only into this fraction of the budget, so that it does not soon shrink again.
   */
  private static final double ADMISSION_FRACTION = 0.9;

  /** Nodes are released only at this many times less demand than added them. */
  private static final int HYSTERESIS_FACTOR = 4;

  /** A node changes its profile only if the old one then has this many times less work per node. */
  private static final double MOVE_RATIO = 1.5;

  private static final int MAX_SHAPE_COUNT = 2048;
  private static final double MIN_SHAPE_RATE = 0.01;
  private static final Duration MIN_PROFILE_LIFETIME = Duration.ofMinutes(5);

  private final RandomGenerator random;
  private final Map<Long, ProfileMessages.Holdings> holdingsByNode = new TreeMap<>();
  private final Map<Long, ShapeDemand> shapesByKey = new TreeMap<>();

  /** How many columns each shape had when it was added to its profile. */
  private final Map<Long, Integer> placedColumnCounts = new HashMap<>();

  private final Map<Long, Profile> profilesById = new LinkedHashMap<>();
  private Map<Column, Long> bytesByColumn = Map.of();

  ProfilePlanner(RandomGenerator random) {
    this.random = random;
  }

  /** Adds a report. A node that is new to this planner keeps the profile that it has. */
  void addReport(ProfileMessages.Report report, long nowNanos) {
    ProfileMessages.Holdings holdings = report.holdings();
    ProfileMessages.Assignment assignment = holdings.assignment();
    if (holdingsByNode.put(report.nodeId(), holdings) == null && !assignment.columns().isEmpty()) {
      Profile profile =
          profilesById.computeIfAbsent(assignment.profileId(), id -> new Profile(id, nowNanos));
      profile.columns.addAll(assignment.columns());
      profile.nodeIds.add(report.nodeId());
    }
    Set<Column> served = new HashSet<>(holdings.servedColumns());
    for (ProfileMessages.Demand demand : report.demands()) {
      if (shapesByKey.size() < MAX_SHAPE_COUNT || shapesByKey.containsKey(demand.shapeKey())) {

        shapesByKey
            .computeIfAbsent(demand.shapeKey(), ShapeDemand::new)
            .addQueries(demand, served, nowNanos);
      }
    }
  }

  void removeNode(long nodeId) {
    holdingsByNode.remove(nodeId);
    profilesById.values().forEach(profile -> profile.nodeIds.remove(nodeId));
  }

  /** Returns the columns whose sizes {@link #updatePlan} needs. */
  Set<Column> listColumns(long nowNanos) {
    Set<Column> columns = new TreeSet<>();
    profilesById.values().forEach(profile -> columns.addAll(profile.columns));
    for (ShapeDemand shape : shapesByKey.values()) {
      // A single query is not worth a measurement.
      if (isFrequent(shape, nowNanos)) {
        columns.addAll(shape.columns);
      }
    }
    return columns;
  }

  ProfileMessages.Assignment getAssignment(long nodeId) {
    return profilesById.values().stream()
        .filter(profile -> profile.nodeIds.contains(nodeId))
        .findFirst()
        .map(profile -> new ProfileMessages.Assignment(profile.id, List.copyOf(profile.columns)))
        .orElse(ProfileMessages.Assignment.NONE);
  }

  /** Returns, for each placed shape, all nodes that serve its columns, whatever their profile. */
  List<ProfileMessages.Route> listRoutes() {
    Map<Set<Column>, List<Long>> nodesByColumns = new LinkedHashMap<>();
    holdingsByNode.forEach((nodeId, holdings) ->
        nodesByColumns
            .computeIfAbsent(Set.copyOf(holdings.servedColumns()), _ -> new ArrayList<>())
            .add(nodeId));
    List<ProfileMessages.Route> routes = new ArrayList<>();
    for (Profile profile : profilesById.values()) {
      profile.columnsByShape.forEach((shape, columns) ->
          routes.add(
              new ProfileMessages.Route(
                  shape.key,
                  nodesByColumns.entrySet().stream()
                      .filter(entry -> entry.getKey().containsAll(columns))
                      .flatMap(entry -> entry.getValue().stream())
                      .toList())));
    }
    routes.removeIf(route -> route.nodeIds().isEmpty());
    return routes;
  }

  /** Returns the numbers of shapes, columns and nodes of each profile. */
  List<String> describeProfiles() {
    return profilesById.values().stream()
        .map(profile ->
            "%d shapes, %d columns, %d nodes"
                .formatted(
                    profile.columnsByShape.size(), profile.columns.size(), profile.nodeIds.size()))
        .toList();
  }

  /** Returns false, and changes nothing, while {@code sizes} lacks a column of a profile. */
  boolean updatePlan(Map<Column, Long> sizes, long nowNanos) {
    if (!profilesById.values().stream()
        .allMatch(profile -> sizes.keySet().containsAll(profile.columns))) {
      return false;
    }
    bytesByColumn = sizes;
    long[] budgets =
        holdingsByNode.values().stream()
            .mapToLong(ProfileMessages.Holdings::budgetBytes)
            .filter(bytes -> bytes > 0)
            .sorted()
            .toArray();
    long budgetBytes = budgets.length == 0 ? 0 : budgets[budgets.length / 4];
    profilesById.values().forEach(profile -> shrinkProfile(profile, budgetBytes, nowNanos));
    profilesById
        .values()
        .removeIf(profile ->
            profile.columns.isEmpty()
                || budgetBytes == 0
                || (isMature(profile, nowNanos)
                    && HYSTERESIS_FACTOR * countPaidNodes(profile, nowNanos) < MIN_NODE_COUNT));
    placeShapes((long) (ADMISSION_FRACTION * (double) budgetBytes), budgets.length, nowNanos);
    assignNodes(nowNanos);
    return true;
  }

  private void shrinkProfile(Profile profile, long budgetBytes, long nowNanos) {
    Set<ShapeDemand> shapes = profile.columnsByShape.keySet();
    shapes.removeIf(shape -> shape.getRate(nowNanos) < MIN_SHAPE_RATE);
    while (sumBytes(profile.listUsedColumns()) > budgetBytes) {
      shapes.remove(
          Collections.min(
              shapes, Comparator.comparingDouble(shape -> shape.getSavedNanos(nowNanos))));
    }
    // Dropping a column of terms makes the nodes fetch the others again.
    long byteCount = sumBytes(profile.columns);
    if (byteCount > budgetBytes
        || (isMature(profile, nowNanos) && byteCount > 2 * sumBytes(profile.listUsedColumns()))) {
      profile.columns.retainAll(profile.listUsedColumns());
    }
    profile.nodeIds.removeIf(nodeId -> !canHold(nodeId, profile));
  }

  /** Places the largest shapes first, so that the smaller ones find their columns in place. */
  private void placeShapes(long byteLimit, int nodeCount, long nowNanos) {
    shapesByKey.values().removeIf(shape -> shape.getRate(nowNanos) < MIN_SHAPE_RATE);
    placedColumnCounts
        .keySet()
        .retainAll(
            profilesById.values().stream()
                .flatMap(profile -> profile.columnsByShape.keySet().stream())
                .map(shape -> shape.key)
                .collect(Collectors.toSet()));
    List<ShapeDemand> shapes =
        shapesByKey.values().stream()
            .filter(shape ->
                placedColumnCounts.getOrDefault(shape.key, 0) < shape.columns.size()
                    && bytesByColumn.keySet().containsAll(shape.columns))
            .sorted(Comparator.comparingLong(shape -> -sumBytes(shape.columns)))
            .toList();
    for (ShapeDemand shape : shapes) {
      Set<Column> columns = new TreeSet<>(shape.columns);
      Profile profile;
      do {
        profile =
            chooseProfile(columns, shape.getSavedNanos(nowNanos), byteLimit, nodeCount, nowNanos);
      } while (profile == null
          && isFrequent(shape, nowNanos)
          && (sumBytes(columns) > byteLimit || countNodesPerProfile(nodeCount) < MIN_NODE_COUNT)
          && omitLargestTerms(columns));
      if (profile != null) {
        shape.placedColumns = columns;
        profilesById.values().forEach(other -> other.columnsByShape.remove(shape));
        profilesById.put(profile.id, profile);
        profile.columns.addAll(columns);
        profile.columnsByShape.put(shape, columns);
        placedColumnCounts.put(shape.key, shape.columns.size());
      }
    }
  }

  /**
   * Removes the largest column of terms, and returns whether anything useful is left. Objects
   * without their terms are read from the SPO replicas, which attach them and are fewer than those
   * of the lexicon.
   */
  private boolean omitLargestTerms(Set<Column> columns) {
    Column largest =
        columns.stream()
            .filter(Column::hasTerms)
            .max(Comparator.comparingLong(column -> sumBytes(Set.of(column))))
            .orElse(null);
    if (largest == null || sumBytes(Set.of(largest)) == 0) {
      return false;
    }
    columns.remove(largest);
    if (largest.kind() == Column.Kind.OBJECT_TERMS
        && !columns.contains(new Column(largest.predicate(), Column.Kind.BY_OBJECT))) {
      columns.removeIf(column -> column.predicate() == largest.predicate());
    }
    return !columns.isEmpty();
  }

  /** Returns the nodes that each profile could have if there were one more. */
  private int countNodesPerProfile(int nodeCount) {
    return nodeCount / (profilesById.size() + 1);
  }

  /**
   * Returns the profile, possibly a new one, for which {@code savedNanos} pays and that has room.
   */
  private @Nullable Profile chooseProfile(
      Set<Column> columns, double savedNanos, long byteLimit, int nodeCount, long nowNanos) {
    Profile best = null;
    long bestAddedBytes = Long.MAX_VALUE;
    for (Profile profile : profilesById.values()) {
      long addedBytes = sumBytes(Sets.difference(columns, profile.columns));
      if (addedBytes < bestAddedBytes
          && (addedBytes == 0 || sumBytes(profile.columns) + addedBytes <= byteLimit)
          && savedNanos
              > Math.max(MIN_NODE_COUNT, profile.nodeIds.size())
                  * CopyCosts.computeNanosPerSecond(addedBytes, 0)) {
        best = profile;
        bestAddedBytes = addedBytes;
      }
    }
    long byteCount = sumBytes(columns);
    int nodesPerProfile = countNodesPerProfile(nodeCount);
    // Small profiles fill sooner, and large ones need fewer nodes.
    boolean prefersNewProfile =
        best == null
            || (2 * bestAddedBytes > byteCount
                && nodesPerProfile >= HYSTERESIS_FACTOR * MIN_NODE_COUNT);
    boolean allowsNewProfile =
        byteCount <= byteLimit
            && nodesPerProfile >= MIN_NODE_COUNT
            && savedNanos
                > MIN_NODE_COUNT * CopyCosts.computeNanosPerSecond(byteCount, IDLE_RECORD_RATE);
    return prefersNewProfile && allowsNewProfile ? new Profile(random.nextLong(), nowNanos) : best;
  }

  private void assignNodes(long nowNanos) {
    List<Long> freeNodeIds = new ArrayList<>(holdingsByNode.keySet());
    for (Profile profile : profilesById.values()) {
      while (isMature(profile, nowNanos)
          && profile.nodeIds.size()
              > Math.max(MIN_NODE_COUNT, HYSTERESIS_FACTOR * countUsefulNodes(profile, nowNanos))) {
        profile.nodeIds.removeLast();
      }
      freeNodeIds.removeAll(profile.nodeIds);
    }
    List<Profile> candidates = new ArrayList<>(profilesById.values());
    while (!candidates.isEmpty()) {
      Profile profile =
          Collections.max(
              candidates,
              Comparator.comparing((Profile other) -> other.nodeIds.size() < MIN_NODE_COUNT)
                  .thenComparingDouble(other -> computeNodeWork(other, 0, nowNanos)));
      if (profile.nodeIds.size() >= Math.max(MIN_NODE_COUNT, countUsefulNodes(profile, nowNanos))
          || !addNode(profile, freeNodeIds, nowNanos)) {
        candidates.remove(profile);
      }
    }
  }

  /** Adds a free node, or else the newest one of the profile that needs it least. */
  private boolean addNode(Profile profile, List<Long> freeNodeIds, long nowNanos) {
    int freeIndex = Iterables.indexOf(freeNodeIds, nodeId -> canHold(nodeId, profile));
    if (freeIndex >= 0) {
      return profile.nodeIds.add(freeNodeIds.remove(freeIndex));
    }
    Optional<Profile> donor =
        profilesById.values().stream()
            .filter(other ->
                other.nodeIds.size() > MIN_NODE_COUNT && canHold(other.nodeIds.getLast(), profile))
            .min(Comparator.comparingDouble(other -> computeNodeWork(other, 1, nowNanos)))
            .filter(other ->
                profile.nodeIds.size() < MIN_NODE_COUNT
                    || (isFilled(profile)
                        && MOVE_RATIO * computeNodeWork(other, 1, nowNanos)
                            < computeNodeWork(profile, 0, nowNanos)));
    return donor.isPresent() && profile.nodeIds.add(donor.get().nodeIds.removeLast());
  }

  /**
   * Returns whether most nodes of {@code profile} serve it, so that its work per node is as
   * planned.
   */
  private boolean isFilled(Profile profile) {
    long fillingCount =
        profile.nodeIds.stream()
            .filter(nodeId -> !getHoldings(nodeId).servedColumns().containsAll(profile.columns))
            .count();
    return 4 * fillingCount < profile.nodeIds.size();
  }

  private static double computeNodeWork(Profile profile, int removedNodeCount, long nowNanos) {
    return profile.getWorkNanos(nowNanos) / Math.max(1, profile.nodeIds.size() - removedNodeCount);
  }

  private double countUsefulNodes(Profile profile, long nowNanos) {
    return Math.min(
        profile.getWorkNanos(nowNanos) / NODE_WORK_NANOS, countPaidNodes(profile, nowNanos));
  }

  private double countPaidNodes(Profile profile, long nowNanos) {
    long recordRate =
        profile.nodeIds.stream()
            .mapToLong(nodeId -> getHoldings(nodeId).recordsPerSecond())
            .min()
            .orElse(0);
    return profile.getSavedNanos(nowNanos)
        / CopyCosts.computeNanosPerSecond(
            sumBytes(profile.columns), (double) (IDLE_RECORD_RATE + recordRate));
  }

  private boolean canHold(long nodeId, Profile profile) {
    return getHoldings(nodeId).budgetBytes() >= Math.max(1, sumBytes(profile.columns));
  }

  private ProfileMessages.Holdings getHoldings(long nodeId) {
    return requireNonNull(holdingsByNode.get(nodeId));
  }

  private static boolean isFrequent(ShapeDemand shape, long nowNanos) {
    return shape.getSavedNanos(nowNanos) >= CopyCosts.computeNanosPerSecond(0, IDLE_RECORD_RATE);
  }

  private static boolean isMature(Profile profile, long nowNanos) {
    return nowNanos - profile.createdNanos > MIN_PROFILE_LIFETIME.toNanos();
  }

  private long sumBytes(Set<Column> columns) {
    return columns.stream().mapToLong(column -> requireNonNull(bytesByColumn.get(column))).sum();
  }
}

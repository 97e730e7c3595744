package org.nunatak.readcopy;

import com.google.common.collect.Maps;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.nunatak.gateway.context.Column;

/**
 * Packs the columns of query shapes into profiles, and gives each profile as many nodes as its
 * queries need and pay for. Every change has a margin, so a steady workload changes nothing. It
 * does no I/O and never affects a result. Not thread-safe.
 */
final class ProfilePlanner {
  private static final int MAX_SHAPE_COUNT = 4096;

  private final Map<Long, ProfileMessages.Holdings> holdingsByNode = new TreeMap<>();
  private final Map<Long, ShapeDemand> shapesByKey = new TreeMap<>();
  private final Map<Long, Profile> profilesById = new LinkedHashMap<>();
  private final ShapePacker packer;

  ProfilePlanner(RandomGenerator random) {
    packer = new ShapePacker(profilesById, random);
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
      // While ad hoc queries crowd the table, those with the same columns count as one shape.
      // The text has the same hash in every run of a simulation, unlike an enum.
      long key =
          shapesByKey.size() < MAX_SHAPE_COUNT / 2 || shapesByKey.containsKey(demand.shapeKey())
              ? demand.shapeKey()
              : demand.columns().toString().hashCode();
      if (shapesByKey.size() < MAX_SHAPE_COUNT || shapesByKey.containsKey(key)) {
        shapesByKey
            .computeIfAbsent(key, _ -> new ShapeDemand(key, nowNanos))
            .addQueries(demand, served, nowNanos);
      }
    }
  }

  void setSubjectOrderBytes(long byteCount) {
    packer.setSubjectOrderBytes(byteCount);
  }

  void removeNode(long nodeId) {
    holdingsByNode.remove(nodeId);
    profilesById.values().forEach(profile -> profile.nodeIds.remove(nodeId));
  }

  /** Returns the columns whose sizes {@link #updatePlan} needs. */
  Set<Column> listColumns(long nowNanos) {
    Map<Column, Double> savedNanosByColumn = new HashMap<>();
    for (ShapeDemand shape : shapesByKey.values()) {
      double savedNanos = shape.getSavedNanos(nowNanos);
      shape.columns.forEach(column -> savedNanosByColumn.merge(column, savedNanos, Double::sum));
    }
    // A single query is not worth a measurement.
    Set<Column> columns =
        new TreeSet<>(
            Maps.filterValues(savedNanosByColumn, nanos -> nanos >= CopyCosts.IDLE_NANOS).keySet());
    profilesById.values().forEach(profile -> columns.addAll(profile.columns));
    return columns;
  }

  ProfileMessages.Assignment getAssignment(long nodeId) {
    return profilesById.values().stream()
        .filter(profile -> profile.nodeIds.contains(nodeId))
        .findFirst()
        .map(profile -> new ProfileMessages.Assignment(profile.id, List.copyOf(profile.columns)))
        .orElse(ProfileMessages.Assignment.NONE);
  }

  /**
   * Routes each frequent shape to all nodes that serve its placed columns, whatever their profile.
   */
  ProfileMessages.Routes listRoutes(long nowNanos) {
    Map<Set<Column>, List<Long>> nodesByColumns = new LinkedHashMap<>();
    holdingsByNode.forEach((nodeId, holdings) ->
        nodesByColumns
            .computeIfAbsent(Set.copyOf(holdings.servedColumns()), _ -> new ArrayList<>())
            .add(nodeId));
    nodesByColumns.remove(Set.of());
    List<Set<Column>> columnsByGroup = List.copyOf(nodesByColumns.keySet());
    List<ProfileMessages.Route> routes = new ArrayList<>();
    for (Profile profile : profilesById.values()) {
      for (ShapeDemand shape : profile.shapes) {
        // Ad hoc queries would change the table every second.
        if (shape.isFrequent(nowNanos)) {
          routes.add(
              new ProfileMessages.Route(
                  shape.key,
                  IntStream.range(0, columnsByGroup.size())
                      .filter(index -> columnsByGroup.get(index).containsAll(shape.placedColumns))
                      .boxed()
                      .toList()));
        }
      }
    }
    routes.removeIf(route -> route.groupIndexes().isEmpty());
    return new ProfileMessages.Routes(
        nodesByColumns.entrySet().stream()
            .map(entry ->
                new ProfileMessages.HolderGroup(
                    packer.addEmptyTermColumns(entry.getKey()), entry.getValue()))
            .toList(),
        routes);
  }

  /** Returns the number of columns, the estimated size and the number of nodes of each profile. */
  List<String> describeProfiles() {
    return profilesById.values().stream()
        .map(profile ->
            "%d columns, %s MB, %d nodes"
                .formatted(
                    profile.columns.size(),
                    BigDecimal.valueOf(profile.byteCount, 6)
                        .round(new MathContext(2))
                        .toPlainString(),
                    profile.nodeIds.size()))
        .toList();
  }

  /** Returns false, and changes nothing, while {@code sizes} lacks a column of a profile. */
  boolean updatePlan(Map<Column, Long> sizes, long nowNanos) {
    if (!profilesById.values().stream()
        .allMatch(profile -> sizes.keySet().containsAll(profile.columns))) {
      return false;
    }
    List<ProfileMessages.Holdings> candidates =
        holdingsByNode.values().stream().filter(holdings -> holdings.budgetBytes() > 0).toList();
    shapesByKey.values().removeIf(shape -> shape.hasExpired(nowNanos));
    HolderAssigner assigner = new HolderAssigner(profilesById.values(), holdingsByNode, nowNanos);
    profilesById
        .values()
        .removeIf(profile -> candidates.isEmpty() || assigner.isUnprofitable(profile));
    if (!candidates.isEmpty()) {
      packer.packShapes(
          shapesByKey.values(),
          sizes,
          findLowerQuartile(candidates, ProfileMessages.Holdings::budgetBytes),
          findLowerQuartile(candidates, ProfileMessages.Holdings::stableBudgetBytes),
          candidates.size(),
          nowNanos);
      assigner.assignNodes();
    }
    return true;
  }

  private static long findLowerQuartile(
      List<ProfileMessages.Holdings> holdings, ToLongFunction<ProfileMessages.Holdings> getValue) {
    return holdings.stream().mapToLong(getValue).sorted().toArray()[holdings.size() / 4];
  }
}

package org.nunatak.readcopy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.context.Column;

/** Runs the planner against a model of nodes that fill their copies at a fixed rate. */
final class ProfilePlannerTest {
  private static final long GIGABYTE = 1_000_000_000;
  private static final int SHAPE_COUNT = 12;
  private static final int ZONE_COUNT = 3;
  private static final int STEP_SECONDS = 2;
  private static final long FILL_BYTES_PER_SECOND = 125_000_000;

  private final Map<Long, ProfileMessages.Assignment> assignments = new TreeMap<>();
  private final SetMultimap<Long, Column> servedColumns = TreeMultimap.create();
  private final Map<Long, Long> fetchedBytes = new HashMap<>();
  private final Random random = new Random(1);
  private ProfilePlanner planner = new ProfilePlanner(random);
  private long nowNanos;
  private int changeCount;
  private long copiedBytes;
  private int maxFillingCount;
  private long budgetBytes = 5 * GIGABYTE;
  private long columnBytes = GIGABYTE;
  private int firstShape;
  private long loadMarginBytes;

  @ParameterizedTest
  @ValueSource(ints = {200, 500})
  void holdersGrowWithTheQueryRateAndNotWithTheCluster(int nodeCount) {
    runWorkload(nodeCount, 1_000, 60);
    assertThat(listHolders()).allMatch(nodeIds -> nodeIds.size() >= 2);
    assertThat(planner.listRoutes(nowNanos).shapeRoutes()).hasSize(SHAPE_COUNT);
    assertThat(countHolders()).isLessThanOrEqualTo(2 * SHAPE_COUNT);
    runWorkload(nodeCount, 4_000, 60);
    assertThat(countHolders()).isBetween(50L, 75L);
  }

  @Test
  void peakFillsAllNodesInWavesAndKeepsTheRoutes() {
    runWorkload(196, 4_000, 120);
    int minHolderCount = listHolders().stream().mapToInt(List::size).min().orElseThrow();
    for (int second = 0; second < 90; second += STEP_SECONDS) {
      runWorkload(196, 200_000, STEP_SECONDS);
      assertThat(listHolders()).allMatch(nodeIds -> nodeIds.size() >= minHolderCount);
    }
    assertThat(servedColumns.keySet()).hasSize(196);
    assertThat(maxFillingCount).isLessThanOrEqualTo(196 / 3);
    assertThat(copiedBytes).isEqualTo(servedColumns.size() * columnBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {19, 43, 196})
  void everyShapeSurvivesTheLossOfAZone(int nodeCount) {
    runWorkload(nodeCount, 1_000, 60);
    assertThat(listHolders())
        .allMatch(nodeIds ->
            nodeIds.stream().map(nodeId -> getZone(nodeId, nodeCount)).distinct().count() > 1);
  }

  @Test
  void rareQueriesGetNoCopies() {
    runWorkload(48, 12, 120);
    assertThat(countHolders()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 200_000})
  void steadyWorkloadChangesNothingAfterTwoMinutes(int queryRate) {
    runWorkload(48, queryRate, 120);
    changeCount = 0;
    runWorkload(48, queryRate, 900);
    assertThat(changeCount).isZero();
  }

  @Test
  void newPlannerKeepsTheProfiles() {
    runWorkload(48, 4_000, 120);
    changeCount = 0;
    planner = new ProfilePlanner(random);
    runWorkload(48, 4_000, 600);
    assertThat(changeCount).isZero();
    assertThat(listHolders()).noneMatch(List::isEmpty);
    assertThat(planner.listRoutes(nowNanos).shapeRoutes()).hasSize(SHAPE_COUNT);
  }

  @Test
  void nightlyLoadChangesNoProfileOfTwelveBillionTriples() {
    budgetBytes = 16 * GIGABYTE;
    columnBytes = 7 * GIGABYTE / 2;
    runWorkload(43, 4_000, 130);
    assertThat(listHolders()).noneMatch(List::isEmpty);
    runWorkload(43, 4_000, 300);
    changeCount = 0;
    columnBytes += columnBytes / 10;
    runWorkload(43, 4_000, 120);
    assertThat(changeCount).isZero();
  }

  @Test
  void loadThatTakesItsMarginOfTheDiskChangesNoProfile() {
    columnBytes = GIGABYTE / 5;
    budgetBytes = 2 * GIGABYTE;
    loadMarginBytes = 6 * GIGABYTE / 5;
    runWorkload(42, 4_000, 300);
    assertThat(listHolders()).noneMatch(List::isEmpty);
    changeCount = 0;

    for (int minute = 0; minute < 20; minute++) {
      budgetBytes -= loadMarginBytes / 20;
      runWorkload(42, 4_000, 60);
    }

    assertThat(changeCount).isZero();
  }

  @Test
  void profilesAreRepackedWhenTheirColumnsOutgrowTheBudget() {
    runWorkload(48, 4_000, 60);
    columnBytes = 3 * GIGABYTE / 2;
    runWorkload(48, 4_000, 60);
    assertThat(assignments.values())
        .allMatch(assignment -> assignment.columns().size() * columnBytes <= budgetBytes);
    assertThat(listHolders()).noneMatch(List::isEmpty);
    assertThat(planner.listRoutes(nowNanos).shapeRoutes()).hasSize(SHAPE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {19, 43, 196})
  void newWorkloadReplacesTheOldOneWithinTwoMinutes(int nodeCount) {
    runWorkload(nodeCount, 4_000, 120);
    firstShape = 100;
    runWorkload(nodeCount, 4_000, 120);
    assertThat(listHolders()).allMatch(nodeIds -> nodeIds.size() >= 2);
  }

  @Test
  void pauseOfTenMinutesChangesNothing() {
    runWorkload(196, 4_000, 180);
    changeCount = 0;

    runWorkload(196, 0, 600);
    runWorkload(196, 4_000, 60);

    assertThat(changeCount).isZero();
  }

  @Test
  void fewNodesFillAtOnceWithoutAPeak() {
    runWorkload(196, 4_000, 120);

    assertThat(maxFillingCount).isLessThanOrEqualTo(196 / 6);
    assertThat(servedColumns.keySet()).hasSizeGreaterThanOrEqualTo(50);
  }

  @Test
  void copiesEndAfterTheirQueries() {
    runWorkload(48, 4_000, 60);
    runWorkload(48, 0, 1800);
    assertThat(countHolders()).isZero();
  }

  @Test
  void shapesThatNeverRepeatPayForTheirColumnsTogether() {
    for (int second = 0; second < 120; second += STEP_SECONDS) {
      runStep(
          196,
          Stream.generate(() -> createDemand(random.nextLong(), drawColumns(), 1))
              .limit(1000 * STEP_SECONDS)
              .toList());
    }
    RouteTable routes = new RouteTable(planner.listRoutes(nowNanos));
    assertThat(
            Stream.generate(this::drawColumns)
                .limit(1000)
                .filter(columns ->
                    routes.findHolders(random.nextLong(), () -> columns).stream()
                        .anyMatch(nodeId -> servedColumns.get(nodeId).containsAll(columns)))
                .count())
        .isGreaterThan(900);
  }

  /** Returns up to three of the four columns of one of four topics. */
  private List<Column> drawColumns() {
    long first = 4L * random.nextInt(4);
    return createColumns(random.longs(3, first, first + 4).distinct());
  }

  /** Neighbouring shapes share two of their three columns. */
  private void runWorkload(int nodeCount, int queryRate, int seconds) {
    for (int second = 0; second < seconds; second += STEP_SECONDS) {
      runStep(
          nodeCount,
          LongStream.range(firstShape, firstShape + SHAPE_COUNT)
              .mapToObj(key ->
                  createDemand(
                      key,
                      createColumns(LongStream.range(key, key + 3)),
                      Math.round(
                          random.nextDouble(0.95, 1.05) * STEP_SECONDS * queryRate / SHAPE_COUNT)))
              .filter(demand -> demand.queryCount() > 0)
              .toList());
    }
  }

  /** The demand comes from a node without copies, so that its calls show what forwarding saves. */
  private void runStep(int nodeCount, List<ProfileMessages.Demand> demands) {
    nowNanos += Duration.ofSeconds(STEP_SECONDS).toNanos();
    sendReport(-1, "", 0, demands);
    for (long nodeId = 0; nodeId < nodeCount; nodeId++) {
      fillCopies(nodeId);
      sendReport(nodeId, getZone(nodeId, nodeCount), budgetBytes, List.of());
    }
    maxFillingCount = Math.max(maxFillingCount, fetchedBytes.size());
    assertThat(
            planner.updatePlan(
                Maps.toMap(planner.listColumns(nowNanos), _ -> columnBytes), nowNanos))
        .isTrue();
    for (long nodeId = 0; nodeId < nodeCount; nodeId++) {
      ProfileMessages.Assignment assignment = planner.getAssignment(nodeId);
      changeCount += assignment.equals(assignments.put(nodeId, assignment)) ? 0 : 1;
    }
  }

  private void fillCopies(long nodeId) {
    List<Column> columns = getAssignment(nodeId).columns();
    Set<Column> served = servedColumns.get(nodeId);
    served.retainAll(columns);
    if (fetchedBytes.merge(nodeId, STEP_SECONDS * FILL_BYTES_PER_SECOND, Long::sum)
        >= (columns.size() - served.size()) * columnBytes) {
      copiedBytes += (columns.size() - served.size()) * columnBytes;
      served.addAll(columns);
      fetchedBytes.remove(nodeId);
    }
  }

  private void sendReport(
      long nodeId, String zone, long budget, List<ProfileMessages.Demand> demands) {
    planner.addReport(
        new ProfileMessages.Report(
            nodeId,
            new ProfileMessages.Holdings(
                zone,
                budget,
                Math.max(0, budget - loadMarginBytes),
                getAssignment(nodeId),
                List.copyOf(servedColumns.get(nodeId)),
                0),
            demands,
            false,
            0),
        nowNanos);
  }

  private ProfileMessages.Assignment getAssignment(long nodeId) {
    return assignments.getOrDefault(nodeId, ProfileMessages.Assignment.NONE);
  }

  /** Neighbouring IDs share a zone. */
  private static String getZone(long nodeId, int nodeCount) {
    return "zone" + nodeId * ZONE_COUNT / nodeCount;
  }

  private static ProfileMessages.Demand createDemand(
      long key, List<Column> columns, long queryCount) {
    return new ProfileMessages.Demand(
        key, columns, queryCount, 8 * queryCount, 500_000 * queryCount);
  }

  private static List<Column> createColumns(LongStream predicates) {
    return predicates.mapToObj(predicate -> new Column(predicate, Column.Kind.BY_SUBJECT)).toList();
  }

  /** Returns the holders of each shape of the workload. */
  private List<List<Long>> listHolders() {
    RouteTable routes = new RouteTable(planner.listRoutes(nowNanos));
    return LongStream.range(firstShape, firstShape + SHAPE_COUNT)
        .mapToObj(key -> routes.findHolders(key, List::of))
        .toList();
  }

  private long countHolders() {
    return assignments.values().stream()
        .filter(assignment -> !assignment.columns().isEmpty())
        .count();
  }
}

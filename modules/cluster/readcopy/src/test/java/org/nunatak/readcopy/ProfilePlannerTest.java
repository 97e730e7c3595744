package org.nunatak.readcopy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.context.Column;

final class ProfilePlannerTest {
  private static final long GIGABYTE = 1_000_000_000;
  private static final long BUDGET_BYTES = 5 * GIGABYTE;
  private static final int SHAPE_COUNT = 12;

  private final Map<Long, ProfileMessages.Assignment> assignments = new TreeMap<>();
  private final Random random = new Random(1);
  private ProfilePlanner planner = new ProfilePlanner(random);
  private long nowNanos;
  private int changeCount;
  private long columnBytes = GIGABYTE;

  @ParameterizedTest
  @ValueSource(ints = {200, 500})
  void holdersGrowWithTheQueryRateAndNotWithTheCluster(int nodeCount) {
    runWorkload(nodeCount, 4_000, 60);
    assertThat(planner.listRoutes())
        .hasSize(SHAPE_COUNT)
        .allMatch(route -> route.nodeIds().size() >= 2);
    assertThat(countHolders()).isLessThanOrEqualTo(2 * SHAPE_COUNT);

    runWorkload(nodeCount, 40_000, 60);
    assertThat(countHolders()).isBetween(50L, 75L);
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
    runWorkload(48, 4_000, 60);
    changeCount = 0;
    planner = new ProfilePlanner(random);
    runWorkload(48, 4_000, 600);
    assertThat(changeCount).isZero();
    assertThat(planner.listRoutes()).hasSize(SHAPE_COUNT);
  }

  @Test
  void profilesAreRepackedWhenTheirColumnsOutgrowTheBudget() {
    runWorkload(48, 4_000, 60);
    columnBytes = 3 * GIGABYTE / 2;
    runWorkload(48, 4_000, 60);
    assertThat(assignments.values())
        .allMatch(assignment -> assignment.columns().size() * columnBytes <= BUDGET_BYTES);
    assertThat(planner.listRoutes()).hasSize(SHAPE_COUNT);
  }

  @Test
  void copiesEndAfterTheirQueries() {
    runWorkload(48, 4_000, 60);
    runWorkload(48, 0, 1800);
    assertThat(countHolders()).isZero();
  }

  /**
   * Each node serves its assignment from the next report on. Neighbouring shapes share two of their
   * three columns.
   */
  private void runWorkload(int nodeCount, int queryRate, int seconds) {
    for (int second = 0; second < seconds; second += 2) {
      nowNanos += Duration.ofSeconds(2).toNanos();
      for (long nodeId = 0; nodeId < nodeCount; nodeId++) {
        ProfileMessages.Assignment assignment =
            assignments.getOrDefault(nodeId, ProfileMessages.Assignment.NONE);
        long queryCount = Math.round(2.0 * queryRate / SHAPE_COUNT * random.nextDouble(0.95, 1.05));
        List<Column> columns =
            LongStream.range(nodeId, nodeId + 3)
                .mapToObj(predicate -> new Column(predicate, Column.Kind.BY_SUBJECT))
                .toList();
        List<ProfileMessages.Demand> demands =
            nodeId < SHAPE_COUNT && queryCount > 0
                ? List.of(
                    new ProfileMessages.Demand(
                        nodeId, columns, queryCount, 8 * queryCount, 500_000 * queryCount))
                : List.of();
        planner.addReport(
            new ProfileMessages.Report(
                nodeId,
                new ProfileMessages.Holdings(BUDGET_BYTES, assignment, assignment.columns(), 0),
                demands,
                false,
                0),
            nowNanos);
      }
      assertThat(
              planner.updatePlan(
                  Maps.toMap(planner.listColumns(nowNanos), _ -> columnBytes), nowNanos))
          .isTrue();
      for (long nodeId = 0; nodeId < nodeCount; nodeId++) {
        ProfileMessages.Assignment assignment = planner.getAssignment(nodeId);
        changeCount += assignment.equals(assignments.put(nodeId, assignment)) ? 0 : 1;
      }
    }
  }

  private long countHolders() {
    return assignments.values().stream()
        .filter(assignment -> !assignment.columns().isEmpty())
        .count();
  }
}

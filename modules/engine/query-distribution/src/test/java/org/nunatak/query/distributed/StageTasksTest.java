package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.distributed.StageTasks.Task;

class StageTasksTest {
  private static final long MILLISECOND = 1_000_000;
  private static final TaskResult RESULT = ModelSession.createResult(new long[0], List.of());

  private final List<Task> originals = new ArrayList<>();

  @Test
  void lateTaskIsDividedAmongTheFastestNodesOnce() {
    StageTasks tasks = startStage(8, 7, true);
    assertThat(tasks.createBackups(140 * MILLISECOND)).isEmpty();

    List<Task> backups = tasks.createBackups(150 * MILLISECOND);
    assertThat(backups).extracting(Task::node).containsExactly(0, 1, 2, 3);
    assertThat(ScanSlice.mergeSlices(Lists.transform(backups, Task::keys)))
        .isEqualTo(originals.getLast().keys());
    assertThat(tasks.createBackups(900 * MILLISECOND)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4})
  void rowsComeFromTheOriginalOrFromAllBackups(int earlyBackupCount) {
    StageTasks tasks = startStage(8, 7, true);
    List<Task> backups = tasks.createBackups(150 * MILLISECOND);
    List<Task> order = new ArrayList<>(backups);
    order.add(earlyBackupCount, originals.getLast());
    order.forEach(task -> tasks.recordResult(task, RESULT, 200 * MILLISECOND));

    assertThat(tasks.isFinished()).isTrue();
    assertThat(tasks.getOutputs().stream().skip(7).map(StageTasks.Output::task))
        .containsExactlyElementsOf(earlyBackupCount == 4 ? backups : List.of(originals.getLast()));
  }

  @ParameterizedTest
  @CsvSource({"8, 5, true", "3, 2, true", "8, 7, false"})
  void noBackupWhileManyTasksRunOrOnlyOwnersHaveTheData(
      int partitionCount, int finishedCount, boolean allowsBackups) {
    assertThat(
            startStage(partitionCount, finishedCount, allowsBackups)
                .createBackups(9000 * MILLISECOND))
        .isEmpty();
  }

  @Test
  void partitionSurvivesOneFailure() {
    StageTasks tasks = startStage(8, 1, true);
    assertThat(tasks.recordFailure(originals.getLast())).isTrue();
    List<Task> backups = tasks.createBackups(100 * MILLISECOND);
    assertThat(backups).extracting(Task::keys).containsExactly(originals.getLast().keys());
    assertThat(tasks.recordFailure(backups.getFirst())).isFalse();
  }

  @Test
  void lateTaskOfAnOwnerIsDividedAmongTheReplicasOfItsKeys() {
    StageTasks tasks =
        startStage(8, 7, Collections.nCopies(8, BitSet.valueOf(new long[] {0b1110_0000})));

    assertThat(tasks.createBackups(240 * MILLISECOND)).isEmpty();
    assertThat(tasks.createBackups(260 * MILLISECOND)).extracting(Task::node).containsExactly(5, 6);
  }

  @Test
  void failedTaskOfAnOwnerWaitsForARunningReplicaAndOtherwiseTakesAnyNode() {
    StageTasks tasks =
        startStage(8, 6, Collections.nCopies(8, BitSet.valueOf(new long[] {0b1100_0000})));

    assertThat(tasks.recordFailure(originals.get(7))).isTrue();
    assertThat(tasks.createBackups(100 * MILLISECOND)).isEmpty();
    assertThat(tasks.recordFailure(originals.get(6))).isTrue();
    assertThat(tasks.createBackups(100 * MILLISECOND)).extracting(Task::node).containsExactly(0, 1);
  }

  @Test
  void stageFailsWithHalfOfItsTasks() {
    StageTasks tasks = startStage(4, 0, true);
    assertThat(tasks.recordFailure(originals.get(0))).isTrue();
    assertThat(tasks.recordFailure(originals.get(1))).isFalse();
  }

  /** Each partition has four slices; the first {@code finishedCount} finish after 100 ms. */
  private StageTasks startStage(int partitionCount, int finishedCount, boolean allowsBackups) {
    return startStage(
        partitionCount,
        finishedCount,
        Collections.nCopies(
            partitionCount,
            KeyDividerTest.createNodes(allowsBackups ? (1L << partitionCount) - 1 : 0)));
  }

  private StageTasks startStage(int partitionCount, int finishedCount, List<BitSet> replicas) {
    StageTasks tasks = new StageTasks(0);
    List<ScanSlice> slices = IntStream.range(0, 4).mapToObj(ModelSession::createSlice).toList();
    IntStream.range(0, partitionCount)
        .forEach(i -> originals.add(tasks.addPartition(i, slices, replicas.get(i))));
    originals
        .subList(0, finishedCount)
        .forEach(task -> tasks.recordResult(task, RESULT, 100 * MILLISECOND));
    return tasks;
  }
}

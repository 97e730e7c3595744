package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.distributed.StageTasks.Task;

class StageTasksTest {
  private static final long MILLISECOND = 1_000_000;
  private static final TaskResult RESULT = ModelSession.createResult(new long[0], List.of());

  @Test
  void eachOwnerRunsTwoPiecesAndTheLastOnesWaitForAnIdleOwner() {
    StageTasks tasks = createStage(8, 0b111, 0b111);
    List<Task> first = tasks.createTasks(0);
    assertThat(first).extracting(Task::node).containsExactly(0, 1, 2, 0, 1, 2);

    finishTask(tasks, first.get(0), 10);
    assertThat(tasks.createTasks(10 * MILLISECOND)).isEmpty();
    finishTask(tasks, first.get(3), 11);
    assertThat(tasks.createTasks(11 * MILLISECOND)).extracting(Task::node).containsExactly(0);
  }

  @Test
  void anIdleReplicaTakesOverAWaitingPieceOfALongStage() {
    StageTasks tasks = createStage(4, 0b001, 0b011);
    assertThat(tasks.createTasks(0)).extracting(Task::node).containsExactly(0, 0);

    assertThat(tasks.createTasks(10 * MILLISECOND)).isEmpty();
    assertThat(tasks.createTasks(30 * MILLISECOND))
        .extracting(Task::node, Task::pieceIndex)
        .containsExactly(tuple(1, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLatePieceIsRepeatedOnceAndOnlyItsFirstResultCounts(boolean isOvertaken) {
    StageTasks tasks = createStage(3, 0b111, 0b111);
    Task late = finishFirstTasks(tasks, 2).getLast();
    assertThat(tasks.createTasks(140 * MILLISECOND)).isEmpty();
    Task repeat = Iterables.getOnlyElement(tasks.createTasks(150 * MILLISECOND));
    assertThat(tasks.createTasks(900 * MILLISECOND)).isEmpty();
    Task winner = isOvertaken ? repeat : late;
    Task loser = isOvertaken ? late : repeat;

    assertThat(finishTask(tasks, winner, 900)).containsExactly(loser);
    assertThat(finishTask(tasks, loser, 901)).isEmpty();
    assertThat(finishTask(tasks, winner, 902)).isEmpty();

    assertThat(tasks.isFinished()).isTrue();
    assertThat(tasks.streamOutputs().skip(2).map(StageTasks.Output::task)).containsExactly(winner);
    assertThat(tasks.streamReplacedNodes().count()).isEqualTo(isOvertaken ? 1 : 0);
  }

  /** Its node has dropped the rows, or has returned only a part of them. */
  @Test
  void aCancelledTaskDoesNotSupplyAPieceWhoseRowsAreLost() {
    StageTasks tasks = createStage(3, 0b111, 0b111);
    Task late = finishFirstTasks(tasks, 2).getLast();
    Task repeat = tasks.createTasks(150 * MILLISECOND).getFirst();
    finishTask(tasks, repeat, 200);
    tasks.discardOutputs(KeyDividerTest.createNodes(1L << repeat.node()));

    finishTask(tasks, late, 210);

    assertThat(tasks.streamOutputs().map(StageTasks.Output::task)).doesNotContain(late, repeat);
    assertThat(tasks.createTasks(210 * MILLISECOND)).extracting(Task::pieceIndex).contains(2);
  }

  @ParameterizedTest
  @CsvSource({"3, 255", "7, 0"})
  void noRepetitionWhileMostPiecesRunOrWithoutReplicas(int finishedCount, long replicas) {
    StageTasks tasks = createStage(8, 255, replicas);
    finishFirstTasks(tasks, finishedCount);

    assertThat(tasks.createTasks(2700 * MILLISECOND)).isEmpty();
  }

  @Test
  void atMostASixthOfThePiecesIsRepeated() {
    StageTasks tasks = createStage(12, 0xFFF, 0xFFF);
    finishFirstTasks(tasks, 7);

    assertThat(tasks.createTasks(2700 * MILLISECOND))
        .extracting(Task::pieceIndex)
        .containsExactly(7, 8);
  }

  @Test
  void oneNodeFinishesThePiecesOfAllStalledOnes() {
    StageTasks tasks = createStage(6, 0b111, 0b111);
    tasks.createTasks(0).stream()
        .filter(task -> task.node() == 0)
        .forEach(task -> finishTask(tasks, task, 100));
    for (long millis = 2900; millis < 3300; millis += 100) {
      Task repeat = Iterables.getOnlyElement(tasks.createTasks(millis * MILLISECOND));
      assertThat(repeat.node()).isZero();
      finishTask(tasks, repeat, millis + 100);
    }
    assertThat(tasks.isFinished()).isTrue();
  }

  @Test
  void aPieceSurvivesOneFailure() {
    StageTasks tasks = createStage(8, 255, 255);
    Task failed = finishFirstTasks(tasks, 1).getLast();
    assertThat(tasks.recordFailure(failed)).isTrue();

    Task repeat = Iterables.getOnlyElement(tasks.createTasks(100 * MILLISECOND));
    assertThat(repeat.pieceIndex()).isEqualTo(failed.pieceIndex());
    assertThat(tasks.recordFailure(repeat)).isFalse();
  }

  @Test
  void aFailedPieceGoesToAReplicaAndOtherwiseToAnyNodeOfTheStage() {
    List<Piece> pieces = new ArrayList<>(createPieces(6, 0b0011_1111, 0b0011_1111));
    pieces.addAll(createPieces(2, 0b1100_0000, 0b1100_0000));
    StageTasks tasks = new StageTasks(pieces, false, 0);
    List<Task> first = finishFirstTasks(tasks, 6);

    assertThat(tasks.recordFailure(first.get(7))).isTrue();
    assertThat(tasks.createTasks(100 * MILLISECOND)).extracting(Task::node).containsExactly(6);
    assertThat(tasks.recordFailure(first.get(6))).isTrue();
    assertThat(tasks.createTasks(100 * MILLISECOND)).extracting(Task::node).containsExactly(0);
  }

  @Test
  void aStageFailsWithHalfOfItsNodes() {
    StageTasks tasks = createStage(4, 0b1111, 0b1111);
    List<Task> first = tasks.createTasks(0);

    assertThat(tasks.recordFailure(first.get(0))).isTrue();
    assertThat(tasks.recordFailure(first.get(1))).isFalse();
  }

  /** Returns the first tasks, of which {@code finishedCount} finish after 100 ms. */
  private static List<Task> finishFirstTasks(StageTasks tasks, int finishedCount) {
    List<Task> first = tasks.createTasks(0);
    first.subList(0, finishedCount).forEach(task -> finishTask(tasks, task, 100));
    return first;
  }

  private static List<Task> finishTask(StageTasks tasks, Task task, long millis) {
    tasks.recordReply(task);
    return tasks.recordResult(task, RESULT, millis * MILLISECOND);
  }

  private static StageTasks createStage(int pieceCount, long owners, long replicas) {
    return new StageTasks(createPieces(pieceCount, owners, replicas), false, 0);
  }

  private static List<Piece> createPieces(int count, long owners, long replicas) {
    Partition partition =
        new Partition(
            ScanSlice.NO_SCANS,
            KeyDividerTest.createNodes(owners),
            KeyDividerTest.createNodes(replicas));
    return Collections.nCopies(count, new Piece(partition, RowSelection.SINGLE_DESTINATION, 1));
  }
}

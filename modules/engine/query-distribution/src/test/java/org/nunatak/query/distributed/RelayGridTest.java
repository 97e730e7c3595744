package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.stage.StageKey;
import org.nunatak.rpc.Peer;

/** Every node sends the same number of rows, of one word each, to every node. */
class RelayGridTest {
  @ParameterizedTest
  @CsvSource({
    "183, 100, false, true",
    "183, 500, false, true",
    "183, 100000, false, false",
    "183, 100, true, true",
    "9, 100, false, false",
    "6, 100, true, false"
  })
  void smallOutputsOfManyNodesAreRelayedAndArriveOnce(
      int nodeCount, long rowCount, boolean isBroadcast, boolean isRelayExpected) {
    Exchange exchange = isBroadcast ? new Exchange.Broadcast() : new Exchange.ByHash(0);
    StageRun producer = createRun(nodeCount, exchange, List.of());
    long[] counts = new long[isBroadcast ? 1 : nodeCount];
    Arrays.fill(counts, rowCount);
    startTasks(producer).forEach(task -> finishTask(producer, task, counts));
    StageRun consumer = createRun(nodeCount, new Exchange.Gather(), List.of(producer));
    StageRun relay = consumer.chooseSupplier(producer, 2);
    assertThat(relay != null).isEqualTo(isRelayExpected);
    int sourceCount = relay == null ? 0 : runRelay(relay);
    for (StageTasks.Task task : startTasks(consumer)) {
      TaskInput input = createInput(consumer, task);
      assertThat(input.rowCount()).isEqualTo(nodeCount * rowCount);
      sourceCount += input.sources().size();
    }
    assertThat(sourceCount).isLessThanOrEqualTo(nodeCount * nodeCount / (isRelayExpected ? 8 : 1));
  }

  /** Returns the number of sources of all tasks. */
  private static int runRelay(StageRun relay) {
    int sourceCount = 0;
    for (StageTasks.Task task : startTasks(relay)) {
      TaskInput input = createInput(relay, task);
      long[] counts = new long[input.destinationLimit()];
      int start = input.destination();
      Arrays.fill(counts, start, counts.length, input.rowCount() / (counts.length - start));
      finishTask(relay, task, counts);
      sourceCount += input.sources().size();
    }
    return sourceCount;
  }

  private static List<StageTasks.Task> startTasks(StageRun run) {
    run.startStage(new BitSet(), 0);
    List<StageTasks.Task> tasks = run.getTasks().createTasks(0);
    assertThat(tasks).hasSize(run.getTasks().getPieceCount());
    return tasks;
  }

  private static TaskInput createInput(StageRun run, StageTasks.Task task) {
    return run.createInputs(task, 1, node -> new Peer(node + 1L, "node", node)).getFirst();
  }

  private static void finishTask(StageRun run, StageTasks.Task task, long[] counts) {
    run.getTasks().recordResult(task, ModelSession.createResult(counts, List.of()), 1);
  }

  private static StageRun createRun(int nodeCount, Exchange output, List<StageRun> inputs) {
    StagePlacement placement =
        new StagePlacement(
            new StageKey(List.of(output)),
            List.of(),
            StagePlacement.Division.BY_KEYS,
            IntStream.range(0, nodeCount)
                .mapToObj(node ->
                    Partition.placeOnNode(node, new BitSet())
                        .replaceKeys(ModelSession.createSlice(node)))
                .toList(),
            null,
            output,
            Routing.fromPartitions(IntStream.range(0, nodeCount).toArray()),
            true,
            1,
            1,
            null,
            Set.of());
    return new StageRun(
        inputs.size(), StageSimulationTest.FRAGMENT, inputs.size(), placement, inputs);
  }
}

package org.nunatak.query.distributed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.expression.Deadline;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.Stage;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.KeyInterval;

/**
 * Runs the stages of a fragment one after another and gathers their rows. It either delivers all
 * rows or fails, so a repetition can neither lose nor repeat any. Used by one thread.
 */
final class FragmentAttempt implements AutoCloseable {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record Reply(int nodeIndex, CompletableFuture<TaskResult> result) {}

  private final Transport transport;
  private final NodeHealth health;
  private final List<Peer> nodes;
  private final TaskPlacer placer;
  private final SessionContext context;
  private final Execution execution;
  private final Set<Peer> participants = new LinkedHashSet<>();
  private final Map<Step, StageReport> reports = new HashMap<>();
  private final Map<Stage, Collection<TaskResult>> resultsByStage = new HashMap<>();
  private long probeNanos = System.nanoTime();
  private volatile @Nullable Peer silentNode;
  private @Nullable Peer refusingNode;

  FragmentAttempt(
      Transport transport,
      NodeHealth health,
      List<Peer> nodes,
      TaskPlacer placer,
      SessionContext context,
      Execution execution) {
    this.transport = transport;
    this.health = health;
    this.nodes = nodes;
    this.placer = placer;
    this.context = context;
    this.execution = execution;
  }

  /** Appends the output of the last stage to {@code target}; returns a report for each exchange. */
  Map<Step, StageReport> runFragment(Fragment fragment, BlockBuffer target) {
    Map<Integer, TaskResult> results = Map.of();
    Routing inputRouting = Routing.fromNodes(0);
    for (int stageIndex = 0; stageIndex < fragment.stages().size(); stageIndex++) {
      long startNanos = System.nanoTime();
      Stage stage = fragment.stages().get(stageIndex);
      Routing outputRouting = placer.createRouting(stage.output().getExchange());
      List<List<ScanKeys>> scanKeys = divideScans(stage);
      List<TaskRequest> tasks = new ArrayList<>();
      for (int node = 0; node < nodes.size(); node++) {
        List<Source> sources = listSources(results, node);
        boolean hasInput =
            !sources.isEmpty()
                || scanKeys.get(node).stream().anyMatch(keys -> !keys.intervals().isEmpty());
        if (hasInput || (stageIndex == 0 && stage.scans().isEmpty() && node == 0)) {
          tasks.add(
              new TaskRequest(
                  context,
                  stageIndex,
                  node,
                  scanKeys.get(node),
                  sources,
                  inputRouting,
                  outputRouting,
                  getDeadline().getRemaining()));
        }
      }
      results = runTasks(tasks);
      inputRouting = outputRouting;
      resultsByStage.put(stage, results.values());
      long wordCount =
          results.values().stream()
              .flatMapToLong(result -> Arrays.stream(result.wordCounts()))
              .sum();
      reports.put(
          stage.output(),
          new StageReport(tasks.size(), wordCount * Long.BYTES, System.nanoTime() - startNanos));
    }
    gatherRows(results, fragment.stages().size() - 1, target);
    recordProfile();
    return reports;
  }

  /** After a failure, returns the nodes that the next attempt should not use. */
  List<Peer> findFailedNodes() {
    Peer silent = silentNode;
    if (silent != null) {
      return List.of(silent);
    }
    // A task also fails if it cannot pull its rows, which is the fault of their source.
    List<Peer> probed = List.copyOf(participants);
    List<Boolean> answers =
        Futures.await(
            Futures.collect(
                probed.stream().map(peer -> health.probeNode(peer, context.sessionId())).toList()));
    List<Peer> failed =
        IntStream.range(0, probed.size())
            .filter(i -> !answers.get(i))
            .mapToObj(probed::get)
            .toList();
    return failed.isEmpty() && refusingNode != null ? List.of(refusingNode) : failed;
  }

  /** Returns, for each node, its keys of each scan. */
  private List<List<ScanKeys>> divideScans(Stage stage) {
    List<List<ScanKeys>> keysByNode =
        Stream.<List<ScanKeys>>generate(ArrayList::new).limit(nodes.size()).toList();
    for (LookupStep scan : stage.scans()) {
      ScanKeys found = scan.findScanKeys(execution.getBindings(), execution.createUnitBatch());
      ScanKeys keys =
          found != null ? found : new ScanKeys(new AccessPath(IndexOrder.SPO, 0), List.of());
      List<List<KeyInterval>> parts = placer.divideScan(keys, scan.getEstimatedRowCount());
      for (int node = 0; node < nodes.size(); node++) {
        keysByNode.get(node).add(new ScanKeys(keys.path(), parts.get(node)));
      }
    }
    return keysByNode;
  }

  private List<Source> listSources(Map<Integer, TaskResult> results, int destination) {
    List<Source> sources = new ArrayList<>();
    results.forEach((node, result) -> {
      if (destination < result.rowCounts().length
          && result.rowCounts()[destination] > 0
          && result.page().length == 0) {
        sources.add(
            new Source(
                nodes.get(node),
                result.rowCounts()[destination],
                result.wordCounts()[destination]));
      }
    });
    return sources;
  }

  private Map<Integer, TaskResult> runTasks(List<TaskRequest> tasks) {
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    for (TaskRequest task : tasks) {
      Peer peer = nodes.get(task.nodeIndex());
      participants.add(peer);
      CompletableFuture<TaskResult> result =
          transport.call(peer, StageMessages.RUN_TASK, task, task.timeout());
      result.whenComplete((_, _) -> replies.add(new Reply(task.nodeIndex(), result)));
    }
    Map<Integer, TaskResult> results = new TreeMap<>();
    while (results.size() < tasks.size()) {
      Reply reply = Waits.takeElement(replies, this::checkActive);
      if (reply.result().isCompletedExceptionally()) {
        refusingNode = nodes.get(reply.nodeIndex());
      }
      results.put(reply.nodeIndex(), Futures.await(reply.result()));
    }
    return results;
  }

  private void gatherRows(Map<Integer, TaskResult> results, int stageIndex, BlockBuffer target) {
    PageFetcher pages =
        new PageFetcher(
            transport,
            new PageRequest(context.sessionId(), stageIndex, 0, 0),
            listSources(results, 0),
            this::checkActive);
    results.values().forEach(result -> target.appendBlocks(result.page(), result.page().length));
    for (long[] page = pages.get(); page.length > 0; page = pages.get()) {
      target.appendBlocks(page, page.length);
    }
  }

  private void recordProfile() {
    Profile profile = execution.getProfile();
    if (profile == null) {
      return;
    }
    resultsByStage.forEach((stage, results) -> {
      List<Step> steps = stage.listSteps();
      for (TaskResult result : results) {
        for (int i = 0; i < steps.size(); i++) {
          profile
              .getCounters(steps.get(i))
              .addTotals(result.stepTotals()[2 * i], result.stepTotals()[2 * i + 1]);
        }
      }
    });
  }

  /** Throws if the query or a node has ended, and renews the leases when they are due. */
  private void checkActive() {
    getDeadline().checkActive();
    Peer silent = silentNode;
    if (silent != null) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "node %s:%d does not answer".formatted(silent.host(), silent.port()));
    }
    if (System.nanoTime() - probeNanos > PROBE_INTERVAL_NANOS) {
      probeNanos = System.nanoTime();
      for (Peer peer : participants) {
        health
            .probeNode(peer, context.sessionId())
            .thenAccept(hasAnswered -> {
              if (!hasAnswered) {
                silentNode = peer;
              }
            });
      }
    }
  }

  private Deadline getDeadline() {
    return execution.getTerms().getDeadline();
  }

  /** Cancels the tasks that are still running and releases the sessions. */
  @Override
  public void close() {
    participants.forEach(
        peer -> transport.send(peer, StageMessages.CLOSE_SESSION, context.sessionId()));
  }
}

package org.nunatak.bench.driver;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerCache;
import org.nunatak.bench.workload.AnswerRows;
import org.nunatak.bench.workload.Query;
import org.nunatak.bench.workload.Shape;

/** Long queries in rotation. An expected answer needs a scan, so they are checked after the run. */
final class AnalyticStream extends RequestStream {
  private static final int EXAMPLE_ROW_COUNT = 3;

  private record Observation(
      Query query,
      int minimumState,
      int maximumState,
      AnswerRows.Digest digest,
      String firstRows) {}

  private record AnswerKey(Query query, int state) {}

  private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AnswerCache expectedAnswers;

  AnalyticStream(DriverContext context, StreamSettings settings) throws IOException {
    super(context, settings, true);
    expectedAnswers = new AnswerCache(context.workload().answerFile());
  }

  @Override
  void runClient(int clientIndex, RandomGenerator random) {
    ReleaseTimeline timeline = context.timeline();
    for (long sendNanos = pacer.awaitSendTime();
        sendNanos != Pacer.FINISHED;
        sendNanos = pacer.awaitSendTime()) {
      int requestIndex = requestCount.getAndIncrement();
      if (requestIndex / settings.shapes().size() >= context.workload().analyticRoundCount()) {
        return;
      }
      Shape shape = settings.shapes().get(requestIndex % settings.shapes().size());
      int minimumState = timeline.getConfirmedState();
      Query query = shape.createQuery(timeline.getGraph(minimumState), context.sampler(), random);
      SelectResult result = measureQuery(clientIndex, query, sendNanos);
      if (result != null) {
        observations.add(
            new Observation(
                query,
                minimumState,
                timeline.getLastPossibleState(),
                result.rows().computeDigest(shape.isOrdered()),
                Iterables.limit(result.rows().getRows(), EXAMPLE_ROW_COUNT).toString()));
      }
    }
  }

  @Override
  long runDeferredChecks(Duration timeLimit) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<Observation> unchecked = new ArrayList<>();
    for (Observation observation : observations) {
      if (!tryCheckAnswer(observation, stopwatch.elapsed().compareTo(timeLimit) < 0)) {
        unchecked.add(observation);
      }
    }
    compareRepeatedAnswers(unchecked);
    return unchecked.size();
  }

  /** Returns false if the check needs a further expected answer, but not {@code mayCompute}. */
  private boolean tryCheckAnswer(Observation observation, boolean mayCompute) throws IOException {
    Query query = observation.query();
    List<AnswerRows.Digest> possibleAnswers = new ArrayList<>();
    boolean hasAllAnswers = true;
    for (int state = observation.minimumState(); state <= observation.maximumState(); state++) {
      LifeScienceGraph graph = context.timeline().getGraph(state);
      if (!mayCompute && !expectedAnswers.containsAnswer(query, graph)) {
        hasAllAnswers = false;
        continue;
      }
      possibleAnswers.add(expectedAnswers.getAnswer(query, graph));
      if (possibleAnswers.contains(observation.digest())) {
        return true;
      }
    }
    if (hasAllAnswers) {
      reportDifference(observation, "expected one of " + possibleAnswers);
    }
    return hasAllAnswers;
  }

  /** Unchecked answers to one query in one state of the loads must at least equal each other. */
  private void compareRepeatedAnswers(List<Observation> unchecked) {
    Map<AnswerKey, Observation> firstAnswers = new HashMap<>();
    for (Observation observation : unchecked) {
      if (observation.minimumState() == observation.maximumState()) {
        Observation first =
            firstAnswers.computeIfAbsent(
                new AnswerKey(observation.query(), observation.minimumState()), _ -> observation);
        if (!first.digest().equals(observation.digest())) {
          reportDifference(
              observation, "differs from an earlier answer, which began with " + first.firstRows());
        }
      }
    }
  }

  private void reportDifference(Observation observation, String expectation) {
    reportWrongAnswer(
        observation.query(),
        "%s; actual %s, beginning with %s"
            .formatted(expectation, observation.digest(), observation.firstRows()));
  }
}

package org.nunatak.bench.driver;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerRows;
import org.nunatak.bench.workload.Query;
import org.nunatak.bench.workload.Shape;

/** Long queries in rotation. An expected answer needs a scan, so they are checked after the run. */
final class AnalyticStream extends RequestStream {
  private record Observation(Query query, int minimumState, int maximumState, AnswerRows rows) {}

  private record AnswerKey(Query query, int state) {}

  private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Map<AnswerKey, AnswerRows> expectedAnswers = new HashMap<>();

  AnalyticStream(DriverContext context, StreamSettings settings) {
    super(context, settings);
  }

  @Override
  void runClient(int clientIndex, RandomGenerator random) {
    ReleaseTimeline timeline = context.timeline();
    for (long sendNanos = pacer.awaitSendTime();
        sendNanos != Pacer.FINISHED;
        sendNanos = pacer.awaitSendTime()) {
      Shape shape =
          settings.shapes().get(requestCount.getAndIncrement() % settings.shapes().size());
      int minimumState = timeline.getConfirmedState();
      Query query = shape.createQuery(timeline.getGraph(minimumState), context.sampler(), random);
      SelectResult result = measureQuery(clientIndex, query, sendNanos);
      if (result != null) {
        observations.add(
            new Observation(query, minimumState, timeline.getLastPossibleState(), result.rows()));
      }
    }
  }

  @Override
  long runDeferredChecks(Duration timeLimit) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    observations.removeIf(
        observation -> tryCheckAnswer(observation, stopwatch.elapsed().compareTo(timeLimit) < 0));
    compareRepeatedAnswers();
    return observations.size();
  }

  /** Returns false if the check needs a further expected answer, but not {@code mayCompute}. */
  private boolean tryCheckAnswer(Observation observation, boolean mayCompute) {
    Query query = observation.query();
    boolean hasAllAnswers = true;
    for (int state = observation.minimumState(); state <= observation.maximumState(); state++) {
      if (!mayCompute && !expectedAnswers.containsKey(new AnswerKey(query, state))) {
        hasAllAnswers = false;
      } else if (getExpectedAnswer(query, state)
          .matches(observation.rows(), query.shape().isOrdered())) {
        return true;
      }
    }
    if (hasAllAnswers) {
      reportWrongAnswer(
          query,
          getExpectedAnswer(query, observation.minimumState())
              .describeDifference(observation.rows()));
    }
    return hasAllAnswers;
  }

  /** Unchecked answers to one query in one state of the loads must at least equal each other. */
  private void compareRepeatedAnswers() {
    Map<AnswerKey, AnswerRows> firstAnswers = new HashMap<>();
    for (Observation observation : observations) {
      Query query = observation.query();
      if (observation.minimumState() == observation.maximumState()) {
        AnswerRows firstAnswer =
            firstAnswers.computeIfAbsent(
                new AnswerKey(query, observation.minimumState()), _ -> observation.rows());
        if (!firstAnswer.matches(observation.rows(), query.shape().isOrdered())) {
          reportWrongAnswer(
              query,
              "differs from an earlier answer: "
                  + firstAnswer.describeDifference(observation.rows()));
        }
      }
    }
  }

  private AnswerRows getExpectedAnswer(Query query, int state) {
    return expectedAnswers.computeIfAbsent(
        new AnswerKey(query, state),
        key -> query.computeAnswer(context.timeline().getGraph(state), protein -> 0));
  }
}

package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Starts requests of all kinds at random times, on random nodes. */
final class Workload {
  private final RunContext context;
  private final Checkers checkers;
  private final TermGenerator vocabulary;
  private final Readers readers;
  private final Writers writers;
  private final Loaders loaders;
  private final TruthfulHolds holds;
  private final LastingNames names;
  private final TruthfulChanges metadataChanges;
  private int runningRequestCount;
  private boolean isStopped;

  Workload(RunContext context, Checkers checkers) {
    this.context = context;
    this.checkers = checkers;
    vocabulary = new TermGenerator(context.getRandom(), checkers.uniqueTermIds());
    readers = new Readers(context, checkers, vocabulary);
    writers = new Writers(context, checkers, vocabulary, readers);
    loaders = new Loaders(context, writers);
    holds = new TruthfulHolds(context, readers, writers, loaders);
    names = new LastingNames(context, readers);
    metadataChanges = new TruthfulChanges(context);
  }

  TermGenerator getTermGenerator() {
    return vocabulary;
  }

  Readers getReaders() {
    return readers;
  }

  Writers getWriters() {
    return writers;
  }

  Loaders getLoaders() {
    return loaders;
  }

  TruthfulHolds getHolds() {
    return holds;
  }

  LastingNames getNames() {
    return names;
  }

  TruthfulChanges getMetadataChanges() {
    return metadataChanges;
  }

  void start() {
    RandomGenerator random = context.getRandom();
    Duration interval = context.scenario().requestInterval();
    repeatRequest(
        "transaction", interval, session -> writers.runTransaction(session, random.nextInt(3)));
    repeatRequest(
        "duplicated transaction", interval.multipliedBy(10), writers::runDuplicatedTransaction);
    repeatRequest("update", interval.multipliedBy(4), writers::runUpdate);
    repeatRequest("query", interval.multipliedBy(2), readers::runQuery);
    repeatRequest("snapshot", interval, readers::requestTimestamp);
    repeatRequest("snapshot burst", interval.multipliedBy(8), readers::requestTimestampBurst);
    repeatRequest(
        "time", interval.multipliedBy(4), new TimeReaders(context, checkers)::resolveRandomTime);
    repeatRequest("change of names", interval.multipliedBy(16), names::changeNames);
    repeatRequest("change of metadata", interval.multipliedBy(6), metadataChanges::runRandomChange);
    repeatRequest("named read", interval.multipliedBy(8), names::readRandomName);
    repeatRequest("term batch", interval.multipliedBy(40), vocabulary::internLargeBatch);
    repeatRequest(
        "load",
        context.scenario().loadInterval(),
        session -> loaders.runLoad(session, random.nextInt(2) * 4, random.nextInt(5) > 0));
    repeatRequest(
        "held load", context.scenario().loadInterval().multipliedBy(3), holds::runHeldLoad);
  }

  void stop() {
    isStopped = true;
  }

  boolean isIdle() {
    return runningRequestCount == 0;
  }

  private void repeatRequest(
      String name, Duration meanInterval, Function<Session, CompletableFuture<?>> request) {
    Choices.repeatRandomly(
        context.simulation(),
        meanInterval,
        () -> !isStopped,
        () -> {
          Session session = context.cluster().pickSession();
          if (session != null) {
            runningRequestCount++;
            request
                .apply(session)
                .whenComplete((_, failure) -> {
                  runningRequestCount--;
                  checkers.noInternalErrors().checkOutcome(name, failure);
                });
          }
        });
  }
}

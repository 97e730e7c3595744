package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.dictionary.EarlyLookup;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.Span;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** New terms get their IDs without repeated lookups that cause further ones. */
final class TermPredictionTest {
  private static final int COMMITS_PER_SECOND = 2000;

  @Test
  void newAndRecentTermsNeedNoLookupBesideALoad() {
    CommitTraffic traffic = new CommitTraffic(1, 9);
    traffic.storeTerms(50_000);
    traffic.startLoad(Duration.ofMillis(200));
    traffic.runCommits(300, Duration.ofSeconds(3));
    traffic.reuseTerms();

    CommitTraffic.Result result = traffic.runCommits(300, Duration.ofSeconds(3));

    assertThat(result.countLookupMessages()).isZero();
    assertThat(result.refusalCount()).isZero();
    assertThat(result.failureCount()).isZero();
  }

  /** A replica halts if the leader predicts an ID for a term that exists. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewaysLearnWhichTermsExist(boolean areRetracted) {
    CommitTraffic traffic = new CommitTraffic(1, 9, /* termCacheBytes= */ 1 << 13);
    traffic.storeTerms(50_000);
    // An idle leader polls the stored terms only after some seconds.
    traffic.runCommits(50, Duration.ofSeconds(6));
    traffic.setOldTermCount(1, areRetracted);

    CommitTraffic.Result result = traffic.runCommits(1000, Duration.ofSeconds(1));

    int commitCount = result.latencyNanos().length;
    assertThat(result.refusalCount()).isBetween(areRetracted ? 0 : 1, commitCount / 25);
    assertThat(result.countLookupMessages()).isPositive();
    assertThat(result.failureCount()).isZero();
    traffic.setOldTermCount(0, areRetracted);
    assertThat(traffic.runCommits(1000, Duration.ofMillis(200)).countLookupMessages())
        .isLessThan(10);
  }

  @Test
  void aFilterThatTheLexiconOutgrowsIsRebuilt() {
    CommitTraffic traffic = new CommitTraffic(1, 9);
    traffic.runCommits(100, Duration.ofSeconds(2));
    traffic.storeTerms(800_000);
    traffic.runCommits(100, Duration.ofSeconds(3));

    CommitTraffic.Result result = traffic.runCommits(500, Duration.ofSeconds(1));

    assertThat(result.refusalCount()).isLessThan(5);
    assertThat(result.countLookupMessages()).isLessThan(40);
  }

  @Test
  void onlyTheLeaderReadsTheLexiconForItsFilter() {
    CommitTraffic traffic = new CommitTraffic(1, 21);
    traffic.storeTerms(20_000);
    Member leader = traffic.findLeader();
    Set<Member> readers = new HashSet<>();
    for (Member member : traffic.getContext().cluster().listMembers()) {
      member
          .getSession()
          .getTransport()
          .setCallDelay(
              "lexicon.readHashes",
              () -> {
                readers.add(member);
                return CompletableFuture.completedFuture(null);
              });
    }
    traffic.runCommits(50, Duration.ofSeconds(6));
    assertThat(readers).containsExactly(leader);

    leader.getMachine().crash();
    traffic.runCommits(50, Duration.ofSeconds(3));

    assertThat(readers).hasSize(2);
    assertThat(traffic.runCommits(200, Duration.ofSeconds(1)).countLookupMessages()).isLessThan(40);
  }

  @Test
  void termsThatCannotBeStagedEnterTheLogAtALimitedRate() {
    CommitTraffic traffic = new CommitTraffic(1, 9);
    Simulation simulation = traffic.getContext().simulation();
    traffic
        .findRelay()
        .getSession()
        .getTransport()
        .setResponseDelay(
            ReplicaMethods.STAGE_TERMS.name(),
            () ->
                CompletableFuture.failedFuture(
                    new StoreException(StoreException.Code.UNAVAILABLE, "refused")));
    simulation.runFor(Duration.ofSeconds(1));
    long startNanos = simulation.getNanoTime();

    List<long[]> ids = simulation.await(traffic.internBatches(40, 10_000));

    assertThat(
            ids.stream().flatMapToLong(Arrays::stream).filter(TermIds::isMinted).distinct().count())
        .isEqualTo(400_000);
    // A third of 15 MB takes the log, at 4.6 MB per second.
    assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
        .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(10));
  }

  @Test
  void anEarlyLookupReplacesTheCommitsOwnAlthoughItsTermsAreMintedMeanwhile() {
    CommitTraffic traffic = new CommitTraffic(1, 9);
    Simulation simulation = traffic.getContext().simulation();
    List<Session> sessions = traffic.getContext().cluster().listSessions();
    Session committer = sessions.getLast();
    Gateway gateway = committer.getNode().getGateway();
    TermBatch terms = CommitTraffic.createTerms("early", 0, 12);
    // Counts only requests, because the response to a hedge may follow the end of its lookup.
    AtomicInteger lookupCount = new AtomicInteger();
    committer
        .getTransport()
        .setCallDelay(
            "lexicon.findNewTerms",
            () -> {
              lookupCount.incrementAndGet();
              return CompletableFuture.completedFuture(null);
            });
    EarlyLookup earlyLookup = gateway.startEarlyLookup(terms);
    assertThat(simulation.await(earlyLookup.result()).newTerms().terms().getCount()).isEqualTo(12);
    assertThat(lookupCount)
        .as("requests of a committer without a lexicon replica")
        .hasPositiveValue();
    long[] ids =
        simulation.await(
            sessions
                .getFirst()
                .call("intern", other -> other.getTermResolver().internTerms(terms)));
    int earlierLookupCount = lookupCount.get();
    long[] quad = {Placeholders.create(0), Placeholders.create(1), Placeholders.create(2), 0};

    long timestamp =
        simulation.await(
            gateway.commit(
                new Transaction(null, "", 0, quad, new long[0], terms),
                earlyLookup,
                new Deadline(Readers.TIMEOUT, simulation::getNanoTime)));

    assertThat(lookupCount).hasValue(earlierLookupCount);
    List<Span> spans = List.of(Span.ofAll(Keyspace.SPO));
    assertThat(
            simulation.await(
                sessions
                    .getFirst()
                    .getScan()
                    .read(timestamp, spans, _ -> Empty.INSTANCE, Readers.TIMEOUT)))
        .flatMap(part -> Quads.toKeys(part.response()))
        .containsExactly(new Key(ids[0], ids[1], ids[2], 0));
  }

  @Test
  void onlyAChangeOfLeaderRepeatsLookups() {
    CommitTraffic traffic = new CommitTraffic(1, 9);
    traffic.chargePackets();
    traffic.setSeparateTermFraction(0.25);
    traffic.startLoad(Duration.ofMillis(50));

    CommitTraffic.Result steady = traffic.runCommits(COMMITS_PER_SECOND, Duration.ofMillis(500));
    traffic.findLeader().getMachine().crash();
    CommitTraffic.Result failover = traffic.runCommits(COMMITS_PER_SECOND, Duration.ofMillis(1500));
    CommitTraffic.Result recovered = traffic.runCommits(COMMITS_PER_SECOND, Duration.ofMillis(500));

    assertThat(steady.repeatedLookupCount()).isZero();
    // Only the commits that waited for the new leader repeat their lookups, once each.
    assertThat(failover.repeatedLookupCount()).isBetween(1, COMMITS_PER_SECOND);
    assertThat(recovered.repeatedLookupCount()).isZero();
    assertThat(recovered.getLatencyMillis(0.99)).isLessThan(2 * steady.getLatencyMillis(0.99));
    assertThat(failover.getLatencyMillis(1)).isLessThan(1500);
    assertThat(List.of(steady, failover, recovered)).allMatch(result -> result.failureCount() == 0);
  }
}

package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.LogRecord.StagedSpan;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TermShards;
import org.nunatak.protocol.TransactionId;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.slf4j.LoggerFactory;

/** Clusters whose log refers to staged terms that no replica has, as release 0.4.0 could leave. */
final class LostBatchTest {
  private static final TermBatch LOST_TERMS = CommitTraffic.createTerms("lost", 0, 2000);
  private static final TermBatch LATER_TERMS = CommitTraffic.createTerms("later", 0, 50);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 5, ClusterSettings.DEFAULTS));
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Simulation simulation = settled.context().simulation();
  private final Member leader = cluster.findMember(settled.status().leaderId());
  private long[] loggedIds = {};

  @Test
  void theLexiconReturnsAfterARestartIfTheTermsWereMintedAgain() {
    long[] ids = simulation.await(internTerms(leader, LOST_TERMS));
    orderLostBatchAndRestart();

    settled.recovery().awaitSettled();
    long[] laterIds = simulation.await(internTerms(leader, LATER_TERMS));
    for (Member member : cluster.listMembers()) {
      assertThat(simulation.await(internTerms(member, LOST_TERMS))).isEqualTo(ids);
      assertThat(simulation.await(internTerms(member, LATER_TERMS))).isEqualTo(laterIds);
    }
    assertThat(laterIds).isEqualTo(loggedIds);
  }

  @Test
  void theGapStaysIfLaterIdsCountTheLostTerms() {
    orderLostBatchAndRestart();
    simulation.runFor(Duration.ofSeconds(30));

    ClusterStatus status = simulation.await(cluster.requestStatus()).orElseThrow();
    assertThat(status.metadata().ranges())
        .anyMatch(range ->
            status.nodes().stream()
                .filter(node -> range.isStoredOn(node.node().getNodeId()))
                .allMatch(node -> node.progress().hasGap(range.span())));
  }

  @Test
  void theLeaderLogsOnceThatRangesHaveNoUpToDateReplica() {
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    Logger logger =
        (Logger) LoggerFactory.getLogger("org.nunatak.sequencer.coordination.GapMonitor");
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);
    try {
      simulation.runFor(Duration.ofSeconds(30));
      assertThat(appender.list).isEmpty();

      orderLostBatchAndRestart();
      simulation.runFor(Duration.ofSeconds(60));
    } finally {
      logger.detachAppender(appender);
      logger.setLevel(null);
    }

    assertThat(appender.list)
        .singleElement()
        .satisfies(event -> {
          assertThat(event.getLevel()).isEqualTo(Level.ERROR);
          assertThat(event.getFormattedMessage()).contains("no up-to-date replica", "LEXICON");
        });
  }

  /** Both batches were looked up in the empty lexicon. */
  private void orderLostBatchAndRestart() {
    long lookupPosition = settled.status().committedPosition();
    List<StagedSpan> spans =
        settled.recovery().awaitSettled().metadata().ranges().stream()
            .filter(range -> range.span().isLexicon())
            .map(range -> new StagedSpan(range.span(), range.getReplicas()))
            .toList();
    long[] fingerprints = TermShards.computeFingerprints(LOST_TERMS);
    Arrays.sort(fingerprints);
    TappedTransport transport = leader.getSession().getTransport();
    Submission reference =
        new Submission(
            new LogRecord.InternStaged(
                new TransactionId(1, 1, false), Lists.transform(spans, StagedSpan::span)),
            null,
            Attribution.NO_USER,
            lookupPosition,
            lookupPosition,
            new Submission.StagedOn(
                spans, fingerprints, new long[TermIds.SHARD_COUNT], lookupPosition));
    assertThat(simulation.await(transport.callHandler(LeaderMethods.SUBMIT_BULK, reference)))
        .isInstanceOf(Submission.Committed.class);
    settled
        .context()
        .history()
        .addRecordListener(record -> {
          if (record instanceof LogRecord.Intern intern && loggedIds.length == 0) {
            loggedIds = intern.predictedIds();
          }
        });
    simulation.await(
        transport.callHandler(
            LeaderMethods.INTERN,
            new Submission.NewTerms(
                LATER_TERMS, new long[LATER_TERMS.getCount()], lookupPosition)));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(simulation.await(cluster.requestStatus()).orElseThrow().isSettled()).isFalse();
    cluster.listMembers().forEach(cluster::startMember);
  }

  private static CompletableFuture<long[]> internTerms(Member member, TermBatch terms) {
    return member
        .getSession()
        .call("intern", gateway -> gateway.getTermResolver().internTerms(terms));
  }
}

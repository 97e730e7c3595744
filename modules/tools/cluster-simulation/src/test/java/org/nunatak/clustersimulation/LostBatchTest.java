package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;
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
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.LogRecord.StagedSpan;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TermShards;
import org.nunatak.protocol.TransactionId;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.slf4j.LoggerFactory;

/** Clusters whose log refers to staged terms that no replica has, as release 0.4.0 could leave. */
final class LostBatchTest {
  private static final TermBatch LOST_TERMS = createTerms("lost", 2000);
  private static final TermBatch LATER_TERMS = createTerms("later", 50);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 5, ClusterSettings.DEFAULTS));
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Simulation simulation = settled.context().simulation();
  private final Member leader = cluster.findMember(settled.status().leaderId());
  private long[] loggedIds = {};
  private int changeCount;

  @Test
  void theLexiconReturnsAfterARestartIfTheTermsWereMintedAgain() {
    long[] ids = simulation.await(internTerms(leader, LOST_TERMS));
    orderLostBatch(findLexiconSpans());
    restartCluster();

    settled.recovery().awaitSettled();
    long[] laterIds = simulation.await(internTerms(leader, LATER_TERMS));
    for (Member member : cluster.listMembers()) {
      assertThat(simulation.await(internTerms(member, LOST_TERMS))).isEqualTo(ids);
      assertThat(simulation.await(internTerms(member, LATER_TERMS))).isEqualTo(laterIds);
    }
    assertThat(laterIds).isEqualTo(loggedIds);
  }

  @Test
  void allLexiconRangesReturnIfLaterIdsCountTheLostTerms() {
    orderLostBatch(findLexiconSpans());
    restartCluster();

    assertKeepsTheLoggedIds();
    settled.recovery().checkRecovery();
  }

  @Test
  void keepsALaterCommitIfLaterIdsCountTheLostTerms() {
    orderLostBatch(findLexiconSpans().subList(0, 1));
    Change change = commitStatement();
    restartCluster();

    assertKeepsTheLoggedIds();
    assertThat(settled.context().history().findPosition(change)).isPositive();
    settled.recovery().checkRecovery();
  }

  @Test
  void waitsForAnAbsentReplicaUntilAnEmptyNodeHasReplacedIt() {
    List<StagedSpan> spans = findLexiconSpans().subList(0, 1);
    orderLostBatch(spans);
    commitStatement();
    Member absent = cluster.findMember(spans.getFirst().nodeIds().getFirst());
    restartCluster();
    absent.getMachine().crash();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(simulation.await(cluster.requestStatus()).orElseThrow().nodes())
        .filteredOn(node -> node.isReachable() && node.progress().hasGap(spans.getFirst().span()))
        .hasSize(2);

    cluster.startWipedMember(absent);

    settled.recovery().checkRecovery();
  }

  @Test
  void theLexiconReturnsAfterALoadOfKnownTerms() {
    long[] ids = simulation.await(internTerms(leader, LOST_TERMS));
    publishLoadAfterLostBatch(ids[0]);
    simulation.runFor(Duration.ofSeconds(1));
    // The log grows during the check of the load's statements.
    for (int count = 0; count < 1200; count++) {
      startCommit(createChange(InlineIntegers.createId(0)));
      simulation.runFor(Duration.ofMillis(10));
    }
    assertThat(hasRangeWithoutSource()).isFalse();

    settled.recovery().awaitSettled();
    settled.recovery().checkRecovery();
  }

  /** Replicas may have served the terms, and then lost their write-ahead logs. */
  @Test
  void theGapStaysIfALoadUsesALostId() {
    publishLoadAfterLostBatch(createLostId());
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(hasRangeWithoutSource()).isTrue();
  }

  @Test
  void theGapStaysIfACommitUsesALostId() {
    orderLostBatchUsedByCommit();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(hasRangeWithoutSource()).isTrue();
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

      orderLostBatchUsedByCommit();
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

  private void assertKeepsTheLoggedIds() {
    settled.recovery().awaitSettled();
    for (Member member : cluster.listMembers()) {
      assertThat(simulation.await(internTerms(member, LATER_TERMS))).isEqualTo(loggedIds);
    }
    assertThat(simulation.await(internTerms(leader, LOST_TERMS)))
        .doesNotHaveDuplicates()
        .doesNotContain(loggedIds);
  }

  private void orderLostBatchUsedByCommit() {
    orderLostBatch(findLexiconSpans());
    Change change = createChange(createLostId());
    startCommit(change);
    waitUntilLoggedAndRestart(change);
  }

  private void publishLoadAfterLostBatch(long objectId) {
    Loaders loaders = settled.workload().getLoaders();
    Change change = createChange(objectId);
    List<StagedSpan> spans = findLexiconSpans();
    Loaders.Load load = simulation.await(loaders.beginLoad(leader.getSession(), change));
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(leader.getSession(), load.loadId(), change));
    orderLostBatch(spans);
    loaders.publishLoad(load, receipts);
    waitUntilLoggedAndRestart(change);
  }

  private void waitUntilLoggedAndRestart(Change change) {
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(settled.context().history().findPosition(change)).isPositive();
    restartCluster();
  }

  private List<StagedSpan> findLexiconSpans() {
    // A new cluster is settled between the moves of its first balancing too.
    simulation.runFor(Duration.ofSeconds(30));
    return settled.recovery().awaitSettled().metadata().ranges().stream()
        .filter(range -> range.span().isLexicon())
        .map(range -> new StagedSpan(range.span(), range.getReplicas()))
        .toList();
  }

  /** Both batches were looked up in the empty lexicon. */
  private void orderLostBatch(List<StagedSpan> spans) {
    long lookupPosition = settled.status().committedPosition();
    SpanSet shards = SpanSet.of(Lists.transform(spans, StagedSpan::span));
    long[] fingerprints =
        TermShards.computeFingerprints(TermShards.filter(LOST_TERMS, shards::containsShard));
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
    assertThat(hasRangeWithoutSource()).isTrue();
  }

  private void restartCluster() {
    cluster.listMembers().forEach(cluster::startMember);
  }

  private boolean hasRangeWithoutSource() {
    ClusterStatus status = simulation.await(cluster.requestStatus()).orElseThrow();
    return status.metadata().ranges().stream()
        .anyMatch(range ->
            status.nodes().stream()
                .filter(node -> range.isStoredOn(node.node().getNodeId()))
                .allMatch(node -> node.progress().hasGap(range.span())));
  }

  /** Returns a change that adds one statement, in which only {@code objectId} may be minted. */
  private Change createChange(long objectId) {
    long id = InlineIntegers.createId(- ++changeCount);
    return new Change(0, List.of(new Key(id, id, objectId, IndexOrder.DEFAULT_GRAPH)), List.of());
  }

  private Change commitStatement() {
    Change change = createChange(InlineIntegers.createId(0));
    simulation.await(startCommit(change));
    return change;
  }

  private CompletableFuture<Long> startCommit(Change change) {
    settled.context().history().registerCommit(change);
    Transaction transaction = new Transaction(null, 0, Quads.flatten(change.adds()), new long[0]);
    return requireNonNull(cluster.pickSession())
        .call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT));
  }

  private static long createLostId() {
    return TermIds.createMintedId(TermBytes.STRING, 0, TermShards.getShard(LOST_TERMS, 0));
  }

  /** Returns {@code count} literals and a template, which has a shard of its own. */
  private static TermBatch createTerms(String origin, int count) {
    TermBatchBuilder builder = new TermBatchBuilder();
    builder.addTerms(CommitTraffic.createTerms(origin, 0, count));
    TermBatch iri = TermBatch.fromNodes(List.of(NodeFactory.createURI("urn:" + origin + ":1")));
    IriTemplates.addTemplate(builder, iri.data(), 0, iri.getEnd(0) - 1, iri.getEnd(0));
    return builder.build();
  }

  private static CompletableFuture<long[]> internTerms(Member member, TermBatch terms) {
    return member
        .getSession()
        .call("intern", gateway -> gateway.getTermResolver().internTerms(terms));
  }
}

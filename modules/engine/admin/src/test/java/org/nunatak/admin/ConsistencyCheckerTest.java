package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.LsmStore;
import org.nunatak.storage.StatementStore;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

class ConsistencyCheckerTest {
  @TempDir Path directory;

  @Test
  void acceptsAConsistentClusterAndReportsEachKindOfViolation() throws IOException {
    try (AdminCluster cluster = new AdminCluster(directory, 3)) {
      cluster.loadText(AdminCluster.generateQuads(0, 500));
      cluster.commitText(AdminCluster.generateQuads(500, 510), AdminCluster.generateQuads(0, 5));
      CheckReport report = cluster.checkConsistency();
      assertThat(report.problems()).isEmpty();
      assertThat(report.statementCount()).isEqualTo(4 * 505);

      long[] quad = Arrays.copyOf(cluster.internQuads(AdminCluster.generateQuads(0, 1)), 4);
      long[] danglingQuad = quad.clone();
      danglingQuad[2] = TermIds.createMintedId(TermBytes.STRING, 1_000_000, 7);
      cluster.commitQuads(danglingQuad, new long[0]);
      assertThat(cluster.checkConsistency().problems())
          .containsExactly("ID " + danglingQuad[2] + " in OSP has no term");
      cluster.commitQuads(new long[0], danglingQuad);

      publishInOneOrder(cluster.getGateway().getBulkCommits(), IndexOrder.POS.getKey(quad, 0));
      assertThat(cluster.checkConsistency().problems())
          .singleElement()
          .asString()
          .startsWith("POS has 2021");

      Futures.await(cluster.nodes.getNode(2).prepareShutdown());
      cluster.nodes.stopNode(2);
      assertThat(cluster.checkConsistency().problems())
          .anyMatch(problem -> problem.contains("not verified"));

      dropStoredRows(directory.resolve("node-2"), IndexOrder.OSP);
      cluster.nodes.startNode(2);
      cluster.startServices(2);
      cluster.nodes.waitUntilSettled();
      assertThat(cluster.checkConsistency().problems())
          .anyMatch(problem -> problem.startsWith("the replicas of OSP differ"));
    }
  }

  @Test
  void reportsALexiconReplicaThatIsLongerThanTheOthers() throws IOException {
    try (AdminCluster cluster = new AdminCluster(directory, 3)) {
      cluster.loadText(AdminCluster.generateQuads(0, 50));
      cluster.nodes.waitUntilSettled();
      assertThat(cluster.checkConsistency().problems()).isEmpty();

      // A restart would remove the term.
      Lexicon lexicon = cluster.nodes.getNode(2).getGateway().getLocalLexicon();
      lexicon.intern(
          TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("of a lost commit"))));

      assertThat(cluster.checkConsistency().problems())
          .anyMatch(problem -> problem.matches(".*lexicon shard \\d+ has \\d+ terms, expected.*"));
    }
  }

  /** A backup can hold such an IRI without the templates that had made it necessary. */
  @Test
  void reportsAWholeIriWithANumberOnlyIfAStatementUsesIt() throws IOException {
    try (AdminCluster cluster = new AdminCluster(directory, 1)) {
      TermBatch iri =
          TermBatch.fromNodes(List.of(NodeFactory.createURI("http://example.org/item/7")));
      long id = Futures.await(cluster.getGateway().getTermResolver().internMintedTerms(iri))[0];
      cluster.commitText(AdminCluster.generateQuads(0, 1), "");
      assertThat(cluster.checkConsistency().problems()).isEmpty();

      long[] quad = Arrays.copyOf(cluster.internQuads(AdminCluster.generateQuads(0, 1)), 4);
      quad[2] = id;
      cluster.commitQuads(quad, new long[0]);

      assertThat(cluster.checkConsistency().problems())
          .containsExactly("the term of ID " + id + " in OSP maps to another ID");
    }
  }

  @Test
  void reportsAnIdWhoseKindOrTemplateHasNoTerm() throws IOException {
    try (AdminCluster cluster = new AdminCluster(directory, 1)) {
      cluster.loadText(AdminCluster.generateQuads(0, 50));
      TermBatch text =
          TermBatch.fromNodes(
              List.of(NodeFactory.createLiteralString("a text that is too long to be inline")));
      long id = Futures.await(cluster.getGateway().getTermResolver().internMintedTerms(text))[0];
      long[] quad = Arrays.copyOf(cluster.internQuads(AdminCluster.generateQuads(0, 1)), 4);
      quad[0] = TermIds.createId(TermIds.TAG_TEMPLATED_IRI, 1000L << 40);
      quad[2] =
          TermIds.createMintedId(TermKind.BLANK, TermIds.getCounter(id), TermIds.getShard(id));
      cluster.commitQuads(quad, new long[0]);

      assertThat(cluster.checkConsistency().problems())
          .containsExactlyInAnyOrder(
              "ID " + IriTemplates.getTemplateId(quad[0]) + " in SPO has no term",
              "ID " + quad[2] + " in OSP has no term");
    }
  }

  @Test
  @Timeout(120)
  void namesTheNodeThatItWaitsFor() throws Exception {
    try (AdminCluster cluster = new AdminCluster(directory, 3)) {
      cluster.loadText(AdminCluster.generateQuads(0, 500));
      cluster.nodes.waitUntilSettled();
      WorkAccount account =
          cluster
              .nodes
              .getNode(2)
              .getGateway()
              .getBackgroundScheduler()
              .getAccount(WorkClass.CHECK);
      account.setMaxByteRate(1);
      var _ = account.chargeBytes(1000);

      CompletableFuture<CheckReport> report =
          CompletableFuture.supplyAsync(cluster::checkConsistency);
      NodeInfo slowNode =
          cluster
              .getGateway()
              .getClusterState()
              .findNode(cluster.nodes.getNode(2).getGateway().getNodeId());
      String address = slowNode.peer().host() + ":" + slowNode.peer().port();
      while (cluster.getService().listChecks().stream()
          .noneMatch(check -> check.awaitedNode().equals(address))) {
        assertThat(report).isNotDone();
        Thread.sleep(10);
      }
      assertThat(report).isNotDone();
      account.setMaxByteRate(0);

      assertThat(report.get().problems()).isEmpty();
      assertThat(cluster.getService().listChecks()).isEmpty();
    }
  }

  private static void publishInOneOrder(BulkCommits commits, Key key) {
    SegmentEncoder encoder = new SegmentEncoder();
    encoder.add(key.first(), key.second(), key.third(), key.fourth(), false);
    BulkCommit commit = commits.beginLoad(List.of(), Duration.ZERO);
    long loadId = Futures.await(commit.getLoadId());
    BulkCommits.Receipt receipt =
        Futures.await(
            commits.stageSegment(loadId, Span.ofKey(Keyspace.POS, key), encoder.finish()));
    Futures.await(commit.publishLoad(List.of(receipt), null, null, "loader"));
  }

  private static void dropStoredRows(Path nodeDirectory, IndexOrder order) throws IOException {
    try (Stream<Path> paths = Files.walk(nodeDirectory)) {
      Disk disk =
          new FileDisk(paths.filter(path -> path.endsWith("statements")).findAny().orElseThrow());
      try (SystemEnvironment environment = new SystemEnvironment(disk, _ -> {});
          StatementStore store = LsmStore.open(environment, disk, 1 << 20)) {
        store.dropInterval(order, KeyInterval.ALL);
        Futures.await(
            store.checkpoint(
                store.getRecoveredMetadata(), CompletableFuture.completedFuture(null)));
      }
    }
  }
}

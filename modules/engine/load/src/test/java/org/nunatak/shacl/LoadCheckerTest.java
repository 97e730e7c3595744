package org.nunatak.shacl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.ShapeChecker;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.load.TestCluster;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/** An edit commits between the collision check of a replacement and its shape validation. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadCheckerTest {
  /** The first step must be long enough to be followed by one that catches up with the log. */
  private static final int SUBJECT_COUNT = 50_000;

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long[] NO_QUADS = {};

  private TestCluster cluster;
  private Gateway gateway;
  private long[] termIds;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    gateway = cluster.getWriters(0).getGateway();
    termIds =
        gateway
            .getDictionary()
            .internTerms(
                TermBatch.fromNodes(
                    IntStream.range(0, SUBJECT_COUNT)
                        .mapToObj(index -> NodeFactory.createURI("urn:" + index))
                        .toList()));
    ShapeRules.Binding binding =
        new ShapeRules.Binding(
            "urn:shapes",
            GraphScope.ALL,
            "PREFIX sh: <http://www.w3.org/ns/shacl#> [] sh:targetSubjectsOf <urn:0>; sh:property [ sh:path <urn:0>; sh:maxCount 1 ] .");
    gateway
        .getShapeRules()
        .changeBindings(
            bindings -> bindings.put(binding.shapesIri(), binding), new Deadline(TIMEOUT));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void rebasesOverACollidingEdit() {
    replaceDefaultGraph(() -> commitEdit(createQuad(0, 2), createQuad(0, 0)));

    assertThat(cluster.readGraph(0, null))
        .hasSize(SUBJECT_COUNT)
        .allMatch(line -> line.endsWith("<urn:1>"));
  }

  @Test
  void reportsAViolationWithAnEditThatDoesNotCollide() {
    assertThatThrownBy(() -> replaceDefaultGraph(() -> commitEdit(createQuad(1, 2), NO_QUADS)))
        .hasMessageContaining("violate the bound shapes");
  }

  /** Replaces the object 0 of subject 0 by the object 1 for every subject. */
  private void replaceDefaultGraph(Runnable edit) {
    long baseSnapshot = commitEdit(createQuad(0, 0), NO_QUADS);
    LoadChecker checker = new LoadChecker(new ShapeContext(gateway), "", GraphScope.ALL, TIMEOUT);
    try (BulkWriter writer = cluster.getWriters(0).createWriter()) {
      writer.markReplacement();
      writer.retractQuads(createQuad(0, 0), 1);
      IntStream.range(0, SUBJECT_COUNT).forEach(index -> writer.addQuads(createQuad(index, 1), 1));
      BulkCommit commit = gateway.getBulkCommits().beginLoad(writer.finishSorting(), TIMEOUT);
      List<BulkCommits.Receipt> receipts = writer.stage(Futures.await(commit.getLoadId()));
      BulkCommits.RetractionCheck check = writer.getRetractionCheck(baseSnapshot);
      CompletableFuture<Void> validationStart = new CompletableFuture<>();
      CompletableFuture<Void> editEnd =
          validationStart.thenRunAsync(edit, Thread::startVirtualThread);
      Futures.await(
          commit.publishLoad(
              new BulkCommits.Publication(
                      receipts, PatternSet.createUniversalPattern(), check, null, null, "")
                  .withRebase(true)
                  .withShapeCheckers(load ->
                      new DelayedChecker(
                          checker.createChecker(load, check), validationStart, editEnd))));
    } finally {
      checker.releaseResources();
    }
  }

  /** Completes {@code validationStart} and waits for {@code editEnd} before each validation. */
  private record DelayedChecker(
      ShapeChecker delegate,
      CompletableFuture<Void> validationStart,
      CompletableFuture<Void> editEnd)
      implements ShapeChecker {
    @Override
    public Submission.ShapeCheck getInitialCheck() {
      return delegate.getInitialCheck();
    }

    @Override
    public CompletableFuture<Submission.ShapeCheck> validateChanges(long position) {
      validationStart.complete(null);
      return editEnd.thenCompose(_ -> delegate.validateChanges(position));
    }
  }

  private long[] createQuad(int subjectIndex, int objectIndex) {
    return new long[] {
      termIds[subjectIndex], termIds[0], termIds[objectIndex], IndexOrder.DEFAULT_GRAPH
    };
  }

  private long commitEdit(long[] adds, long[] retractions) {
    Transaction edit = new Transaction(null, Transaction.CURRENT_SNAPSHOT, adds, retractions);
    return Futures.await(
        cluster
            .getWriters(0)
            .getShapes()
            .commitTransaction(edit, null, GraphScope.ALL, new Deadline(TIMEOUT)));
  }
}

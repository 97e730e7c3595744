package org.nunatak.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.term.TermBatch;

/** Exercises the gateway on five nodes with real sockets and files. */
class LocalClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int CLUSTER_SIZE = 5;
  private static final IdempotencyKey KEY = new IdempotencyKey("key", 1);
  private static final long[] NONE = new long[0];

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = LocalCluster.start(directory, CLUSTER_SIZE);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void racingNodesAgreeOnTermIds() {
    List<org.apache.jena.graph.Node> nodes = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      nodes.add(NodeFactory.createLiteralString("label " + index));
      nodes.add(NodeFactory.createURI("http://example.org/gene/" + index));
    }
    TermBatch terms = TermBatch.fromNodes(nodes);

    List<long[]> idsByNode =
        Futures.await(
            Futures.collect(
                IntStream.range(0, CLUSTER_SIZE)
                    .mapToObj(
                        index -> cluster.getGateway(index).getTermResolver().internTerms(terms))
                    .toList()));

    assertThat(Arrays.stream(idsByNode.getFirst()).distinct()).hasSize(nodes.size());
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      long[] ids = idsByNode.get(index);
      assertThat(ids).isEqualTo(idsByNode.getFirst());
      TermBatch decoded = cluster.getGateway(index).getDictionary().getTerms(ids, ids.length);
      assertThat(IntStream.range(0, ids.length).mapToObj(decoded::getNode).toList())
          .isEqualTo(nodes);
    }
  }

  @Test
  void onlyACollidingRetractionAborts() {
    long[] quad = internQuad("a");
    long first = commit(0, new Transaction(null, 0, quad, NONE));
    long second = commit(1, new Transaction(null, first, quad, NONE));

    Transaction stale = new Transaction(KEY, first, NONE, quad);
    assertThatThrownBy(() -> commit(2, stale))
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.CONFLICT))
        .hasMessageContaining("<http://example.org/subject> <http://example.org/label> \"a\"");
    assertThatThrownBy(() -> commit(3, new Transaction(KEY, second, NONE, quad)))
        .hasMessageContaining(
            "was changed after snapshot "
                + cluster.getGateway(0).getTimelines().toTimestamp(first));
    assertThat(commit(4, new Transaction(null, second, NONE, quad))).isGreaterThan(second);
  }

  @Test
  void aQuadThatIsRetractedAndAddedIsPresent() {
    long[] quad = internQuad("d");
    long timestamp = commit(0, new Transaction(KEY, 0, quad, quad));

    assertThat(countReplicasWith(quad)).isEqualTo(3);
    assertThat(Futures.await(cluster.getGateway(1).findOutcome(KEY, TIMEOUT)))
        .hasValue(new Submission.Committed(timestamp, KEY.binding()));
    assertThat(
            Futures.await(
                cluster.getGateway(1).findOutcome(new IdempotencyKey("other", 1), TIMEOUT)))
        .isEmpty();
  }

  @Test
  void commitsAndTheirKeysSurviveARestartOfAllNodes() {
    long[] quad = internQuad("b");
    long timestamp = commit(0, new Transaction(KEY, 0, quad, NONE));

    IntStream.range(0, CLUSTER_SIZE).forEach(cluster::stopNode);
    IntStream.range(0, CLUSTER_SIZE).forEach(cluster::startNode);
    cluster.waitUntilSettled();

    assertThat(internQuad("b")).isEqualTo(quad);
    assertThat(commit(3, new Transaction(KEY, 0, quad, NONE))).isEqualTo(timestamp);
    assertThat(countReplicasWith(quad)).isEqualTo(3);
  }

  @Test
  void theClusterRecoversWhenAllAddressesChange() {
    long[] quad = internQuad("e");
    commit(0, new Transaction(null, 0, quad, NONE));

    cluster.close();
    // The new cluster object listens on other ports, and finds the same data directories.
    cluster = LocalCluster.start(directory, CLUSTER_SIZE);

    assertThat(countReplicasWith(quad)).isEqualTo(3);
  }

  @Test
  void commitsContinueWithoutAnyOneNode() {
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      long[] quad = internQuad("c" + index);
      cluster.stopNode(index);
      commit((index + 1) % CLUSTER_SIZE, new Transaction(null, 0, quad, NONE));
      cluster.startNode(index);
      cluster.waitUntilSettled();
      assertThat(countReplicasWith(quad)).isEqualTo(3);
    }
  }

  private long commit(int nodeIndex, Transaction transaction) {
    return Futures.await(cluster.getGateway(nodeIndex).commit(transaction, TIMEOUT));
  }

  private long[] internQuad(String label) {
    TermBatch terms =
        TermBatch.fromNodes(
            List.of(
                NodeFactory.createURI("http://example.org/subject"),
                NodeFactory.createURI("http://example.org/label"),
                NodeFactory.createLiteralString(label)));
    return Arrays.copyOf(cluster.getGateway(0).getDictionary().internTerms(terms), 4);
  }

  /** Reads the quad from the SPO replica of each node that has one. */
  private int countReplicasWith(long[] quad) {
    Key key = IndexOrder.SPO.getKey(quad, 0);
    long[] end = {quad[0], quad[1], quad[2], 1};
    int replicaCount = 0;
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      Gateway gateway = cluster.getGateway(index);
      Range range = gateway.getClusterState().getRangeMap().findRange(Keyspace.SPO, key);
      while (range.voters().contains(gateway.getNodeId())) {
        try (Snapshot snapshot = Futures.await(gateway.openSnapshot(TIMEOUT))) {
          if (snapshot.getLocalRead().getServedSpans().contains(Keyspace.SPO, key)) {
            StatementCursor cursor = snapshot.getLocalRead().openCursor(IndexOrder.SPO);
            cursor.seek(quad, end);
            replicaCount += cursor.read(new long[4][], 0, 2);
            break;
          }
        }
      }
    }
    return replicaCount;
  }
}

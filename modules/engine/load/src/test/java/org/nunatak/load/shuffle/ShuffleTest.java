package org.nunatak.load.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.FileDisk;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoredTermReader;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

class ShuffleTest {
  private static final int NODE_COUNT = 4;
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  @TempDir Path directory;
  private LocalCluster cluster;
  private final List<BulkWriters> nodes = new ArrayList<>();
  private final List<ShuffleServer> servers = new ArrayList<>();
  private final List<RangeReader.Operation<Empty, long[]>> scans = new ArrayList<>();
  private final Set<RunSetAddress> runSets = new HashSet<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private BulkCommit commit;
  private long loadId;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.start(
            directory.resolve("nodes"), NODE_COUNT, ClusterSettings.DEFAULTS, FileDisk::new);
    cluster.waitUntilSettled();
    for (int index = 0; index < NODE_COUNT; index++) {
      Gateway gateway = cluster.getGateway(index);
      // This memory limit gives each writer many runs, and each task many pages.
      nodes.add(
          new BulkWriters(gateway, new FileDisk(directory.resolve("scratch-" + index)), 1 << 18));
      servers.add(new ShuffleServer(nodes.getLast()));
      scans.add(
          gateway
              .getRangeReader()
              .register(
                  RpcMethod.ofBulk("test.scan", Empty.class, long[].class),
                  Thread::startVirtualThread,
                  (read, spans, _) -> scanSpans(read, spans)));
    }
    beginLoad();
  }

  @AfterEach
  void stopCluster() throws Exception {
    for (AutoCloseable resource : Iterables.concat(resources, servers, nodes, List.of(cluster))) {
      resource.close();
    }
  }

  @Test
  void replicasPublishTheUnionOfAllSessionsWithoutMerging() {
    Random random = new Random(1);
    Set<Key> expected = new HashSet<>();
    for (int session = 0; session < 5; session++) {
      List<Key> quads = generateQuads(random, session == 4 ? 0 : 20_000);
      expected.addAll(quads);
      shareQuads(session % NODE_COUNT, quads, List.of(), 0);
    }
    assertStored(publishLoad(createShuffle().stageRows()), expected);
    assertThat(countFiles(".staged.")).isPositive();
    assertThat(countFiles(".merged.")).isZero();
  }

  @Test
  void everyReplicaStoresTheTermsOfItsLoadedRows() {
    List<Node> labels =
        IntStream.range(0, 3000)
            .mapToObj(index -> NodeFactory.createLiteralString("label " + index))
            .toList();
    long[] ids = cluster.getGateway(0).getDictionary().internTerms(TermBatch.fromNodes(labels));
    List<Key> quads =
        IntStream.range(0, ids.length)
            .mapToObj(index ->
                new Key(InlineIntegers.createId(index), InlineIntegers.createId(1), ids[index], 0))
            .toList();
    shareQuads(0, quads, List.of(), 0);
    long timestamp = publishLoad(createShuffle().stageRows());

    int servedCount = 0;
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      try (Snapshot snapshot =
          Futures.await(
              cluster.getGateway(nodeIndex).openSnapshotAt(timestamp, Duration.ofMinutes(1)))) {
        LocalRead read = snapshot.getLocalRead();
        StoredTermReader reader = read.getView().openTermReader();
        for (int index = 0; index < ids.length; index++) {
          if (!read.getServedSpans()
              .intersect(Span.ofKey(Keyspace.SPO, quads.get(index)))
              .isEmpty()) {
            TermBatchBuilder term = new TermBatchBuilder();
            assertThat(reader.copyTerm(quads.get(index), false, term)).isTrue();
            assertThat(term.build().getNode(0)).isEqualTo(labels.get(index));
            servedCount++;
          }
        }
      }
    }
    assertThat(servedCount).isGreaterThanOrEqualTo(ids.length);
  }

  @Test
  void aReplacementStagesUnchangedStatementsInOneOrderOnly() {
    Random random = new Random(2);
    List<Key> oldQuads = generateQuads(random, 20_000).stream().distinct().toList();
    shareQuads(0, oldQuads, List.of(), 0);
    long baseSnapshot = publishLoad(createShuffle().stageRows());

    beginLoad();
    shareQuads(1, oldQuads, List.of(), 0);
    shareQuads(2, List.of(), oldQuads, baseSnapshot);
    Shuffle.Result unchanged = createShuffle().stageRows();
    assertThat(unchanged.receipts())
        .isNotEmpty()
        .allMatch(sequence -> sequence.span().keyspace() == Keyspace.SPO);

    beginLoad();
    List<Key> newQuads = new ArrayList<>(oldQuads.subList(1000, oldQuads.size()));
    newQuads.addAll(generateQuads(random, 1000));
    shareQuads(0, newQuads.subList(0, 12_000), List.of(), 0);
    shareQuads(1, newQuads.subList(8000, newQuads.size()), oldQuads, baseSnapshot);
    assertStored(publishLoad(createShuffle().stageRows()), Set.copyOf(newQuads));
  }

  @Test
  void aLaterShuffleKeepsTheSegmentsOfACompletedOne() {
    List<Key> quads = generateQuads(new Random(3), 1000);
    shareQuads(0, quads, List.of(), 0);
    Shuffle.Result first = createShuffle().stageRows();
    createShuffle().stageRows();
    assertStored(publishLoad(first), Set.copyOf(quads));
  }

  @Test
  @Timeout(60)
  void aShuffleEndsAndDeletesOneWhoseCoordinatorIsLost() throws Exception {
    shareQuads(0, generateQuads(new Random(4), 1000), List.of(), 0);
    RunSetAddress address = Iterables.getOnlyElement(runSets);
    ShuffleMethods.Source source =
        new ShuffleMethods.Source(address.nodeId(), List.of(address.runSetId()));
    long abandonedId = 424_242;
    ShuffleMethods.Request request = new ShuffleMethods.Request(loadId, abandonedId, source);
    ShuffleMethods.Task task =
        new ShuffleMethods.Task(request, List.of(source), Span.ofAll(Keyspace.SPO), false);
    callFirstNode(ShuffleMethods.BEGIN_SHUFFLE, request);
    while (callFirstNode(ShuffleMethods.POLL_TASK, task).receipts() == null) {
      Thread.sleep(10);
    }
    assertThat(countFiles(".SPO." + abandonedId)).isPositive();

    createShuffle().stageRows();
    while (countFiles(".SPO." + abandonedId) > 0) {
      Thread.sleep(10);
    }
    for (RpcMethod<ShuffleMethods.Request, ?> method :
        List.<RpcMethod<ShuffleMethods.Request, ?>>of(
            ShuffleMethods.BEGIN_SHUFFLE, ShuffleMethods.COMPLETE_SHUFFLE)) {
      assertThatThrownBy(() -> callFirstNode(method, request)).hasMessageContaining("has ended");
    }
    assertThatThrownBy(() -> callFirstNode(ShuffleMethods.POLL_TASK, task))
        .hasMessageContaining("has ended");
  }

  @Test
  void anotherLoadCannotReadTheRuns() {
    shareQuads(0, generateQuads(new Random(5), 10), List.of(), 0);
    RunSetAddress address = Iterables.getOnlyElement(runSets);
    ShuffleMethods.Source source =
        new ShuffleMethods.Source(address.nodeId(), List.of(address.runSetId()));
    assertThatThrownBy(() ->
            callFirstNode(
                ShuffleMethods.BEGIN_SHUFFLE, new ShuffleMethods.Request(loadId + 1, 1, source)))
        .hasMessageContaining("has lost sorted runs");
  }

  private <Q, R> R callFirstNode(RpcMethod<Q, R> method, Q request) {
    Gateway gateway = cluster.getGateway(1);
    return Futures.await(
        gateway
            .getTransport()
            .call(
                gateway.getClusterState().findNode(cluster.getGateway(0).getNodeId()).peer(),
                method,
                request,
                Duration.ofMinutes(1)));
  }

  private void beginLoad() {
    runSets.clear();
    commit = cluster.getGateway(0).getBulkCommits().beginLoad(List.of(), Duration.ofMinutes(1));
    loadId = Futures.await(commit.getLoadId());
  }

  private static List<Key> generateQuads(Random random, int count) {
    return Stream.generate(() ->
            new Key(
                InlineIntegers.createId(random.nextInt(500)),
                InlineIntegers.createId(random.nextInt(5)),
                InlineIntegers.createId(random.nextInt(100)),
                IndexOrder.DEFAULT_GRAPH))
        .limit(count)
        .toList();
  }

  private void shareQuads(int nodeIndex, List<Key> adds, List<Key> retractions, long baseSnapshot) {
    BulkWriter writer = nodes.get(nodeIndex).createWriter();
    writer.markReplacement();
    writer.addQuads(flattenQuads(adds), adds.size());
    writer.retractQuads(flattenQuads(retractions), retractions.size());
    SharedRuns shared =
        servers
            .get(nodeIndex)
            .shareRuns(
                loadId,
                writer,
                () ->
                    new SharedRuns.Metadata(
                        writer.getRetractionCheck(baseSnapshot), LoadSummary.EMPTY));
    resources.addAll(List.of(shared, writer));
    runSets.add(new RunSetAddress(cluster.getGateway(nodeIndex).getNodeId(), shared.getRunSetId()));
  }

  private static long[] flattenQuads(List<Key> quads) {
    return quads.stream().flatMapToLong(quad -> Arrays.stream(quad.toArray())).toArray();
  }

  private Shuffle createShuffle() {
    return new Shuffle(cluster.getGateway(0), loadId, runSets, /* isWholeLoad= */ true);
  }

  private long publishLoad(Shuffle.Result result) {
    return Futures.await(
        commit.publishLoad(result.listReceipts(), result.getCheck(), null, "loader"));
  }

  private void assertStored(long snapshot, Set<Key> expected) {
    for (Keyspace keyspace : List.of(Keyspace.SPO, Keyspace.POS, Keyspace.OSP)) {
      Set<Key> stored = new HashSet<>();
      for (RangeReader.Part<long[]> part :
          Futures.await(
              scans
                  .getFirst()
                  .read(
                      snapshot,
                      List.of(Span.ofAll(keyspace)),
                      _ -> Empty.INSTANCE,
                      Duration.ofMinutes(1)))) {
        for (int offset = 0; offset < part.response().length; offset += WIDTH) {
          stored.add(Key.of(part.response(), offset));
        }
      }
      assertThat(Sets.symmetricDifference(stored, expected))
          .as("differences in %s", keyspace)
          .isEmpty();
    }
  }

  private static long[] scanSpans(LocalRead read, List<Span> spans) {
    IndexOrder order = spans.getFirst().keyspace().getOrder();
    StatementCursor cursor = read.openCursor(order);
    LongArrayList quads = new LongArrayList();
    long[][] columns = new long[WIDTH][1];
    long[] quad = new long[WIDTH];
    for (Span span : spans) {
      cursor.seek(span.getStart().toArray(), span.getEnd().toArray());
      while (cursor.read(columns, 0, 1) > 0) {
        for (int column = 0; column < WIDTH; column++) {
          quad[order.getQuadColumn(column)] = columns[column][0];
        }
        quads.addElements(quads.size(), quad);
      }
    }
    return quads.toLongArray();
  }

  private long countFiles(String namePart) {
    // Unlike a walk, a listing tolerates files that are deleted meanwhile.
    return Streams.stream(Files.fileTraverser().breadthFirst(directory.toFile()))
        .filter(file -> file.getName().contains(namePart))
        .count();
  }
}

package org.nunatak.admin;

import com.google.common.reflect.Reflection;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.core.Quad;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.admin.backup.BackupService;
import org.nunatak.admin.backup.BackupSummary;
import org.nunatak.admin.backup.RestoreReport;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.service.LoadService;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.query.table.ArrayPool;
import org.nunatak.query.table.MemoryLimits;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/** A local cluster with an administration service on each node. */
final class AdminCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int CHANGE_BUFFER_LIMIT = 50;

  final LocalCluster nodes;

  /** Runs on the thread of each bulk write, once that has begun its load. */
  volatile Consumer<BulkCommit> loadListener = _ -> {};

  /** Runs on each thread of the administration services that converts a timestamp. */
  volatile Runnable timelineListener = () -> {};

  /** Runs on each thread of the administration services that reads or changes the roles. */
  volatile Runnable accessListener = () -> {};

  /** The names of the RPC methods that loads and administration services have called. */
  final Set<String> calledMethods = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final Path backupRoot;
  private final List<AdminService> services = new ArrayList<>();
  private final List<BackupService> backupServices = new ArrayList<>();
  private final List<BulkWriters> bulkWriters = new ArrayList<>();
  private final List<LoadService> loadServices = new ArrayList<>();

  AdminCluster(Path directory, int nodeCount) {
    this(directory, nodeCount, FileDisk::new);
  }

  AdminCluster(Path directory, int nodeCount, Function<Path, Disk> diskFactory) {
    this(directory, directory, nodeCount, diskFactory);
  }

  AdminCluster(Path directory, Path backupRoot, int nodeCount, Function<Path, Disk> diskFactory) {
    this(directory, backupRoot, nodeCount, diskFactory, ClusterSettings.DEFAULTS);
  }

  private AdminCluster(
      Path directory,
      Path backupRoot,
      int nodeCount,
      Function<Path, Disk> diskFactory,
      ClusterSettings settings) {
    this.backupRoot = backupRoot;
    this.directory = directory;
    nodes = LocalCluster.start(directory, nodeCount, settings, diskFactory);
    IntStream.range(0, nodeCount).forEach(this::startServices);
  }

  /** Returns a cluster with a retention of one second, whose first snapshots have expired. */
  static AdminCluster startOlderThanRetention(Path directory, Path backupRoot, int nodeCount)
      throws InterruptedException {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            defaults.replicationFactor(),
            Duration.ofSeconds(1),
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            defaults.isBalancingEnabled());
    AdminCluster cluster =
        new AdminCluster(directory, backupRoot, nodeCount, FileDisk::new, settings);
    while (cluster.getGateway().getClusterState().getWatermark() == 0) {
      Thread.sleep(10);
    }
    return cluster;
  }

  /** Returns N-Quads with every kind of term, for the subjects [first, end). */
  static String generateQuads(int first, int end) {
    StringBuilder text = new StringBuilder();
    for (int i = first; i < end; i++) {
      text.append(
          """
          <http://example.org/item/# > <http://example.org/label> "line\\r\\n\\"#\\" \\\\ é𝄞"@en-GB .
          <http://example.org/item/# > <http://example.org/size> "#"^^<http://www.w3.org/2001/XMLSchema#integer> .
          <http://example.org/item/# > <http://example.org/code> "0#"^^<http://www.w3.org/2001/XMLSchema#integer> <urn:graph> .
          <urn:x:#:name> <http://example.org/note> "#"^^<urn:type> .
          """
              .replace("Schema#", "Schema%")
              .replace("# >", i + ">")
              .replace("#", Integer.toString(i))
              .replace('%', '#'));
    }
    return text.toString();
  }

  static Set<Quad> parseQuads(String text) {
    return RDFParser.fromString(text, Lang.NQUADS).toDatasetGraph().stream()
        .collect(Collectors.toSet());
  }

  void startServices(int index) {
    Gateway gateway = nodes.getGateway(index);
    Disk scratch = new FileDisk(directory.resolve("scratch-" + index));
    bulkWriters.add(index, new BulkWriters(observeLoads(observeCalls(gateway)), scratch, 64 << 20));
    MemoryLimits limits = MemoryLimits.forNode(gateway.getMemory(), directory);
    ArrayPool arrayPool = new ArrayPool(gateway.getMemory());
    OutputOrder order =
        new OutputOrder(gateway, deadline -> new QueryMemory(limits, arrayPool, deadline));
    services.add(
        index,
        new AdminService(
            observeCalls(gateway), bulkWriters.get(index), order, CHANGE_BUFFER_LIMIT));
    GraphScanner scanner = new GraphScanner(gateway);
    loadServices.add(
        index, new LoadService(bulkWriters.get(index), scanner, TIMEOUT, () -> true, new byte[0]));
    backupServices.add(
        index,
        new BackupService(
            services.get(index),
            bulkWriters.get(index),
            loadServices.get(index).getShuffleServer(),
            scanner,
            new StorageRoots(List.of(backupRoot.toString()), null)));
  }

  /** Closes the services of a node, which goes on answering, as it does during a shutdown. */
  void stopServices(int index) {
    backupServices.remove(index).close();
    loadServices.remove(index).close();
    services.remove(index).close();
    bulkWriters.remove(index).close();
  }

  private Gateway observeCalls(Gateway gateway) {
    return Reflection.newProxy(
        Gateway.class,
        (_, method, arguments) -> {
          if (method.getName().equals("getTimelines")) {
            timelineListener.run();
          } else if (method.getName().equals("getAccess")) {
            accessListener.run();
          } else if (method.getName().equals("getTransport")) {
            return observeTransport(gateway.getTransport());
          }
          return method.invoke(gateway, arguments);
        });
  }

  private Transport observeTransport(Transport transport) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (method.getName().equals("call")) {
            calledMethods.add(((RpcMethod<?, ?>) arguments[1]).name());
          }
          return method.invoke(transport, arguments);
        });
  }

  private Gateway observeLoads(Gateway gateway) {
    BulkCommits commits =
        Reflection.newProxy(
            BulkCommits.class,
            (_, method, arguments) -> {
              Object result = method.invoke(gateway.getBulkCommits(), arguments);
              if (result instanceof BulkCommit commit) {
                loadListener.accept(commit);
              }
              return result;
            });
    return Reflection.newProxy(
        Gateway.class,
        (_, method, arguments) ->
            method.getReturnType() == BulkCommits.class
                ? commits
                : method.invoke(gateway, arguments));
  }

  AdminService getService() {
    return services.getFirst();
  }

  UndoService createUndoService() {
    return getService().createUndoService(getScanServer());
  }

  ScanServer getScanServer() {
    return loadServices.getFirst().getScanServer();
  }

  BulkWriter createWriter() {
    return bulkWriters.getFirst().createWriter();
  }

  BackupService getBackupService() {
    return backupServices.getFirst();
  }

  BackupService getBackupService(int index) {
    return backupServices.get(index);
  }

  Gateway getGateway() {
    return nodes.getGateway(0);
  }

  Snapshot openSnapshot() {
    return getService().openSnapshot(OptionalLong.empty());
  }

  long[] internQuads(String text) {
    Node placeholder = NodeFactory.createURI("urn:graph");
    List<Quad> quads = List.copyOf(parseQuads(text));
    List<Node> terms = new ArrayList<>();
    for (Quad quad : quads) {
      Node graph = quad.isDefaultGraph() ? placeholder : quad.getGraph();
      terms.addAll(List.of(quad.getSubject(), quad.getPredicate(), quad.getObject(), graph));
    }
    long[] ids = getGateway().getDictionary().internTerms(TermBatch.fromNodes(terms));
    for (int i = 0; i < quads.size(); i++) {
      ids[4 * i + 3] = quads.get(i).isDefaultGraph() ? IndexOrder.DEFAULT_GRAPH : ids[4 * i + 3];
    }
    return ids;
  }

  long commitQuads(long[] adds, long[] retractions) {
    try (Snapshot base = openSnapshot()) {
      return Futures.await(
          getGateway()
              .commit(
                  new Transaction(
                      null, "curator", base.getTimestamp(), adds, retractions, TermBatch.EMPTY),
                  TIMEOUT));
    }
  }

  long commitText(String addedText, String retractedText) {
    return commitQuads(internQuads(addedText), internQuads(retractedText));
  }

  long loadText(String text) {
    long[] quads = internQuads(text);
    try (BulkWriter writer = bulkWriters.getFirst().createWriter()) {
      writer.addQuads(quads, quads.length / 4);
      return writer.commit(0, null, "loader");
    }
  }

  CheckReport checkConsistency() {
    try (Snapshot snapshot = openSnapshot()) {
      return getService()
          .checkSnapshot(snapshot, Duration.ofSeconds(3), Deadline.createUnlimited());
    }
  }

  String exportText(OptionalLong timestamp) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (Snapshot snapshot = getService().openSnapshot(timestamp)) {
      getService().exportStatements(snapshot, GraphScope.ALL, Deadline.createUnlimited(), output);
    }
    return output.toString(StandardCharsets.UTF_8);
  }

  BackupSummary addBackup(BackupDirectory backups) throws IOException {
    return addBackup(backups, OptionalLong.empty());
  }

  BackupSummary addBackup(BackupDirectory backups, OptionalLong position) throws IOException {
    return backups.addBackup(
        request -> {
          ByteArrayOutputStream output = new ByteArrayOutputStream();
          try (Snapshot snapshot = getService().openSnapshot(position)) {
            getBackupService()
                .streamBackup(
                    snapshot,
                    new Attribution(0, "admin"),
                    new ByteArrayInputStream(request),
                    () -> output,
                    Deadline.createUnlimited());
          }
          return new ByteArrayInputStream(output.toByteArray());
        },
        _ -> {});
  }

  RestoreReport restoreStream(byte[] stream) throws IOException {
    return getBackupService()
        .restoreStream(
            new ByteArrayInputStream(stream), 0, null, "admin", Deadline.createUnlimited());
  }

  @Override
  public void close() {
    backupServices.forEach(BackupService::close);
    services.forEach(AdminService::close);
    loadServices.forEach(LoadService::close);
    bulkWriters.forEach(BulkWriters::close);
    nodes.close();
  }

  /** Lets the second node continue from the job's last checkpoint. */
  void transferJob(long jobId) throws InterruptedException {
    ClusterJob job = getJob(jobId);
    JobState state = JobState.decodeState(job);
    JobState running =
        new JobState(
            state.request(),
            state.start(),
            state.outageTimeoutMillis(),
            JobState.Status.RUNNING,
            "",
            state.tasks(),
            state.checkpoint(),
            null);
    ClusterJob transferred =
        new ClusterJob(
            jobId,
            job.version() + 1,
            nodes.getGateway(1).getNodeId(),
            job.heldPosition(),
            Codecs.of(JobState.class).encode(running),
            job.loadId(),
            0);
    getGateway().getLeaderClient().submitChange(LeaderMethods.PUT_JOB, transferred, TIMEOUT).join();
    while (getJob(jobId).version() < transferred.version()) {
      Thread.sleep(10);
    }
  }

  ClusterJob getJob(long jobId) {
    return getGateway().getClusterState().getMetadata().findJob(jobId);
  }
}

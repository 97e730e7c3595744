package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.apache.jena.graph.Graph;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.ResultSetMgr;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sparql.exec.RowSet;
import org.apache.jena.sparql.exec.RowSetRewindable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.distributed.StageCoordinator;
import org.nunatak.query.table.MemoryLimits;
import org.nunatak.query.text.TextSearch;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.sparql.syntax.DefaultPrefixes;

/** In-process nodes with a service each. Requests go to the nodes in turn. */
final class TestCluster implements AutoCloseable {
  static final String PREFIXES =
      "PREFIX : <http://example.org/> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";

  private final Path directory;
  private final LocalCluster cluster;
  private final List<SparqlService> services = new ArrayList<>();
  private final List<QueryEngine> engines = new ArrayList<>();
  private final List<BulkWriters> writers = new ArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile LongUnaryOperator rowCountDistortion = LongUnaryOperator.identity();

  TestCluster(Path directory, int nodeCount, ClusterSettings settings, Predicate<URI> hostPolicy) {
    this(directory, nodeCount, settings, hostPolicy, 512 << 20);
  }

  TestCluster(
      Path directory,
      int nodeCount,
      ClusterSettings settings,
      Predicate<URI> hostPolicy,
      long queryBytes) {
    this(directory, nodeCount, settings, hostPolicy, queryBytes, FileDisk::new);
  }

  TestCluster(
      Path directory,
      int nodeCount,
      ClusterSettings settings,
      Predicate<URI> hostPolicy,
      long queryBytes,
      Function<Path, Disk> diskFactory) {
    this.directory = directory;
    cluster = LocalCluster.start(directory.resolve("nodes"), nodeCount, settings, diskFactory);
    for (int index = 0; index < nodeCount; index++) {
      Gateway gateway = cluster.getGateway(index);
      Path scratch = getScratchDirectory(index);
      FileDisk disk = new FileDisk(scratch);
      engines.add(
          new QueryEngine(
              gateway,
              new MemoryLimits(queryBytes / 2, 16L << 30, scratch),
              rowCount -> rowCountDistortion.applyAsLong(rowCount)));
      writers.add(new BulkWriters(gateway, disk.openDirectory("loads"), 128 << 20));
      services.add(createService(index, gateway, hostPolicy));
    }
    cluster.waitUntilSettled();
  }

  SparqlService createService(int index, Gateway gateway, Predicate<URI> hostPolicy) {
    return new SparqlService(
        gateway,
        engines.get(index),
        writers.get(index),
        new SparqlSettings(hostPolicy, getScratchDirectory(index), DefaultPrefixes.NONE));
  }

  private Path getScratchDirectory(int index) {
    return directory.resolve("scratch-" + index);
  }

  TestCluster(Path directory, int nodeCount) {
    this(directory, nodeCount, ClusterSettings.DEFAULTS, _ -> false);
  }

  /** Starts a cluster with small ranges and no read copies, so that queries read other nodes. */
  static TestCluster startWithoutCopies(Path directory, int nodeCount) {
    return new TestCluster(
        directory, nodeCount, DifferentialTest.createSettings(1024, 0), _ -> false);
  }

  static RequestOptions createOptions() {
    return createOptions(Duration.ofMinutes(1));
  }

  static RequestOptions createOptions(Duration timeout) {
    return new RequestOptions(
        new Deadline(timeout),
        OptionalLong.empty(),
        null,
        List.of(),
        List.of(),
        false,
        "http://localhost/");
  }

  static RequestOptions createOptions(OptionalLong snapshot, String idempotencyKey) {
    RequestOptions base = createOptions();
    return new RequestOptions(
        base.deadline(), snapshot, idempotencyKey, List.of(), List.of(), false, base.baseIri());
  }

  static RequestOptions createRestrictedOptions(OptionalLong snapshot, GraphScope readableGraphs) {
    RequestOptions base = createOptions();
    return new RequestOptions(
        base.deadline(),
        snapshot,
        null,
        List.of(),
        List.of(),
        false,
        base.baseIri(),
        "restricted",
        GraphAccess.createReadOnly(readableGraphs),
        false);
  }

  List<StageCoordinator> getCoordinators() {
    return engines.stream().map(QueryEngine::getCoordinator).toList();
  }

  /** Makes all nodes plan with row counts from {@code distortion}. */
  void setRowCountDistortion(LongUnaryOperator distortion) {
    rowCountDistortion = distortion;
  }

  /** Runs queries until every node has read copies of statements. */
  void waitUntilCopied() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    for (int index = 0; index < services.size(); index++) {
      while (cluster.getGateway(index).getReadCopies().getStatistics().statementBytes() == 0) {
        assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
        runQuery(
            "SELECT * { ?s ?p ?o . ?o ?q ?r . ?t ?p ?r } LIMIT 1",
            ResultFormat.TSV,
            createOptions());
        Thread.sleep(1);
      }
    }
  }

  void waitUntilCopiesApply(long snapshot) {
    for (int index = 0; index < services.size(); index++) {
      assertThat(cluster.getGateway(index).getReadCopies().waitForApplied(snapshot))
          .succeedsWithin(Duration.ofMinutes(1));
    }
  }

  /** Plans forced stages, which polls the other nodes, until every node would use read copies. */
  void waitForCopyHolders() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (!getCoordinators().stream().allMatch(StageCoordinator::hasCopyHolders)) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
      explainQuery("SELECT * { ?s ?p ?o . ?o ?q ?r }");
      Thread.sleep(10);
    }
  }

  long countTextSearches() {
    return getTextSearches().stream().mapToLong(TextSearch::getSearchCount).sum();
  }

  void waitUntilIndexed() throws InterruptedException {
    while (getTextSearches().stream().anyMatch(node -> node.countUnindexedTerms() > 0)) {
      Thread.sleep(10);
    }
  }

  List<TextSearch> getTextSearches() {
    return engines.stream().map(QueryEngine::getTextSearch).toList();
  }

  BulkWriters getWriters(int index) {
    return writers.get(index);
  }

  LocalCluster getCluster() {
    return cluster;
  }

  SparqlService getService(int index) {
    return services.get(index);
  }

  SparqlService getService() {
    return services.get(requestCount.getAndIncrement() % services.size());
  }

  long runUpdate(String text) {
    return runUpdate(text, createOptions());
  }

  long runUpdate(String text, RequestOptions options) {
    return Futures.await(getService().executeUpdate(PREFIXES + text, options));
  }

  byte[] runQuery(String text, ResultFormat format, RequestOptions options) {
    SparqlService service = getService();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    service.executeQuery(
        service.parseQuery(PREFIXES + text, options),
        options,
        format,
        (data, length, _) -> body.write(data, 0, length));
    return body.toByteArray();
  }

  String explainQuery(String text) {
    return formatPlan(text, false);
  }

  String analyzeQuery(String text) {
    return formatPlan(text, true);
  }

  private String formatPlan(String text, boolean analyze) {
    SparqlService service = getService();
    RequestOptions options = createOptions();
    return service.explainQuery(service.parseQuery(PREFIXES + text, options), options, analyze);
  }

  RowSetRewindable selectRows(String text, RequestOptions options) {
    byte[] body = runQuery(text, ResultFormat.JSON, options);
    return RowSet.adapt(ResultSetMgr.read(new ByteArrayInputStream(body), ResultSetLang.RS_JSON))
        .rewindable();
  }

  /** Returns the TSV rows without the header, with spaces for tabs and ":" for the namespace. */
  List<String> selectLines(String text) {
    return selectLines(text, createOptions());
  }

  List<String> selectLines(String text, RequestOptions options) {
    String body = new String(runQuery(text, ResultFormat.TSV, options), StandardCharsets.UTF_8);
    String compact = body.replaceAll("<http://example.org/([^>]*)>", ":$1").replace('\t', ' ');
    List<String> lines = Splitter.on('\n').splitToList(compact);
    return lines.subList(1, lines.size() - 1);
  }

  Graph constructGraph(String text) {
    byte[] body = runQuery(text, ResultFormat.N_TRIPLES, createOptions());
    return RDFParser.source(new ByteArrayInputStream(body)).lang(Lang.NTRIPLES).toGraph();
  }

  @Override
  public void close() {
    engines.forEach(QueryEngine::close);
    writers.forEach(BulkWriters::close);
    cluster.close();
  }
}

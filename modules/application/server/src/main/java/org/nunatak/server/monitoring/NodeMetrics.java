package org.nunatak.server.monitoring;

import com.google.common.base.Suppliers;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.dictionary.TermAttachments;
import org.nunatak.node.Node;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.ClusterSummary;
import org.nunatak.replica.DamageStatistics;
import org.nunatak.server.http.HttpDispatcher;
import org.nunatak.storage.StoreMaintenance;

/** The gauges of one node. Those that come from the leader are NaN while there is none. */
public final class NodeMetrics implements AutoCloseable {
  private static final Duration STATUS_CACHE_DURATION = Duration.ofSeconds(2);

  /** Lets the gauges of one scrape share a report, whose creation reads every range. */
  private static final Duration REPORT_CACHE_DURATION = Duration.ofMillis(250);

  private final MeterRegistry registry;
  private final JvmGcMetrics collectorMetrics = new JvmGcMetrics();

  public NodeMetrics(
      MeterRegistry registry, Node node, StatusService statusService, HttpDispatcher dispatcher) {

    this.registry = registry;
    List.of(
            collectorMetrics,
            new JvmMemoryMetrics(),
            new MemoryMetrics(node.getGateway().getMemory()),
            new ControlPlaneMetrics(node),
            new BackgroundMetrics(node.getGateway().getBackgroundScheduler()),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    addGauge("ready", "1 if this node serves requests", () -> node.isReady() ? 1 : 0);
    addGauge("requests.active", "Requests in progress", dispatcher::getActiveRequestCount);

    addCopyGauges(node.getGateway().getReadCopies());
    addTermCounters(node.getGateway().getTermResolver().getTermAttachments());
    addStoreGauges(
        Suppliers.memoizeWithExpiration(
            node.getStoreMaintenance()::getStatistics, STATUS_CACHE_DURATION));

    addDamageGauges(node::getDamageStatistics);

    Supplier<Optional<ClusterSummary>> summary =
        Suppliers.memoizeWithExpiration(statusService::fetchSummary, STATUS_CACHE_DURATION);
    Supplier<Optional<ClusterStatus>> status =
        () ->
            summary
                .get()
                .map(
                    cluster -> cluster.toStatus(node.getGateway().getClusterState().getMetadata()));
    addGauge(
        status,
        "cluster.settled",
        "1 if all nodes are reachable and all data is fully replicated",
        cluster -> cluster.isSettled() ? 1 : 0);
    addGauge(
        status, "cluster.nodes", "Members", cluster -> cluster.metadata().listMembers().size());
    addGauge(
        summary,
        "cluster.nodes.unreachable",
        "Members that the leader does not hear from",
        ClusterSummary::unreachableNodeCount);
    addGauge(status, "cluster.ranges", "Ranges", cluster -> cluster.metadata().ranges().size());
    addGauge(
        status,
        "cluster.ranges.moving",
        "Ranges whose replicas are changing",
        cluster ->
            cluster.metadata().ranges().stream().filter(range -> !range.isSettled()).count());
    addGauge(
        status, "cluster.loads", "Open bulk loads", cluster -> cluster.metadata().loads().size());
    addGauge(
        status,
        "cluster.snapshot",
        "The timestamp that a new query reads",
        cluster -> cluster.metadata().getCurrentTimestamp(cluster.snapshot()));
    addGauge(
        status,
        "cluster.oldest.snapshot",
        "The oldest timestamp that can be read",
        cluster -> cluster.metadata().getOldestTimestamp());
    addGauge(
        status,
        "cluster.log.bytes",
        "Size of the retained commit log",
        ClusterStatus::retainedLogBytes);

    Supplier<Optional<StatusReport.NodeReport>> report =
        Suppliers.memoizeWithExpiration(
            () ->
                status.get().stream()
                    .flatMap(cluster -> StatusReports.createNodeReports(cluster).stream())
                    .findAny(),
            REPORT_CACHE_DURATION);
    addGauge(
        report,
        "leader",
        "1 if this node leads the log",
        self -> self.logRole().equals("leader") ? 1 : 0);
    addGauge(
        report,
        "replica.lag",
        "Committed log records that this node has not applied",
        StatusReport.NodeReport::replicaLag);
    addGauge(
        report, "replicas", "Range replicas on this node", StatusReport.NodeReport::rangeCount);
    addGauge(
        report,
        "stored.bytes",
        "Size of this node's replicas",
        StatusReport.NodeReport::storedBytes);
    addGauge(
        report,
        "disk.usable.bytes",
        "Free space in the data directory",
        StatusReport.NodeReport::usableDiskBytes);
    addGauge(
        report,
        "read.work",
        "Index seeks per second, with scanned rows as fractions of one",
        StatusReport.NodeReport::readWorkPerSecond);
  }

  @Override
  public void close() {
    collectorMetrics.close();
  }

  private void addTermCounters(TermAttachments attachments) {
    FunctionCounter.builder(
            "nunatak.stored.terms.hits", attachments, TermAttachments::getAttachedTermCount)
        .description("Terms that were sent together with their rows")
        .register(registry);
    FunctionCounter.builder(
            "nunatak.stored.terms.misses", attachments, TermAttachments::getMissingTermCount)
        .description("Terms that the rows of a reply did not store")
        .register(registry);
  }

  private void addDamageGauges(Supplier<DamageStatistics> damage) {
    addGauge(
        "scrub.bytes",
        "Bytes scrubbed since the node started",
        () -> damage.get().scrubbedByteCount());
    addGauge(
        "scrub.passes",
        "Complete scrubs since the node started",
        () -> damage.get().scrubPassCount());
    addGauge(
        "damage.repairs",
        "Repairs of damaged files begun while the node was running",
        () -> damage.get().repairCount());
    addGauge(
        "damage.unrepaired",
        "1 if the node has damaged files that no reachable node can replace",
        () -> damage.get().hasUnrepairedDamage() ? 1 : 0);
  }

  private void addCopyGauges(ReadCopies copies) {
    addGauge(
        "copies.statement.bytes",
        "Statements in read copies",
        () -> copies.getStatistics().statementBytes());
    addGauge(
        "copies.term.bytes",
        "Lexicon files in read copies",
        () -> copies.getStatistics().termBytes());
    addGauge(
        "copies.budget.bytes",
        "What the read copies may take, or 0 while there are none",
        () -> copies.getStatistics().budgetBytes());
    addGauge(
        "copies.filling",
        "1 while planned read copies are being fetched",
        () -> copies.getStatistics().isFilling() ? 1 : 0);
  }

  private void addStoreGauges(Supplier<StoreMaintenance.Statistics> store) {
    addGauge(
        "store.current.bytes",
        "Segments that new snapshots read",
        () -> store.get().currentBytes());
    addGauge(
        "store.history.bytes",
        "Segments that only old snapshots read",
        () -> store.get().historyBytes());
    addGauge(
        "store.memtable.bytes",
        "Versions that are not in segments yet",
        () -> store.get().memtableBytes());
    addGauge(
        "store.depth",
        "Mean number of segment runs that a seek consults",
        () -> store.get().meanDepth());
    addGauge(
        "store.compacted.rows",
        "Rows compacted since the node started",
        () -> store.get().compactedRowCount());
  }

  private <T> void addGauge(
      Supplier<Optional<T>> source,
      String name,
      String description,
      Function<T, @Nullable Number> value) {
    addGauge(name, description, () -> source.get().map(value).orElse(Double.NaN));
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("nunatak." + name, value).description(description).register(registry);
  }
}

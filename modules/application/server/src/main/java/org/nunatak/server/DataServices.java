package org.nunatak.server;

import com.google.common.io.Closer;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.GraphExporter;
import org.nunatak.admin.OutputOrder;
import org.nunatak.admin.backup.BackupService;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.service.LoadService;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.node.Node;
import org.nunatak.query.CatalogRefresher;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.distributed.StageCoordinator;
import org.nunatak.query.text.TextSearch;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.http.GrantAuthorizer;
import org.nunatak.server.http.KeyRefusals;
import org.nunatak.server.http.Routes;
import org.nunatak.server.http.SiteGuard;
import org.nunatak.server.monitoring.JobMetrics;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.monitoring.StatementCounter;
import org.nunatak.server.monitoring.TrafficMetrics;
import org.nunatak.server.protocol.BrowseRoutes;
import org.nunatak.server.protocol.ChangeResponses;
import org.nunatak.server.protocol.GraphStoreRoutes;
import org.nunatak.server.protocol.HeldLoadFinder;
import org.nunatak.server.protocol.SnapshotTimeResolver;
import org.nunatak.server.protocol.SparqlRoutes;
import org.nunatak.server.settings.SharedSettings;
import org.nunatak.sparql.SparqlService;
import org.nunatak.sparql.SparqlSettings;

/** The query, update, load and administration services of one node, and their routes. */
final class DataServices implements AutoCloseable {
  /** A body that is read whole must fit in the heap several times, beside everything else. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 16;

  /** The sorters and parser threads that all loads share. */
  private static final int LOAD_HEAP_PERCENT = 14;

  private final Closer closer = Closer.create();
  private final LoadService loadService;
  private final SparqlService sparqlService;
  private final StatementCounter statementCounter;

  DataServices(
      Node node,
      SharedSettings settings,
      DataDirectory dataDirectory,
      byte[] loadSecret,
      RunningRequests runningRequests,
      MeterRegistry registry,
      Routes routes)
      throws IOException {
    Gateway gateway = node.getGateway();
    BulkWriters bulkWriters =
        new BulkWriters(
            gateway,
            dataDirectory.createScratchDisk("load"),
            gateway.getMemory().getHeapBytes() / 100 * LOAD_HEAP_PERCENT);
    closer.register(bulkWriters::close);
    bulkWriters.getDocumentEncoder().setNodeContexts(settings.readJsonLdContexts());
    bulkWriters.setGuaranteedRate(settings.guaranteedLoadRate);
    gateway.getOverloadController().setLatencyTarget(settings.queryLatencyTarget);
    node.setScrubInterval(settings.scrubInterval);
    node.getStoreMaintenance().setLoadThreadLimit(bulkWriters::getMergeThreadLimit);
    GraphScanner graphScanner = new GraphScanner(gateway);
    closer.register(graphScanner::close);
    loadService =
        new LoadService(bulkWriters, graphScanner, settings.loadTimeout, node::isReady, loadSecret);
    closer.register(loadService::close);
    new LoadRoutes(loadService).addTo(routes);

    QueryEngine queryEngine =
        new QueryEngine(
            gateway,
            dataDirectory.createScratchDirectory("query"),
            dataDirectory.getScratchPath("text-index"));

    closer.register(queryEngine::close);
    CatalogRefresher catalogRefresher = new CatalogRefresher(gateway, queryEngine);
    closer.register(catalogRefresher::close);
    catalogRefresher.start();
    TextSearch textSearch = queryEngine.getTextSearch();
    textSearch.setEnabled(settings.textIndex);
    FunctionCounter.builder("nunatak.text.searches", textSearch, TextSearch::getSearchCount)
        .description("Searches of the text index by this node's queries")
        .register(registry);
    Gauge.builder("nunatak.text.index.bytes", textSearch, TextSearch::getByteCount)
        .description("Size of this node's text index")
        .register(registry);
    Gauge.builder("nunatak.text.unindexed.terms", textSearch, TextSearch::countUnindexedTerms)
        .description("Terms on this node that its text index does not cover yet")
        .register(registry);
    FunctionCounter.builder("nunatak.text.copied.terms", textSearch, TextSearch::getCopiedTermCount)
        .description("Terms whose text index this node has copied from their primary")
        .register(registry);
    StageCoordinator coordinator = queryEngine.getCoordinator();
    coordinator.setMode(settings.distributedQueries);
    FunctionCounter.builder(
            "nunatak.query.fragments", coordinator, StageCoordinator::getFinishedFragmentCount)
        .description("Parts of this node's queries that ran in stages")
        .register(registry);
    FunctionCounter.builder(
            "nunatak.query.fragment.failures", coordinator, StageCoordinator::getFailedAttemptCount)
        .description("Attempts at such a part that had to be repeated")
        .register(registry);
    sparqlService =
        new SparqlService(
            gateway,
            queryEngine,
            bulkWriters,
            new SparqlSettings(
                settings.getRemoteHostPolicy()::isAllowed,
                dataDirectory.createScratchDirectory("download"),
                settings.readDefaultPrefixes()));
    sparqlService.setScanServer(loadService.getScanServer());
    TrafficMetrics trafficMetrics = new TrafficMetrics(registry);
    sparqlService.setTraceListener(trafficMetrics::recordQuery);
    sparqlService.setPhaseListener(trafficMetrics::recordPhases);
    int bodyByteLimit =
        (int)
            Math.min(
                settings.maximumRequestBytes,
                gateway.getMemory().getHeapBytes() / HEAP_BYTES_PER_BODY_BYTE);
    SnapshotTimeResolver timeResolver =
        new SnapshotTimeResolver(
            gateway.getCommitHistory(), gateway.getTimelines(), gateway.getNamedSnapshots());
    new SnapshotRoutes(gateway, timeResolver, runningRequests).addTo(routes);
    routes.setGrantAuthorizer(new GrantAuthorizer(gateway.getAccess(), gateway.getMemory()));
    routes.setClusterVersionSource(
        () -> gateway.getTransport().getClusterVersion().getActiveVersion());
    routes.setSiteGuard(new SiteGuard(gateway.getTimelines().getSite()));
    routes.setTicketSource(gateway::getSnapshotTicket);
    routes.setKeyWatcher(
        () -> gateway.getLeaderTracker().getExpiredKeyPosition().orElse(Routes.NO_POSITION),
        gateway::watchKey);
    routes.setKeyRefusals(new KeyRefusals(gateway));
    OutputOrder outputOrder = new OutputOrder(gateway, queryEngine::createMemory);
    AdminService adminService = new AdminService(gateway, bulkWriters, outputOrder);
    closer.register(adminService::close);
    ChangeResponses changeResponses = new ChangeResponses(gateway, adminService);
    new SparqlRoutes(
            sparqlService,
            changeResponses,
            new HeldLoadFinder(gateway),
            timeResolver,
            gateway.getTimelines(),
            runningRequests,
            settings,
            bodyByteLimit,
            gateway.getOverloadController())
        .addTo(routes);
    new BrowseRoutes(sparqlService, timeResolver, gateway.getTimelines(), runningRequests, settings)
        .addTo(routes);
    statementCounter = new StatementCounter(sparqlService, gateway.getMemory());

    BackupService backupService =
        new BackupService(
            adminService,
            bulkWriters,
            loadService.getShuffleServer(),
            graphScanner,
            settings.createStorageRoots());
    closer.register(backupService::close);
    JobMetrics.registerMetrics(backupService.getJobs(), gateway, registry);
    AdminRoutes adminRoutes =
        new AdminRoutes(
            adminService,
            adminService.createUndoService(loadService.getScanServer()),
            changeResponses,
            new GraphExporter(gateway, graphScanner, outputOrder),
            timeResolver,
            gateway.getTimelines(),
            runningRequests);
    adminRoutes.addTo(routes);
    new HeldLoadRoutes(
            gateway,
            adminRoutes,
            changeResponses,
            sparqlService.getPreviews(),
            bulkWriters.getShapes(),
            settings)
        .addTo(routes);
    new ShapeRoutes(adminRoutes, bulkWriters.getShapes().getAdministration()).addTo(routes);
    new HistoryRoutes(adminRoutes, adminService.getHistory()).addTo(routes);
    new StandbyRoutes(adminRoutes, backupService.createStandbyService()).addTo(routes);
    new BackupRoutes(adminRoutes, backupService).addTo(routes);
    new GraphStoreRoutes(
            sparqlService.getGraphStore(),
            changeResponses,
            timeResolver,
            gateway.getTimelines(),
            runningRequests,
            settings,
            bodyByteLimit,
            adminRoutes.createExportHandler(/* emptyGraphStatus= */ 404))
        .addTo(routes);
  }

  StatementCounter getStatementCounter() {
    return statementCounter;
  }

  LoadService getLoadService() {
    return loadService;
  }

  SparqlService getSparqlService() {
    return sparqlService;
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}

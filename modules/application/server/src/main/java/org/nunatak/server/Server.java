package org.nunatak.server;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;
import org.nunatak.node.Node;
import org.nunatak.node.NodeFactory;
import org.nunatak.node.NodeSettings;
import org.nunatak.node.StartingNode;
import org.nunatak.rpc.NettyTransport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.runtime.admission.UserLimits;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.server.files.BallastFile;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.files.InitializationRequest;
import org.nunatak.server.http.AccessPolicy;
import org.nunatak.server.http.ConnectionTimeouts;
import org.nunatak.server.http.HttpDispatcher;
import org.nunatak.server.http.HttpListener;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.CommitMetrics;
import org.nunatak.server.monitoring.NodeMetrics;
import org.nunatak.server.monitoring.RequestMetrics;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.monitoring.StatusService;
import org.nunatak.server.monitoring.TrafficMetrics;
import org.nunatak.server.security.CertificateMonitor;
import org.nunatak.server.security.NodeCredentials;
import org.nunatak.server.security.OidcAuthenticator;
import org.nunatak.server.security.PemFiles;
import org.nunatak.server.security.UserDirectory;
import org.nunatak.server.security.UserFile;
import org.nunatak.server.settings.NodeAddresses;
import org.nunatak.server.settings.OidcSettings;
import org.nunatak.server.settings.ServerSettings;
import org.nunatak.server.settings.SharedSettings;
import org.nunatak.server.settings.UserLimitRules;
import org.nunatak.server.web.SessionRoutes;
import org.nunatak.server.web.WebPageRoutes;
import org.nunatak.sparql.SparqlService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node with its HTTP interface. */
public final class Server implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration DISK_POLL_INTERVAL = Duration.ofMillis(10);

  /** Lets load balancers read a weight of 0, so that no request meets a closing connection. */
  private static final Duration DRAIN_DELAY = Duration.ofSeconds(1);

  /** Half is for statements and half for terms. Both are in the system reserve. */
  private static final int MEMTABLE_HEAP_PERCENT = 16;

  /** The caches of terms and rows, and the memtables of read copies. */
  private static final int CACHE_HEAP_PERCENT = 14;

  private static final int CORES_PER_EVENT_LOOP = 6;

  private final ServerSettings settings;
  private final NodeMemory memory;
  private final NodeAddresses addresses;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final CompletableFuture<@Nullable Void> decommissionFuture = new CompletableFuture<>();

  /** Closes resources in the reverse order of their creation. */
  private final Closer closer = Closer.create();

  private @Nullable HttpListener listener;
  private @Nullable SparqlService sparqlService;
  private volatile @Nullable Node node;
  private DoubleSupplier remainingWarmUp = () -> 0;
  private @Nullable UserDirectory userDirectory;
  private volatile boolean closed;

  public Server(ServerSettings settings, NodeMemory memory) throws IOException {
    this.settings = settings;
    this.memory = memory;
    this.addresses = NodeAddresses.resolveAddresses(settings);
  }

  /**
   * Opens the data directory, listens, and creates or joins the cluster. The caller must close the
   * server even if this fails.
   *
   * @param haltHandler is called if the node must stop at once, as after a disk failure
   * @return a future that completes when the node is a member and its routes are served
   */
  public synchronized CompletableFuture<Void> start(Consumer<Throwable> haltHandler)
      throws IOException {
    // Jena's classes initialize each other in cycles, which deadlock if two threads begin at once.
    // So this overlaps only with the setup of the network, which uses none of them.
    CompletableFuture<Void> jenaInitialization =
        CompletableFuture.runAsync(JenaSystem::init, task -> Thread.ofPlatform().start(task));
    SharedSettings shared = settings.shared;
    NodeCredentials credentials =
        shared.credentialsDirectory == null
            ? null
            : NodeCredentials.findCredentials(shared.credentialsDirectory);
    DataDirectory dataDirectory = new DataDirectory(settings.getDataDirectory());
    closer.register(dataDirectory::close);
    DataDirectory copyDirectory =
        settings.copyDirectory == null ? null : new DataDirectory(settings.copyDirectory);
    if (copyDirectory != null) {
      closer.register(copyDirectory::close);
    }
    closer.register(this::closeNode);

    if (credentials != null) {
      monitorCertificates(credentials);
    }

    RequestMetrics requestMetrics = new RequestMetrics(registry, shared.slowQueryThreshold);
    HttpDispatcher dispatcher =
        new HttpDispatcher(
            createAccessPolicy(credentials),
            shared.maximumRequestCount,
            memory,
            requestMetrics::recordRequest);
    listener =
        new HttpListener(
            shared.host,
            settings.port,
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EVENT_LOOP),
            readHttpsKeyManagers(credentials),
            new ConnectionTimeouts(shared.idleTimeout, shared.stallTimeout),
            dispatcher);

    SystemEnvironment environment =
        new SystemEnvironment(dataDirectory.getDisk(), memory, haltHandler);
    closer.register(environment::close);
    environment
        .getDiskSpaceMonitor()
        .setReserveReleaser(BallastFile.getPath(dataDirectory).toFile()::delete);
    environment
        .getDiskSpaceMonitor()
        .setVoteReserveReleaser(BallastFile.getVoteReservePath(dataDirectory).toFile()::delete);
    if (copyDirectory != null) {
      environment.setCopyDisk(copyDirectory.getDisk());
    }
    environment.startReadProbe(
        settings.getDataDirectory().resolve(NodeFactory.IDENTITY_FILE_NAME),
        dispatcher::failBlockedRequests);
    environment.setCommitTimer(new CommitMetrics(registry));
    environment.setRemainingWarmUp(remainingWarmUp);
    if (shared.weightAgentEnabled) {
      closer.register(
          new WeightAgent(
              shared.host,
              settings.port + ServerSettings.AGENT_PORT_OFFSET,
              this::computeWeightPercent));
    }
    NettyTransport transport =
        new NettyTransport(
            NettyTransport.Options.of(shared.host, settings.getInternalPort())
                .withMemory(memory)
                .withClientSignal(environment.getOverloadController()::isServingClients)
                .withTls(credentials == null ? null : credentials.readMutualTls())
                .withAddedRoundTrip(
                    Objects.requireNonNullElse(shared.addedRoundTrip, Duration.ZERO)),
            TrafficMetrics.createCounters(registry));
    closer.register(transport::close);
    // The transport waits for its threads, and one that waits for disk space ends only with this.
    closer.register(() -> {
      if (environment.getDiskSpaceMonitor().isFull()) {
        environment.close();
      }
    });
    jenaInitialization.join();
    // A mistake in the file stops the node before it joins a cluster.
    var _ = shared.readDefaultPrefixes();
    StartingNode startingNode = NodeFactory.start(environment, transport, createNodeSettings());
    InitializationRoute initializationRoute = new InitializationRoute(startingNode);
    dispatcher.setRoutes(initializationRoute.createStartupRoutes());
    if (InitializationRequest.isPresent(dataDirectory.getDisk())) {
      startingNode.initializeClusterWithRetries();
    }
    return startingNode
        .getNodeFuture()
        .thenAcceptAsync(
            startedNode -> {
              try {
                serveNode(
                    startedNode, initializationRoute, dataDirectory, dispatcher, requestMetrics);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            Thread::startVirtualThread);
  }

  /** Sets the source of {@link SystemEnvironment#getRemainingWarmUp}. Must precede the start. */
  public void setRemainingWarmUp(DoubleSupplier supplier) {
    remainingWarmUp = supplier;
  }

  private int computeWeightPercent() {
    Node startedNode = node;
    return WeightAgent.computeWeightPercent(
        startedNode == null || closed ? null : startedNode.getGateway(),
        remainingWarmUp.getAsDouble());
  }

  public String getUrl() {
    return addresses.httpUrl();
  }

  /** Completes when the node has been decommissioned and should be closed. */
  public CompletableFuture<@Nullable Void> getDecommissionFuture() {
    return decommissionFuture;
  }

  synchronized Node getNode() {
    return requireNonNull(node, "the node has not started");
  }

  /** Finishes the requests in progress, hands over the leadership and releases everything. */
  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    try {
      finishRequests();
      if (node != null && !decommissionFuture.isDone()) {
        prepareShutdown(node);
      }
    } catch (CompletionException e) {
      LOGGER.warn("Stopping without a handover: {}", e.getMessage());
    } finally {
      closer.close();
    }
  }

  /** Does not wait for disk space, because the next start replays what the checkpoint lacks. */
  private static void prepareShutdown(Node node) {
    CompletableFuture<Void> preparation =
        node.prepareShutdown().orTimeout(HANDOVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    while (!preparation.isDone()) {
      if (node.isDiskFull()) {
        LOGGER.warn("Stopping without a checkpoint, because the disk is full");
        return;
      }
      Uninterruptibles.sleepUninterruptibly(DISK_POLL_INTERVAL);
    }
    preparation.join();
  }

  /** The clients of other nodes may be reading results that this node computes. */
  private void finishRequests() {
    if (settings.shared.weightAgentEnabled && node != null) {
      Uninterruptibles.sleepUninterruptibly(DRAIN_DELAY);
    }
    Deadline deadline = new Deadline(settings.shared.shutdownTimeout);
    if (sparqlService != null) {
      sparqlService.refuseForwardedQueries();
    }
    if (listener != null) {
      listener.stop(settings.shared.shutdownTimeout);
    }
    if (sparqlService != null) {
      sparqlService.waitForForwardedQueries(deadline);
    }
  }

  private synchronized void serveNode(
      Node startedNode,
      InitializationRoute initializationRoute,
      DataDirectory dataDirectory,
      HttpDispatcher dispatcher,
      RequestMetrics requestMetrics)
      throws IOException {
    if (closed) {
      startedNode.close();
      return;
    }
    node = startedNode;
    InitializationRequest.deleteRequest(dataDirectory.getDisk());
    Routes routes = new Routes();
    initializationRoute.addTo(routes);
    RunningRequests runningRequests = new RunningRequests(settings.shared.maximumRequestTimeout);
    DataServices services =
        new DataServices(
            startedNode,
            settings.shared,
            dataDirectory,
            readLoadSecret(),
            runningRequests,
            registry,
            routes);
    closer.register(services::close);
    sparqlService = services.getSparqlService();
    StatusService statusService =
        new StatusService(
            startedNode,
            getUrl(),
            runningRequests,
            dispatcher::hasRequest,
            dispatcher::listRequestDigests,
            requestMetrics,
            services.getLoadService());
    routes.setRequestDigestLookup(statusService::hasRequestDigest);
    closer.register(new NodeMetrics(registry, startedNode, statusService, dispatcher)::close);
    new OperationRoutes(
            startedNode,
            statusService,
            services.getStatementCounter(),
            registry,
            this::computeWeightPercent)
        .addTo(routes);
    new RoleRoutes(startedNode.getGateway().getAccess(), userDirectory, runningRequests)
        .addTo(routes);
    WebPageRoutes.addTo(routes);
    new SessionRoutes(
            settings.shared,
            settings.shared.readDefaultPrefixes().getIris(),
            userDirectory != null,
            startedNode.getGateway())
        .addTo(routes);
    dispatcher.setRoutes(routes);
    startedNode
        .getDecommissionFuture()
        .thenRunAsync(() -> finishDecommission(dataDirectory), Thread::startVirtualThread);
    LOGGER
        .atInfo()
        .addKeyValue("url", getUrl())
        .addKeyValue("node", Long.toString(startedNode.getGateway().getNodeId()))
        .addKeyValue("uptime_ms", ManagementFactory.getRuntimeMXBean().getUptime())
        .log("Listening");
  }

  private void finishDecommission(DataDirectory dataDirectory) {
    try {
      dataDirectory.markDecommissioned();
      decommissionFuture.complete(null);
    } catch (IOException e) {
      decommissionFuture.completeExceptionally(e);
    }
  }

  private void closeNode() {
    if (node != null) {
      node.close();
    }
  }

  private NodeSettings createNodeSettings() {
    long memtableBytes = memory.getHeapBytes() / 100 * MEMTABLE_HEAP_PERCENT;
    // These keep to their sizes by flushing, so all of that is reserved from the start.
    memory
        .getSystemAccount()
        .openChild("memtables and the log's tail")
        .forceReserveBytes(
            memtableBytes + SizeLimit.LOG_TAIL.getValue() + SizeLimit.UNSYNCED_WRITES.getValue());
    return new NodeSettings(
        addresses.advertisedHost(),
        settings.getInternalPort(),
        addresses.httpUrl(),
        settings.shared.zone,
        addresses.seeds(),
        addresses.isStandalone(),
        memtableBytes / 2,
        memtableBytes / 2,
        Math.min(
            memory.getHeapBytes() / 100 * CACHE_HEAP_PERCENT,
            Objects.requireNonNullElse(settings.shared.cacheBytes, Long.MAX_VALUE)),
        settings.shared.toClusterSettings(memory.getHeapBytes()));
  }

  private AccessPolicy createAccessPolicy(@Nullable NodeCredentials credentials)
      throws IOException {
    Set<String> allowedHosts =
        Stream.concat(
                Stream.of("localhost", addresses.advertisedHost()),
                settings.shared.allowedHosts.stream())
            .map(host -> host.toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());
    Set<String> allowedOrigins = Set.copyOf(settings.shared.allowedOrigins);
    UserLimitRules limits = new UserLimitRules(settings.shared.userLimits);
    if (credentials == null) {
      memory.getUsers().updateLimits(address -> limits.findLimits(address, Role.ADMIN));
      return new AccessPolicy(null, Role.ADMIN, allowedOrigins, allowedHosts);
    }
    UserFile users = credentials.readUsers();
    OidcSettings oidc = settings.shared.oidc;
    UserDirectory directory =
        new UserDirectory(
            users,
            oidc.issuer == null ? null : new OidcAuthenticator(oidc),
            settings.shared.anonymousRole);
    userDirectory = directory;
    Function<String, UserLimits> limitSource =
        name -> {
          // The account of an anonymous client is named after its address.
          Role role = directory.findRole(name);
          return limits.findLimits(name, role == Role.NONE ? directory.anonymousRole() : role);
        };
    repeatTask(
        () -> {
          users.reloadIfChanged();
          memory.getUsers().updateLimits(limitSource);
        },
        UserFile.RELOAD_INTERVAL);
    return new AccessPolicy(directory, settings.shared.anonymousRole, allowedOrigins, allowedHosts);
  }

  /** A node without credentials has no restricted users, and so needs no secret. */
  private byte[] readLoadSecret() throws IOException {
    Path directory = settings.shared.credentialsDirectory;
    return directory == null
        ? new byte[0]
        : NodeCredentials.findCredentials(directory).readSharedSecret();
  }

  private void monitorCertificates(NodeCredentials credentials) throws IOException {
    CertificateMonitor monitor =
        new CertificateMonitor(credentials, settings.shared.httpsCertificateFile);
    monitor.addGauges(registry);
    repeatTask(monitor::logWarnings, CertificateMonitor.WARNING_INTERVAL);
  }

  private void repeatTask(Runnable task, Duration interval) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    closer.register(executor::shutdownNow);
    executor.scheduleWithFixedDelay(task, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  private @Nullable KeyManagerFactory readHttpsKeyManagers(@Nullable NodeCredentials credentials)
      throws IOException {
    SharedSettings shared = settings.shared;
    if (shared.httpsCertificateFile != null && shared.httpsKeyFile != null) {
      return PemFiles.readKeyManagers(shared.httpsCertificateFile, shared.httpsKeyFile);
    }
    return credentials != null && shared.httpsEnabled ? credentials.readKeyManagers() : null;
  }
}

package org.nunatak.server.monitoring;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.backup.StandbyReport;
import org.nunatak.load.service.LoadService;
import org.nunatak.node.Node;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.ClusterSummary;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.nunatak.server.monitoring.StatusReport.LatencyHistogram;
import org.nunatak.server.monitoring.StatusReport.LoadReport;
import org.nunatak.server.monitoring.StatusReport.NodeReport;
import org.nunatak.server.monitoring.StatusReport.RequestReport;
import org.nunatak.server.monitoring.StatusReport.StatementCount;

/** Collects the status of the cluster from the leader, and what is running from every node. */
public final class StatusService {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SETTLED_CACHE_DURATION = Duration.ofMillis(50);
  private static final Duration DIGEST_CACHE_DURATION = Duration.ofSeconds(1);
  private static final long NO_LEADER = 0;

  /** What one node is doing. */
  public record Activity(
      List<RequestReport> requests,
      List<StatusReport.UserReport> users,
      List<LoadReport> loads,
      Map<String, LatencyHistogram> latencies) {}

  /** Asks a node to cancel one of its requests or loads on behalf of {@code principal}. */
  public record Cancellation(long requestId, Principal principal) {}

  private static final RpcMethod<Empty, Activity> GET_ACTIVITY =
      RpcMethod.of("server.getActivity", Empty.class, Activity.class);
  private static final RpcMethod<Cancellation, Boolean> CANCEL_REQUEST =
      RpcMethod.of("server.cancelRequest", Cancellation.class, Boolean.class);

  private static final RpcMethod<String, Boolean> HAS_REQUEST =
      RpcMethod.of("server.hasRequest", String.class, Boolean.class);

  private static final RpcMethod<Empty, long[]> LIST_REQUEST_DIGESTS =
      RpcMethod.of("server.listRequestDigests", Empty.class, long[].class);

  private final Node node;
  private final Predicate<String> requestIdLookup;

  /** Anybody may ask whether the cluster has settled, so the leader is asked at a bounded rate. */
  private final Supplier<Boolean> settledSupplier =
      Suppliers.memoizeWithExpiration(() -> confirmSettled(), SETTLED_CACHE_DURATION);

  private final Supplier<CompletableFuture<ClusterStatus>> recentStatusSupplier =
      Suppliers.memoizeWithExpiration(() -> requestStatus(), SETTLED_CACHE_DURATION);

  /** Searching these needs no valid credentials, so all probes share calls at a bounded rate. */
  private final Supplier<Collection<long[]>> requestDigestsSupplier =
      Suppliers.memoizeWithExpiration(() -> fetchRequestDigests(), DIGEST_CACHE_DURATION);

  public StatusService(
      Node node,
      String url,
      RunningRequests requests,
      Predicate<String> requestIdLookup,
      Supplier<long[]> localDigestsSupplier,
      RequestMetrics metrics,
      LoadService loads) {
    this.node = node;
    this.requestIdLookup = requestIdLookup;
    Transport transport = node.getGateway().getTransport();
    transport.register(
        GET_ACTIVITY,
        Thread::startVirtualThread,
        _ ->
            CompletableFuture.completedFuture(
                new Activity(
                    requests.listRequests(StatusReports.getAddress(url)),
                    UserReports.listUsers(node.getGateway().getMemory().getUsers()),
                    Stream.concat(
                            loads.listLoads().stream().map(LoadReports::createReport),
                            requests.listUploads().stream())
                        .toList(),
                    metrics.getLatencies())));
    transport.register(
        HAS_REQUEST,
        Thread::startVirtualThread,
        requestId -> CompletableFuture.completedFuture(requestIdLookup.test(requestId)));
    transport.register(
        LIST_REQUEST_DIGESTS,
        Thread::startVirtualThread,
        _ -> CompletableFuture.completedFuture(localDigestsSupplier.get()));
    transport.register(
        CANCEL_REQUEST,
        Thread::startVirtualThread,
        request ->
            CompletableFuture.completedFuture(
                requests.cancelRequest(request.requestId(), request.principal())
                    || loads.cancelLoad(
                        request.requestId(), request.principal()::canManageRequestsOf)));
  }

  public boolean isSettled() {
    return settledSupplier.get();
  }

  /** Returns the leader's status, for a client without credentials. Blocks. */
  public ClusterStatus getRecentStatus() {
    return recentStatusSupplier.get().join();
  }

  private CompletableFuture<ClusterStatus> requestStatus() {
    return node.getClusterStatus();
  }

  /** Without {@code counter}, the number of statements is an estimate. */
  public StatusReport createReport(Principal reader, @Nullable StatementCounter counter) {
    Optional<ClusterStatus> leaderStatus = awaitLeader(node.getClusterStatus());
    List<NodeInfo> members =
        leaderStatus
            .map(status ->
                status.nodes().stream()
                    .filter(ClusterStatus.NodeStatus::isReachable)
                    .map(ClusterStatus.NodeStatus::node)
                    .toList())
            .orElseGet(() -> getLocalMetadata().listMembers());
    long sampleEpochMillis = System.currentTimeMillis();
    Map<Long, Activity> activities = callNodes(members, GET_ACTIVITY, Empty.INSTANCE);
    ClusterStatus status = leaderStatus.orElseGet(() -> createLocalStatus(activities.keySet()));
    if (!reader.role().includes(Role.READ)) {
      return createRestrictedReport(status, activities.values(), reader);
    }
    List<NodeReport> nodes = StatusReports.createNodeReports(status);
    Map<String, LatencyHistogram> latencies = new TreeMap<>();
    for (Activity activity : activities.values()) {
      activity
          .latencies()
          .forEach((name, counts) -> latencies.merge(name, counts, LatencyHistogram::addHistogram));
    }
    return new StatusReport(
        findLeaderAddress(nodes),
        status.isSettled(),
        status.metadata().getCurrentTimestamp(status.snapshot()),
        status.metadata().getOldestTimestamp(),
        status.metadata().replicationFactor(),
        status.metadata().getClusterVersion(),
        status.retainedLogBytes(),
        leaderStatus.isEmpty() ? null : countStatements(status, counter),
        nodes,
        StatusReports.createRangeReports(status),
        LoadReports.mergeReports(
            status.metadata().loads(),
            activities.values().stream().flatMap(activity -> activity.loads().stream()),
            reader),
        activities.values().stream()
            .flatMap(activity -> activity.requests().stream())
            .sorted(Comparator.comparingLong(RequestReport::elapsedMillis).reversed())
            .map(request -> redactRequest(request, reader))
            .toList(),
        UserReports.mergeReports(
            activities.values().stream().flatMap(activity -> activity.users().stream()), reader),
        sampleEpochMillis,
        latencies,
        countRequests(activities),
        StandbyReport.describeSite(status.metadata(), reader.role().includes(Role.ADMIN)));
  }

  private static Map<String, Map<String, Long>> countRequests(Map<Long, Activity> activities) {
    Map<String, Map<String, Long>> counts = new TreeMap<>();
    activities.forEach((nodeId, activity) ->
        counts.put(
            nodeId.toString(),
            Maps.transformValues(activity.latencies(), LatencyHistogram::countRequests)));
    return counts;
  }

  /** Sizes, keys, loads and other users' requests would reveal what hidden graphs contain. */
  private static StatusReport createRestrictedReport(
      ClusterStatus status, Collection<Activity> activities, Principal reader) {
    return new StatusReport(
        findLeaderAddress(StatusReports.createNodeReports(status)),
        status.isSettled(),
        status.metadata().getCurrentTimestamp(status.snapshot()),
        status.metadata().getOldestTimestamp(),
        status.metadata().replicationFactor(),
        status.metadata().getClusterVersion(),
        0,
        null,
        List.of(),
        List.of(),
        List.of(),
        activities.stream()
            .flatMap(activity -> activity.requests().stream())
            .filter(request -> reader.canManageRequestsOf(request.user()))
            .toList(),
        UserReports.mergeReports(
            activities.stream().flatMap(activity -> activity.users().stream()), reader),
        0,
        Map.of(),
        Map.of(),
        StandbyReport.describeSite(status.metadata(), false));
  }

  private static @Nullable String findLeaderAddress(List<NodeReport> nodes) {
    return nodes.stream()
        .filter(report -> report.logRole().equals("leader"))
        .map(NodeReport::address)
        .findAny()
        .orElse(null);
  }

  private static @Nullable StatementCount countStatements(
      ClusterStatus status, @Nullable StatementCounter counter) {
    Long estimate = StatusReports.estimateStatementCount(status);
    OptionalLong count =
        counter == null || (estimate != null && estimate > StatementCounter.STATEMENT_LIMIT)
            ? OptionalLong.empty()
            : counter.countStatements();
    if (count.isPresent()) {
      return new StatementCount(count.getAsLong(), true);
    }
    return estimate == null ? null : new StatementCount(estimate, false);
  }

  /** Returns whether some node was running the request and {@code principal} could cancel it. */
  public boolean cancelRequest(long requestId, Principal principal) {
    return callNodes(
            getLocalMetadata().listMembers(),
            CANCEL_REQUEST,
            new Cancellation(requestId, principal))
        .containsValue(true);
  }

  /** Returns whether any node serves the request: a load balancer may have sent it to another. */
  public boolean hasRequest(String requestId) {
    return requestIdLookup.test(requestId)
        || callNodes(getLocalMetadata().nodes(), HAS_REQUEST, requestId).containsValue(true);
  }

  /** Returns whether any node has recently listed {@code digest}. Blocks. */
  public boolean hasRequestDigest(long digest) {
    return requestDigestsSupplier.get().stream()
        .anyMatch(digests -> Longs.contains(digests, digest));
  }

  private Collection<long[]> fetchRequestDigests() {
    return callNodes(getLocalMetadata().nodes(), LIST_REQUEST_DIGESTS, Empty.INSTANCE).values();
  }

  private ClusterMetadata getLocalMetadata() {
    return node.getGateway().getClusterState().getMetadata();
  }

  private boolean confirmSettled() {
    return awaitLeader(node.confirmSettled()).orElse(false);
  }

  Optional<ClusterSummary> fetchSummary() {
    return awaitLeader(node.getClusterSummary());
  }

  private static <T> Optional<T> awaitLeader(CompletableFuture<T> response) {
    return response
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .completeOnTimeout(Optional.empty(), LEADER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private ClusterStatus createLocalStatus(Set<Long> reachableNodeIds) {
    ClusterMetadata metadata = getLocalMetadata();
    List<ClusterStatus.NodeStatus> nodes =
        metadata.listMembers().stream()
            .map(member ->
                new ClusterStatus.NodeStatus(
                    member, reachableNodeIds.contains(member.getNodeId()), null, null))
            .toList();
    return new ClusterStatus(NO_LEADER, 0, 0, 0, false, metadata, nodes);
  }

  /** Returns the responses by node ID, without those of nodes that did not answer. */
  private <Q, R> Map<Long, R> callNodes(List<NodeInfo> members, RpcMethod<Q, R> method, Q request) {
    Map<Long, R> responses = new ConcurrentHashMap<>();
    Transport transport = node.getGateway().getTransport();
    members.stream()
        .map(member ->
            transport
                .call(member.peer(), method, request, NODE_TIMEOUT)
                .thenAccept(response -> responses.put(member.getNodeId(), response))
                .exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
    return responses;
  }

  private static RequestReport redactRequest(RequestReport request, Principal reader) {
    return reader.canManageRequestsOf(request.user())
        ? request
        : new RequestReport(
            request.id(),
            request.node(),
            "",
            request.operation(),
            request.elapsedMillis(),
            "",
            null);
  }
}

package org.nunatak.load.service;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.protocol.InternalLoadMethods;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.NodeList;
import org.nunatak.load.protocol.LoadMethods.OpenedSession;
import org.nunatak.load.protocol.PartCompression;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.shuffle.ShuffleServer;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.load.write.ReplicaDiskSpace;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;

/** Serves the {@link LoadMethods} on one node. Thread-safe. */
public final class LoadService implements AutoCloseable {
  private static final int MAX_SESSION_COUNT = 256;
  private static final Duration COUNT_TIMEOUT = Duration.ofMinutes(1);
  private static final long MAINTENANCE_INTERVAL_MILLIS = 500;

  /** A node counts as cut off after this fraction of the timeout without contact to the cluster. */
  private static final int PARTITION_TIMEOUT_DIVISOR = 6;

  @FunctionalInterface
  private interface Handler<Q, R> {
    R handle(Q request, Body body, LoadUser user) throws IOException, InterruptedException;
  }

  private record Binding<Q, R>(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    byte[] handle(Body body, LoadUser user) throws IOException, InterruptedException {
      Q request = RequestFrames.readRequest(body.input(), method);
      // A group relies on each report being authorized as it arrives, and its body need not end.
      Futures.await(body.deadline().getAuthorization().confirmCurrent());
      return method.responseCodec().encode(handler.handle(request, body, user));
    }
  }

  private record Body(InputStream input, Deadline deadline) {}

  private record SessionKey(String user, long sessionId) {}

  private final BulkWriters writers;
  private final Gateway gateway;
  private final Duration timeout;
  private final BooleanSupplier isNodeReady;

  private final ScanServer scanServer;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("load-timer").daemon().factory());
  private final Map<String, Binding<?, ?>> bindings = new TreeMap<>();
  private final Map<SessionKey, LoadSession> sessions = new ConcurrentHashMap<>();
  private final LoadGroups groups;
  private final ShuffleServer shuffleServer;
  private final LoadSigner signer;
  private volatile long lastReadyNanos = System.nanoTime();

  /**
   * Starts the service; every node must have exactly one.
   *
   * @param timeout how long a loader may be silent before its load is aborted
   * @param isNodeReady whether the node is in contact with the cluster
   * @param secret must be equal on all nodes, and unknown to restricted users
   */
  public LoadService(
      BulkWriters writers,
      GraphScanner graphScanner,
      Duration timeout,
      BooleanSupplier isNodeReady,
      byte[] secret) {
    this.isNodeReady = isNodeReady;
    this.writers = writers;
    signer = new LoadSigner(secret, this::getHistory);

    this.timeout = timeout;
    gateway = writers.getGateway();

    shuffleServer = new ShuffleServer(writers);
    scanServer = new ScanServer(writers, graphScanner, shuffleServer);
    groups = new LoadGroups(writers, timeout, this::isPartitioned, signer);
    bindMethods();
    for (RpcMethod<InternalLoadMethods.Call, byte[]> method :
        List.of(InternalLoadMethods.CALL, InternalLoadMethods.BULK_CALL)) {
      gateway
          .getTransport()
          .register(
              method,
              Thread::startVirtualThread,
              call -> CompletableFuture.completedFuture(handleInternalCall(call)));
    }
    timer.scheduleWithFixedDelay(
        this::maintainState, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  public ScanServer getScanServer() {
    return scanServer;
  }

  private LoadSigner.History getHistory() {
    if (gateway.getLeaderTracker().getLastHeartbeat() == null) {
      // The node's own timeline may be outdated.
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "the node has not yet heard from the leader");
    }
    return new LoadSigner.History(gateway.getClusterId(), gateway.getTimelines().getTimeline());
  }

  private void bindMethods() {
    bind(LoadMethods.LIST_NODES, (_, _, _) -> listNodes(NodeInfo::httpUrl));
    bind(LoadMethods.OPEN_SESSION, (loaderId, _, user) -> openSession(loaderId, user));
    bind(LoadMethods.POLL_SESSION, (poll, _, user) -> pollSession(poll, user));
    bind(
        LoadMethods.SEND_PART,
        (part, body, user) ->
            getSession(part.sessionId(), user)
                .addPart(part, body.input(), body.deadline(), signer.createEnvelopes(user)));
    bind(LoadMethods.CHECK_COMPRESSION, (_, _, _) -> PartCompression.isAvailable());
    bind(
        LoadMethods.SEND_COMPRESSED,
        (part, body, user) -> {
          LoadSession session = getSession(part.sessionId(), user);
          try (InputStream text = PartCompression.decompressInput(body.input())) {
            return session.addPart(part, text, body.deadline(), signer.createEnvelopes(user));
          }
        });
    bind(
        LoadMethods.BEGIN_PART,
        (part, _, user) ->
            getSession(part.sessionId(), user).beginPart(part, signer.createEnvelopes(user)));
    bind(
        LoadMethods.APPEND_PART,
        (part, body, user) -> {
          getSession(part.sessionId(), user)
              .appendPart(part.partId(), body.input(), body.deadline(), user.access());
          return Empty.INSTANCE;
        });
    bind(
        LoadMethods.END_PART,
        (part, _, user) ->
            getSession(part.sessionId(), user).endPart(part.partId(), user.access()));
    bind(
        LoadMethods.ADD_QUADS,
        (request, _, user) -> {
          byte[] quads = signer.createEnvelopes(user).unsealQuads(request.batch());
          return getSession(request.sessionId(), user)
              .addBlankQuads(quads, request.isComplete(), user.access());
        });
    bind(LoadMethods.RESERVE_GRAPHS, (request, _, user) -> reserveGraphs(request, user));
    bind(
        LoadMethods.INTERN_GRAPH,
        (graph, _, user) ->
            signer.createEnvelopes(user).sealGraphIds(internGraphName(graph.iri(), user))[0]);
    bind(
        LoadMethods.RETRACT_GRAPHS,
        (request, _, user) ->
            getSession(request.sessionId(), user)
                .retractGraphs(
                    signer.createEnvelopes(user).unsealGraphIds(request.graphIds()),
                    request.snapshot(),
                    user.access()));
    bind(
        LoadMethods.GET_SCRATCH_SPACE,
        (_, _, _) ->
            new LoadMethods.ScratchSpace(
                writers.sumRunBytes(), writers.getScratchDirectory().getUsableBytes()));
    bind(LoadMethods.GET_SNAPSHOT, (_, _, _) -> requestTimestamp());
    bind(LoadMethods.GET_TIMELINE, (_, _, user) -> requestTimeline(user));
    bind(LoadMethods.COUNT_CHANGES, (timestamp, _, user) -> countChanges(timestamp, user));
    bind(
        LoadMethods.SORT_SESSION,
        (sessionId, _, user) ->
            signer.createEnvelopes(user).sealSamples(getSession(sessionId, user).sort()));
    bind(LoadMethods.SHARE_SESSION, (request, _, user) -> shareSession(request, user));
    bind(LoadMethods.STAGE_SESSION, (request, _, user) -> stageSession(request, user));
    bind(
        LoadMethods.CLOSE_SESSION,
        (sessionId, _, user) -> closeSession(new SessionKey(user.name(), sessionId)));
    bind(LoadMethods.SYNCHRONIZE, (state, _, user) -> groups.synchronize(state, user));
  }

  private LoadMethods.SharedSession shareSession(LoadMethods.Staging request, LoadUser user) {
    if (gateway.getTransport().getClusterVersion().getActiveVersion() < 6) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, "a shuffle needs cluster version 6");
    }
    signer.checkLoad(request.load(), user);
    return new LoadMethods.SharedSession(
        getSession(request.sessionId(), user).shareRuns(request.load().loadId(), user.access()));
  }

  private LoadMethods.StagedData stageSession(LoadMethods.Staging request, LoadUser user) {
    signer.checkLoad(request.load(), user);
    return signer
        .createEnvelopes(user)
        .sealStagedData(
            getSession(request.sessionId(), user)
                .stage(request.load().loadId(), user.access())
                .encodeData(),
            request.load());
  }

  private Empty reserveGraphs(LoadMethods.GraphReservation request, LoadUser user) {
    signer.checkLoad(request.load(), user);
    long[] graphIds = signer.createEnvelopes(user).unsealGraphIds(request.graphIds());
    user.access().checkWritableIds(graphIds, gateway.getDictionary());
    Futures.await(
        gateway
            .getRetrier()
            .retryAsync(
                RetryPolicy.BULK,
                () -> gateway.getBulkCommits().reserveGraphs(request.load().loadId(), graphIds)));
    return Empty.INSTANCE;
  }

  private ChangeReport countChanges(long timestamp, LoadUser user) {
    long position = gateway.getTimelines().getTimeline().toPosition(timestamp);
    if (!user.access().readable().includesAll() && !isCommittedBy(position, user)) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "user %s has no commit at timestamp %d".formatted(user.name(), timestamp));
    }
    return ChangeReport.describeCounts(
        Futures.await(gateway.getChangeCounter().countCommit(position, COUNT_TIMEOUT)),
        gateway.getDictionary());
  }

  private boolean isCommittedBy(long position, LoadUser user) {
    return position > 0
        && position <= requestTimestamp()
        && Futures.await(gateway.getCommitHistory().readPage(position - 1, position))
            .entries()
            .stream()
            .anyMatch(entry -> entry.attribution().user().equals(user.name()));
  }

  private <Q, R> void bind(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    bindings.put(method.name(), new Binding<>(method, handler));
  }

  public Set<String> getMethodNames() {
    return bindings.keySet();
  }

  public long getClusterId() {
    return gateway.getClusterId();
  }

  /**
   * Returns whether a request may hold term IDs that a node of another cluster has given to the
   * loader. Those of a restricted user are encrypted for one cluster.
   */
  public boolean requiresClusterId(String methodName, LoadUser user) {
    return (methodName.equals(LoadMethods.RETRACT_GRAPHS.name())
            || methodName.equals(LoadMethods.ADD_QUADS.name()))
        && !user.isRestricted();
  }

  /**
   * Returns the encoded response to a request in the form of {@link RequestFrames}. Blocks.
   *
   * @param bodyDeadline its cancellation must end a read of {@code body}
   */
  public byte[] handleRequest(
      String methodName, InputStream body, Deadline bodyDeadline, LoadUser user)
      throws IOException {
    try {
      return requireNonNull(bindings.get(methodName), methodName)
          .handle(new Body(body, bodyDeadline), user);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted in the load request " + methodName);
    }
  }

  private byte[] handleInternalCall(InternalLoadMethods.Call call) {
    if (timer.isShutdown()) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, "the node is stopping");
    }
    if (call.methodName().equals(LoadMethods.LIST_NODES.name())) {
      return LoadMethods.LIST_NODES
          .responseCodec()
          .encode(listNodes(node -> Long.toString(node.getNodeId())));
    }
    try {
      return handleRequest(
          call.methodName(),
          new ByteArrayInputStream(call.body()),
          Deadline.createUnlimited(),
          new LoadUser(call.user(), GraphAccess.UNRESTRICTED));
    } catch (IOException failure) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, failure.toString());
    }
  }

  public List<LoadStatus> listLoads() {
    return sessions.values().stream().map(LoadSession::getStatus).toList();
  }

  /**
   * Cancels the sessions of {@code loaderId} whose user {@code isUserAllowed} accepts. Returns
   * whether one of them had not begun staging.
   */
  public boolean cancelLoad(long loaderId, Predicate<String> isUserAllowed) {
    boolean isCancelled = false;
    for (LoadSession session : sessions.values()) {
      LoadStatus status = session.getStatus();
      if (status.loaderId() == loaderId && isUserAllowed.test(status.user())) {
        isCancelled |= session.tryCancel();
      }
    }
    return isCancelled;
  }

  private NodeList listNodes(Function<NodeInfo, String> getAddress) {
    List<NodeInfo> nodes =
        gateway.getClusterState().getNodes().stream()
            .filter(node -> node.state() != NodeInfo.State.LOST)
            .filter(node ->
                node.getNodeId() == gateway.getNodeId()
                    || !gateway.getPeerMonitor().hasSlowDisk(node.getNodeId()))
            .toList();
    if (nodes.isEmpty()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "this node has just joined, and knows no members yet");
    }
    return new NodeList(
        nodes.stream().map(getAddress).toList(),
        Lists.transform(nodes, NodeInfo::getNodeId).indexOf(gateway.getNodeId()),
        IntStream.range(0, nodes.size())
            .filter(index -> isAvoided(nodes.get(index).getNodeId()))
            .boxed()
            .toList(),
        isNodeReady.getAsBoolean());
  }

  /** Without clients, only the leader has enough other work. */
  private boolean isAvoided(long nodeId) {
    ClusterState state = gateway.getClusterState();
    Peer leader = gateway.getLeaderTracker().getLeader();
    return gateway.getOverloadController().isServingClients()
        ? state.getLogVoters().contains(nodeId) || state.isDedicatedNode(nodeId)
        : leader != null && leader.nodeId() == nodeId;
  }

  private LoadMethods.SessionProgress pollSession(LoadMethods.Poll poll, LoadUser user) {
    LoadSession session = getSession(poll.sessionId(), user);
    session.recordPoll(poll.loadSessionCount());
    return session.getProgress(
        isPartitioned(),
        (int) Math.max(1, sessions.values().stream().filter(LoadSession::isParsing).count()));
  }

  private boolean isPartitioned() {
    return !isNodeReady.getAsBoolean()
        && System.nanoTime() - lastReadyNanos > timeout.toNanos() / PARTITION_TIMEOUT_DIVISOR;
  }

  private void checkNotPartitioned() {
    if (isPartitioned()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          gateway
              .getLeaderClient()
              .findOutageCause()
              .orElse("the node has no contact to the cluster"));
    }
  }

  private OpenedSession openSession(long loaderId, LoadUser user) {
    checkNotPartitioned();
    checkCount("load sessions", sessions.size(), MAX_SESSION_COUNT);
    long sessionId = ThreadLocalRandom.current().nextLong(1L << 53);
    sessions.put(
        new SessionKey(user.name(), sessionId),
        new LoadSession(loaderId, user.name(), writers, scanServer, shuffleServer));
    return new OpenedSession(sessionId, writers.getDocumentEncoder().getWorkerCount());
  }

  static void checkCount(String subject, int count, int limit) {
    if (count >= limit) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the node has reached its limit of %d %s".formatted(limit, subject));
    }
  }

  private LoadSession getSession(long sessionId, LoadUser user) {
    LoadSession session = sessions.get(new SessionKey(user.name(), sessionId));
    if (session == null) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "load session %d has expired, or the node has restarted".formatted(sessionId));
    }
    session.recordContact();
    return session;
  }

  private long internGraphName(String iri, LoadUser user) {
    RdfSource.checkAbsolute("graph", iri);
    user.access().checkWritable(iri);
    // The leader refuses terms while disks are full, and that refusal would be retried for minutes.
    ReplicaDiskSpace.checkReserve(gateway);
    TermBatch terms = TermBatch.fromNodes(List.of(NodeFactory.createURI(iri)));
    return gateway.getRetrier()
        .retryBlocking(RetryPolicy.BULK, () -> gateway.getDictionary().internTerms(terms))[0];
  }

  private long requestTimestamp() {
    long ticket = gateway.getSnapshotTicket();
    return Futures.await(
        gateway
            .getRetrier()
            .retryAsync(
                RetryPolicy.BULK,
                () -> gateway.requestTimestamp(ticket, LoadSession.SNAPSHOT_TIMEOUT)));
  }

  private LoadMethods.TimelineState requestTimeline(LoadUser user) {
    // A node gets no snapshot until it knows the timeline of the leader.
    requestTimestamp();
    return new LoadMethods.TimelineState(
        gateway.getTimelines().getTimeline().getLatestOffset(), user.isRestricted());
  }

  private Empty closeSession(SessionKey key) {
    LoadSession session = sessions.remove(key);
    if (session != null) {
      session.close();
    }
    return Empty.INSTANCE;
  }

  private void maintainState() {
    if (isNodeReady.getAsBoolean()) {
      lastReadyNanos = System.nanoTime();
    }
    groups.maintainGroups();
    scanServer.closeIdleWorkers(timeout);
    sessions.forEach((key, session) -> {
      if (session.isIdleFor(timeout)) {
        Thread.startVirtualThread(() -> closeSession(key));
      }
    });
  }

  @Override
  public void close() {
    timer.shutdownNow();

    scanServer.close();
    shuffleServer.close();
    groups.close();
    List.copyOf(sessions.keySet()).forEach(this::closeSession);
  }

  public ShuffleServer getShuffleServer() {
    return shuffleServer;
  }
}

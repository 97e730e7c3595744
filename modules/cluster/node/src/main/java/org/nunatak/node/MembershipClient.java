package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.JoinRequest;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.JoinGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node a member under its current address: it joins when the leader does not know it,
 * and notices the end of a decommission. Runs on the control loop.
 */
final class MembershipClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipClient.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(2);

  /** Long enough for a leader to record the addresses of all nodes that have moved. */
  private static final int ADDRESS_MEMORY_TICKS = 50;

  private final Environment environment;
  private final EventLoop loop;
  private final NodeGateway gateway;
  private final LeaderTracker leaderTracker;
  private final Discovery discovery;
  private final NodeInfo self;
  private final LeaderSearch leaderSearch;
  private final IdentityUpdater identityUpdater;
  private final WaitReporter waitReporter;
  private final JoinRequest joinRequest;
  private final CompletableFuture<Void> decommissionFuture = new CompletableFuture<>();
  private volatile String joinRefusal = "";
  private long stableTickCount;

  MembershipClient(
      Environment environment,
      EventLoop loop,
      NodeGateway gateway,
      LeaderTracker leaderTracker,
      Discovery discovery,
      NodeInfo self,
      List<Peer> seeds,
      IdentityUpdater identityUpdater,
      WaitReporter waitReporter) {
    this.environment = environment;
    this.loop = loop;
    this.gateway = gateway;
    this.leaderTracker = leaderTracker;
    this.discovery = discovery;
    this.self = self;
    this.identityUpdater = identityUpdater;
    this.waitReporter = waitReporter;
    AddressClaimer claimer =
        new AddressClaimer(
            discovery,
            gateway.getClusterId(),
            leaderTracker,
            gateway::getClusterState,
            identityUpdater::isCurrent);
    leaderSearch = new LeaderSearch(discovery, claimer, seeds);
    joinRequest = new JoinRequest(self, identityUpdater.getDirectoryNodeIds());
    loop.execute(
        new ClusterAnnouncer(
                loop,
                discovery,
                claimer,
                leaderTracker,
                gateway::getClusterState,
                self.getNodeId(),
                seeds)
            ::tick);
  }

  CompletableFuture<Void> getDecommissionFuture() {
    return decommissionFuture;
  }

  void tick() {
    ClusterState state = gateway.getClusterState();
    NodeInfo recorded = state.findNode(self.getNodeId());
    if (state.isDecommissioned(self.getNodeId())) {
      decommissionFuture.complete(null);
    }
    if (decommissionFuture.isDone()) {
      return;
    }
    boolean isDecommissioning =
        recorded != null && recorded.state() == NodeInfo.State.DECOMMISSIONING;
    boolean isRecorded =
        (isDecommissioning ? self.withState(NodeInfo.State.DECOMMISSIONING) : self)
            .equals(recorded);
    Peer leader = leaderTracker.getLeader();
    stableTickCount = leader != null && isRecorded ? stableTickCount + 1 : 0;
    if (stableTickCount % ADDRESS_MEMORY_TICKS == ADDRESS_MEMORY_TICKS - 1) {
      discovery.forgetAddresses();
    }
    waitReporter.reportWait(state, leader != null, joinRefusal);
    CompletableFuture<?> step;
    if (leader == null) {
      step = findLeaderAndJoin();
    } else if (!isRecorded) {
      step = join(leader);
    } else {
      step = identityUpdater.updateFiles(state);
    }
    step.whenComplete((_, _) -> loop.schedule(TICK_INTERVAL, this::tick));
  }

  private CompletableFuture<Void> findLeaderAndJoin() {
    return leaderSearch
        .findLeader(identityUpdater.getIdentity())
        .thenCompose(leader ->
            leader.map(this::join).orElseGet(() -> CompletableFuture.completedFuture(null)));
  }

  private CompletableFuture<Void> join(Peer leader) {
    return gateway
        .getTransport()
        .call(leader, LeaderMethods.JOIN, joinRequest, JOIN_TIMEOUT)
        .handle((isMember, failure) -> {
          if (failure != null) {
            handleJoinFailure(StoreException.from(failure));
            return null;
          }
          joinRefusal = "";
          if (!isMember) {
            LOGGER.warn("this node was decommissioned while it was unreachable");
            decommissionFuture.complete(null);
          }
          return null;
        });
  }

  /** See {@link JoinGuard#checkJoin}. */
  private void handleJoinFailure(StoreException failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure.getCode() == StoreException.Code.CONFLICT) {
      environment.halt(failure);
    } else if (failure.getCode() == StoreException.Code.INVALID_INPUT
        && !message.equals(joinRefusal)) {
      joinRefusal = message;
      LOGGER.error("the leader refuses this node: {}", message);
    } else if (failure.getCode() == StoreException.Code.FORBIDDEN) {
      // One slow answer causes this too, so only a lasting refusal is logged.
      joinRefusal = message;
    }
  }
}

package org.nunatak.load.service;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;

/**
 * The groups that this node hosts. Joined loaders meet on the leader, to which every node forwards
 * their reports; a single loader is hosted by the node that it reports to. Thread-safe.
 */
final class LoadGroups implements AutoCloseable {
  private static final int MAX_GROUP_COUNT = 1024;

  /** Shorter than the time for which a loader waits for the forwarding node. */
  private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(5);

  record Report(
      MemberState state, String user, GraphScope writableGraphs, GraphScope readableGraphs) {
    /** A restricted user shares a group with nobody else. */
    GroupName getGroupName() {
      return new GroupName(
          writableGraphs.includesAll() ? null : user, state.membership().groupName());
    }
  }

  record GroupName(@Nullable String owner, String name) {}

  private static final RpcMethod<Report, GroupState> FORWARD_REPORT =
      RpcMethod.of("load.forwardReport", Report.class, GroupState.class);

  private final Gateway gateway;
  private final BulkWriters writers;
  private final LoadSigner signer;
  private final Duration memberTimeout;
  private final Duration idleTimeout;
  private final BooleanSupplier isPartitioned;
  private final Map<GroupName, LoadGroup> groupsByName = new ConcurrentHashMap<>();

  LoadGroups(
      BulkWriters writers,
      Duration memberTimeout,
      BooleanSupplier isPartitioned,
      LoadSigner signer) {
    this.signer = signer;
    this.writers = writers;
    gateway = writers.getGateway();
    this.memberTimeout = memberTimeout;
    this.isPartitioned = isPartitioned;
    // The members may have moved, so an idle group must end before it aborts their load for their
    // silence or for a step that keeps failing.
    idleTimeout = Comparators.min(memberTimeout, RetryPolicy.BULK.outageTimeout()).dividedBy(2);
    gateway
        .getTransport()
        .register(
            FORWARD_REPORT,
            Runnable::run,
            report ->
                CompletableFuture.supplyAsync(
                    () -> handleReport(report), Thread::startVirtualThread));
  }

  /** Passes {@code state} to its group, and returns the group's state. Blocks. */
  GroupState synchronize(MemberState state, LoadUser user) {
    Attribution.checkMessage(
        state.message(), gateway.getTransport().getClusterVersion().getActiveVersion());
    state.getPolicy().checkSupported(gateway.getTransport().getClusterVersion().getActiveVersion());
    if (state.load() != null) {
      signer.checkLoad(state.load(), user);
    }

    LoadEnvelopes envelopes = signer.createEnvelopes(user);
    Report report =
        new Report(
            envelopes.unsealState(state),
            user.name(),
            user.access().writable(),
            user.access().readable());
    return envelopes.sealState(
        state.membership().count() == 1 ? handleReport(report) : forwardReport(report));
  }

  private GroupState forwardReport(Report report) {
    Peer leader = gateway.getLeaderTracker().getLeader();
    if (leader == null) {
      throw createRefusal();
    }
    try {
      return Futures.await(
          gateway.getTransport().call(leader, FORWARD_REPORT, report, FORWARDING_TIMEOUT));
    } catch (StoreException failure) {
      throw failure.isTransient() ? createRefusal() : failure;
    }
  }

  private GroupState handleReport(Report report) {
    int memberCount = report.state().membership().count();
    if (!mayHostGroup(memberCount)) {
      throw createRefusal();
    }
    dropGroups();
    return groupsByName
        .computeIfAbsent(
            report.getGroupName(),
            _ -> {
              LoadService.checkCount("loads", groupsByName.size(), MAX_GROUP_COUNT);
              return new LoadGroup(
                  writers,
                  memberCount,
                  memberTimeout,
                  report.user(),
                  loadId -> signer.signLoad(loadId, report.user(), report.writableGraphs()));
            })
        .synchronize(report.state(), report.user(), report.readableGraphs());
  }

  private boolean mayHostGroup(int memberCount) {
    Peer leader = gateway.getLeaderTracker().getLeader();
    return !isPartitioned.getAsBoolean()
        && !gateway.getLeaderTracker().isPartitioned()
        && (memberCount == 1 || leader == null || leader.nodeId() == gateway.getNodeId());
  }

  private static StoreException createRefusal() {
    return new StoreException(
        StoreException.Code.UNAVAILABLE, "the node has no contact to the leader of the cluster");
  }

  private void dropGroups() {
    groupsByName.forEach((name, group) -> {
      if ((group.isIdleFor(idleTimeout) || !mayHostGroup(group.getMemberCount()))
          && groupsByName.remove(name, group)) {
        group.releaseLoad();
      }
    });
  }

  /** Must be called periodically. */
  void maintainGroups() {
    dropGroups();
    groupsByName.values().forEach(LoadGroup::keepAlive);
  }

  @Override
  public void close() {
    groupsByName.values().forEach(LoadGroup::releaseLoad);
  }
}

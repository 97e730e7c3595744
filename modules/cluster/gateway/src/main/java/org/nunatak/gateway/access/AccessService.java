package org.nunatak.gateway.access;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.AccessRules.GraphRole;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** Reads and changes the cluster's {@link AccessRules}. Thread-safe. */
public record AccessService(
    GatewayContext context, SnapshotService snapshots, ClusterJob.@Nullable Fence fence)
    implements RuleSource {
  /** Every checkpoint of the log and of a replica repeats the rules. */
  private static final int RULE_BYTE_LIMIT = 512 << 10;

  /** Returns this service for the changes of a job. */
  public AccessService withFence(ClusterJob.Fence jobFence) {
    return new AccessService(context, snapshots, jobFence);
  }

  @Override
  public CompletableFuture<AccessRules> requestRules(long ticket, Duration timeout) {
    return snapshots
        .requestTimestamp(ticket, timeout)
        .thenCompose(snapshot -> requestRulesAt(snapshot, timeout));
  }

  @Override
  public CompletableFuture<AccessRules> requestRulesAt(long snapshot, Duration timeout) {
    return context.waitForAppliedOrTimeout(snapshot).thenCompose(_ -> readRules(snapshot, timeout));
  }

  private CompletableFuture<AccessRules> readRules(long snapshot, Duration timeout) {
    return context.replica().getAppliedPosition() >= snapshot
        ? CompletableFuture.completedFuture(getLocalRules())
        : context.leader().call(LeaderMethods.GET_ACCESS_RULES, snapshot, timeout);
  }

  @Override
  public AccessRules getLocalRules() {
    return context.getState().getMetadata().getAccessRules();
  }

  /** Returns the current rules. Blocks. */
  public AccessRules fetchRules(Duration timeout) {
    return Futures.await(requestRules(SnapshotService.NO_TICKET, timeout));
  }

  /** Adds {@code role}, or replaces the one with its name. Blocks. */
  public void putRole(GraphRole role, Deadline deadline) {
    changeRoles(rolesByName -> rolesByName.put(role.name(), role), deadline);
  }

  /** Removes the role {@code name}, if there is one. Blocks. */
  public void removeRole(String name, Deadline deadline) {
    changeRoles(rolesByName -> rolesByName.remove(name), deadline);
  }

  /** Adds the roles of a backup, which replace those of the same names. Blocks. */
  public void restoreRules(AccessRules rules, Deadline deadline) {
    changeRoles(
        rolesByName -> rules.roles().forEach(role -> rolesByName.put(role.name(), role)), deadline);
  }

  /** Makes the roles those of {@code rules}. Blocks. */
  public void replaceRules(AccessRules rules, Deadline deadline) {
    changeRoles(
        rolesByName -> {
          rolesByName.clear();
          rules.roles().forEach(role -> rolesByName.put(role.name(), role));
        },
        deadline);
  }

  private void changeRoles(Consumer<Map<String, GraphRole>> change, Deadline deadline) {
    while (true) {
      deadline.checkActive();
      AccessRules current = fetchRules(deadline.getRemaining());
      Map<String, GraphRole> rolesByName =
          new TreeMap<>(Maps.uniqueIndex(current.roles(), GraphRole::name));
      change.accept(rolesByName);
      AccessRules changed =
          new AccessRules(current.revision() + 1, List.copyOf(rolesByName.values()));
      // This node may have applied an equal change that no snapshot includes yet.
      AccessRules rules = changed.roles().equals(current.roles()) ? current : changed;
      Futures.await(deadline.getAuthorization().confirmCurrent());
      if (Futures.await(commitRules(rules, deadline.getRemaining()))) {
        return;
      }
    }
  }

  /** Returns false if a concurrent change has taken the revision of {@code rules}. */
  public CompletableFuture<Boolean> commitRules(AccessRules rules, Duration timeout) {
    int byteCount = AccessRules.CODEC.encode(rules).length;
    if (byteCount > RULE_BYTE_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the roles would take %d bytes, and the limit is %d; grant prefixes in place of single graphs"
              .formatted(byteCount, RULE_BYTE_LIMIT));
    }
    return context.leader().submitChange(LeaderMethods.SET_ACCESS_RULES, rules, fence, timeout);
  }
}

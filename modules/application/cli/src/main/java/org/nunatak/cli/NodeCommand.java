package org.nunatak.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.monitoring.StatusReport;
import org.nunatak.server.monitoring.StatusReport.NodeReport;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes the membership of a running cluster. */
@Command(description = "Removes a node from the cluster.")
final class NodeCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Outlasts the restart of a node that the move needs. */
  private static final Duration BLOCKED_TIMEOUT = Duration.ofMinutes(1);

  @Command(
      name = "decommission",
      description = "Moves all data off nodes and removes them; their processes then exit.")
  void decommissionNodes(
      @Parameters(
              paramLabel = "NODE",
              arity = "1..*",
              description = "HOST:PORT, URL or ID of a node, as status shows it.")
          List<String> names,
      @Option(names = "--no-wait", description = "Returns as soon as the data starts to move.")
          boolean noWait,
      @Mixin EndpointOptions endpoint)
      throws IOException, InterruptedException {
    NodeClient client = endpoint.createClient();
    List<NodeReport> members = fetchStatus(client).nodes();
    Set<String> nodeIds = new LinkedHashSet<>();
    for (String name : names) {
      nodeIds.add(findNode(members, name).id());
    }
    NodeClient.Request request = client.createRequest("POST", "/decommission");
    nodeIds.forEach(nodeId -> request.addParameter("id", nodeId));
    WriteRequests.sendWrite(request, "Check the output of 'nunatak status'.");
    if (!noWait) {
      CommandOutcome.setSignalHandler(() ->
          new CommandOutcome.Statement("The decommission continues; see 'nunatak status'.", false));
      awaitRemoval(client, members, nodeIds);
    }
    System.out.println((noWait ? "Decommissioning " : "Decommissioned ") + String.join(" ", names));
  }

  static NodeReport findNode(List<NodeReport> members, String name) {
    String address = name.replaceFirst("^(https?://)?localhost:", "127.0.0.1:");
    return members.stream()
        .filter(node ->
            List.of(node.id(), node.address(), node.url()).contains(name)
                || node.address().equals(address))
        // A repeated command must not remove the node that has since taken the address.
        .max(
            Comparator.comparingInt(
                node -> List.of("active", "decommissioning").indexOf(node.state())))
        .orElseThrow(() ->
            new CommandException(
                "no node is named "
                    + name
                    + "; the nodes are "
                    + members.stream().map(NodeReport::address).collect(Collectors.joining(", "))));
  }

  private static void awaitRemoval(NodeClient client, List<NodeReport> members, Set<String> nodeIds)
      throws IOException, InterruptedException {
    NodeClient remainingClient = client;
    Deadline blockedDeadline = new Deadline(BLOCKED_TIMEOUT);
    try (ProgressLine progress = new ProgressLine()) {
      while (true) {
        StatusReport status;
        try {
          status = fetchStatus(remainingClient);
        } catch (CommandException | IOException e) {
          // The endpoint exits if it is one of the nodes that leave.
          remainingClient =
              members.stream()
                  .filter(node -> node.reachable() && !nodeIds.contains(node.id()))
                  .findFirst()
                  .map(node -> client.withAddress(node.address()))
                  .orElse(client);
          status = fetchStatus(remainingClient);
        }
        checkSameCluster(members, status, remainingClient);
        List<NodeReport> leavingNodes =
            status.nodes().stream().filter(node -> nodeIds.contains(node.id())).toList();
        if (leavingNodes.isEmpty()) {
          return;
        }
        Optional<String> blocker = findBlocker(status, nodeIds);
        if (blocker.isEmpty()) {
          blockedDeadline = new Deadline(BLOCKED_TIMEOUT);
        } else if (blockedDeadline.hasPassed()) {
          throw new CommandException(
              "the data cannot move, because %s; the decommission continues by itself once that changes"
                  .formatted(blocker.get()));
        }
        progress.showText(
            "Replicas left to move: "
                + leavingNodes.stream().mapToInt(NodeReport::rangeCount).sum());
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /**
   * The address of a member may lead to a node of another cluster, which lacks the leaving nodes.
   */
  private static void checkSameCluster(
      List<NodeReport> members, StatusReport status, NodeClient client) {
    Set<String> memberIds = members.stream().map(NodeReport::id).collect(Collectors.toSet());
    if (status.nodes().stream().map(NodeReport::id).noneMatch(memberIds::contains)) {
      throw new CommandException(
          "the node at %s belongs to another cluster; the decommission continues, see 'nunatak status'"
              .formatted(client.getEndpoint()));
    }
  }

  /** Returns why replicas of the nodes {@code nodeIds} cannot move, if that needs an operator. */
  static Optional<String> findBlocker(StatusReport status, Set<String> nodeIds) {
    List<NodeReport> reachableNodes =
        status.nodes().stream().filter(NodeReport::reachable).toList();
    List<NodeReport> targets =
        reachableNodes.stream().filter(node -> node.state().equals("active")).toList();
    if (targets.size() < status.replicationFactor()) {
      return Optional.of(
          "%d remaining nodes are reachable, fewer than the replication factor %d"
              .formatted(targets.size(), status.replicationFactor()));
    }
    Set<String> reachableAddresses =
        reachableNodes.stream().map(NodeReport::address).collect(Collectors.toSet());
    boolean hasWaitingRange = false;
    for (NodeReport node : status.nodes()) {
      for (StatusReport.RangeReport range : status.ranges()) {
        if (nodeIds.contains(node.id()) && range.voters().contains(node.address())) {
          if (range.voters().stream().noneMatch(reachableAddresses::contains)) {
            return Optional.of("a range of %s has no reachable replica".formatted(node.address()));
          }
          hasWaitingRange |= range.readReplicas().isEmpty();
        }
      }
    }
    long addressCount =
        status.nodes().stream()
            .filter(node -> !node.state().equals("lost"))
            .map(NodeReport::address)
            .distinct()
            .count();
    if (2L * reachableAddresses.size() <= addressCount) {
      return Optional.of(
          "the leader hears from %d of %d nodes, and needs more than half"
              .formatted(reachableAddresses.size(), addressCount));
    }
    if (!hasWaitingRange
        || status.ranges().stream().anyMatch(range -> !range.learners().isEmpty())) {
      return Optional.empty();
    }
    return targets.stream()
        .min(Comparator.comparingLong(NodeReport::usableDiskBytes))
        .map(node ->
            "no replica is being copied (%s has the least free disk space: %s)"
                .formatted(node.address(), Units.formatSize(node.usableDiskBytes())));
  }

  private static StatusReport fetchStatus(NodeClient client) throws IOException {
    return client.createRequest("GET", "/status").sendForJson(StatusReport.class);
  }
}

package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.security.NodeCredentials;
import org.nunatak.server.settings.NodeAddresses;
import org.nunatak.server.settings.Ports;
import org.nunatak.server.settings.ServerSettings;
import org.nunatak.server.settings.SettingValues;

/** Brings a set of node processes up and waits until they serve. */
final class NodeStarter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(5);

  /** A process that was just killed keeps its ports while the kernel frees its memory. */
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private record Member(
      NodeProcess node, Map<String, String> values, ServerSettings settings, NodeClient client) {
    /** A node that was decommissioned while it was down learns that at its start, and exits. */
    boolean isDecommissioned() {
      return DataDirectory.isDecommissioned(node.getDataDirectory());
    }
  }

  private final List<Member> members = new ArrayList<>();
  private final Map<NodeProcess, Process> startedProcesses = new HashMap<>();

  /** Adds a node with its settings, and fails if it is down and cannot have its ports. */
  void addNode(NodeProcess node, Map<String, String> values)
      throws IOException, InterruptedException {
    ServerSettings settings = ServerSettings.parseValues(values);
    Member member = new Member(node, values, settings, createHealthClient(settings));
    if (node.findProcess().isEmpty()) {
      awaitFreePorts(member);
    }
    members.add(member);
  }

  /** Starts the nodes that are down, waits until all are ready, and returns their URLs. */
  List<String> startNodes(boolean awaitSettled, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    startStoppedNodes();
    try (ProgressLine progress = new ProgressLine()) {
      for (int index = 0; index < members.size(); index++) {
        progress.showText("Waiting for the nodes: %d of %d ready".formatted(index, members.size()));
        awaitHealth(members.get(index), false, deadlineNanos);
      }
      members.removeIf(Member::isDecommissioned);
      if (awaitSettled && !members.isEmpty()) {
        progress.showText("Waiting for full replication");
        awaitHealth(members.getFirst(), true, deadlineNanos);
      }
    }
    return members.stream().map(member -> member.client.getEndpoint().toString()).toList();
  }

  /** Starts each node at most once; that includes one whose earlier process has just ended. */
  private void startStoppedNodes() throws IOException, InterruptedException {
    for (Member member : members) {
      if (member.isDecommissioned()) {
        continue;
      }
      NodeProcess node = member.node;
      Process process = startedProcesses.get(node);
      if (process == null && node.findProcess().isEmpty()) {
        awaitFreePorts(member);
        startedProcesses.put(
            node,
            node.startProcess(
                JvmOptions.listOptions(member.settings.shared, members.size()),
                SettingValues.toArguments(member.values)));
      } else if (process != null && !process.isAlive() && !member.isDecommissioned()) {
        throw new CommandException(
            "node %d exited with status %d; %s ends with:\n%s"
                .formatted(
                    node.index(), process.exitValue(), node.getLogFile(), node.readLogTail()));
      }
    }
  }

  private void awaitHealth(Member member, boolean settled, long deadlineNanos)
      throws IOException, InterruptedException {
    while (!member.isDecommissioned()) {
      try {
        member
            .client
            .createRequest("GET", "/health")
            .addParameter("settled", settled)
            .setReadTimeout(HEALTH_TIMEOUT)
            .sendForText();
        return;
      } catch (CommandException | IOException e) {
        startStoppedNodes();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              "timed out waiting for node %d: %s. The nodes keep running; see %s"
                  .formatted(member.node.index(), e.getMessage(), member.node.getLogFile()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static void awaitFreePorts(Member member) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + PORT_RELEASE_TIMEOUT.toNanos();
    while (true) {
      try {
        Ports.checkNodePortsFree(member.settings.shared.host, member.settings.port);
        return;
      } catch (IOException e) {
        if (!Files.exists(member.node.getLogFile()) || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static NodeClient createHealthClient(ServerSettings settings) throws IOException {
    Path caFile = settings.shared.httpsCertificateFile;
    if (caFile == null && settings.shared.credentialsDirectory != null) {
      caFile = NodeCredentials.findCredentials(settings.shared.credentialsDirectory).getCaFile();
    }
    return NodeClient.create(NodeAddresses.resolveAddresses(settings).httpUrl(), null, caFile);
  }
}

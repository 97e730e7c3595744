package org.nunatak.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.node.SoleMemberFile;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.memory.ProcessMemory;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.files.InitializationRequest;
import org.nunatak.server.files.TextFiles;
import org.nunatak.server.settings.NodeAddresses;
import org.nunatak.server.settings.ServerSettings;
import org.nunatak.server.settings.SettingValues;

/**
 * The node processes of one directory on this machine. The file {@code nunatak.conf} there keeps
 * their settings, with the base port as {@code port}, from one start to the next.
 */
final class ProcessCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The time after {@code shutdown-timeout} in which a node hands over and saves its state. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(60);

  /** An exiting process loses its command line before it releases its locks. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

  private static final long DEFAULT_MEMORY_LIMIT_BYTES = 6L << 30;

  /**
   * The nodes together size their pools for this many times the machine's cores, because clients
   * rarely spread their requests evenly over them.
   */
  private static final int CORE_OVERSUBSCRIPTION = 3;

  private final Path directory;

  ProcessCluster(Path directory) throws IOException {
    this.directory = directory.toRealPath();
  }

  /**
   * Starts those of the first {@code nodeCount} nodes that are down, and waits until they serve.
   *
   * @param newValues settings that replace the stored ones
   * @return the URLs of the nodes
   */
  List<String> startNodes(int nodeCount, Map<String, String> newValues, Duration timeout)
      throws IOException, InterruptedException {
    try (FileChannel _ = lockDirectory()) {
      Map<String, String> storedValues = readStoredValues();
      Map<String, String> values = new TreeMap<>(storedValues);
      values.putAll(newValues);
      List<NodeProcess> members =
          listNodes(nodeCount).stream()
              .filter(node -> !DataDirectory.isDecommissioned(node.getDataDirectory()))
              .toList();
      ServerSettings baseSettings = parseBaseSettings(values);
      checkArgument(
          listNodes(0).isEmpty() || baseSettings.port == parseBaseSettings(storedValues).port,
          "the cluster in %s has base port %s, which cannot change",
          directory,
          parseBaseSettings(storedValues).port);

      boolean isNew = listNodes(0).isEmpty();
      NodeStarter starter = new NodeStarter();
      List<NodeProcess> requestedNodes =
          members.stream().filter(node -> node.index() < nodeCount).toList();
      for (NodeProcess node : requestedNodes) {
        starter.addNode(node, createNodeValues(node, members, values, baseSettings));
      }
      if (!values.equals(storedValues)) {
        TextFiles.writePrivateText(getSettingsFile(), SettingValues.formatFile(values));
      }
      if (isNew) {
        InitializationRequest.writeRequest(members.getFirst().getDataDirectory());
      }
      // The directory would show any other node that has joined.
      if (!isNew
          && listNodes(0).size() == 1
          && baseSettings.joinAddresses.isEmpty()
          && members.getFirst().findProcess().isEmpty()) {
        SoleMemberFile.writeConfirmation(new FileDisk(members.getFirst().getDataDirectory()));
      }
      return starter.startNodes(requestedNodes.equals(members), timeout);
    }
  }

  /** Stops the running nodes, forcibly after a timeout, and returns their number. */
  int stopNodes() throws IOException, InterruptedException {
    Map<NodeProcess, ProcessHandle> processes = new HashMap<>();
    for (NodeProcess node : listNodes(0)) {
      node.findProcess().ifPresent(process -> processes.put(node, process));
      if (!processes.containsKey(node)) {
        checkUnused(node.getDataDirectory());
      }
    }
    processes.values().forEach(ProcessHandle::destroy);
    long deadlineNanos = System.nanoTime() + readStopTimeout().toNanos();
    for (Map.Entry<NodeProcess, ProcessHandle> entry : processes.entrySet()) {
      while (entry.getKey().isRunning(entry.getValue())) {
        if (System.nanoTime() - deadlineNanos > 0) {
          entry.getValue().destroyForcibly();
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    for (NodeProcess node : listNodes(0)) {
      node.deletePidFile();
    }
    return processes.size();
  }

  /** Returns the time after which a stopping node is killed. */
  Duration readStopTimeout() {
    try {
      return CLOSE_TIMEOUT.plus(parseBaseSettings(readStoredValues()).shared.shutdownTimeout);
    } catch (IOException | IllegalArgumentException _) {
      // An invalid settings file must not prevent a stop.
      return CLOSE_TIMEOUT;
    }
  }

  private static void checkUnused(Path dataDirectory) throws IOException, InterruptedException {
    Deadline deadline = new Deadline(EXIT_TIMEOUT);
    while (DataDirectory.isInUse(dataDirectory)) {
      if (deadline.hasPassed()) {
        throw new CommandException(
            dataDirectory
                + " is in use by a process that its PID file does not name; stop that process first");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the nodes that have a directory or a log, and at least {@code minimumCount}. */
  List<NodeProcess> listNodes(int minimumCount) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      int existingCount =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.matches("node-\\d{1,3}(\\.log|\\.pid)?"))
              .mapToInt(name -> Integer.parseInt(name.replaceAll("\\D", "")) + 1)
              .max()
              .orElse(0);
      return IntStream.range(0, Math.max(minimumCount, existingCount))
          .mapToObj(index -> new NodeProcess(directory, index))
          .toList();
    }
  }

  private FileChannel lockDirectory() throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  private Path getSettingsFile() {
    return directory.resolve("nunatak.conf");
  }

  private Map<String, String> readStoredValues() throws IOException {
    return Files.exists(getSettingsFile()) ? SettingValues.readFile(getSettingsFile()) : Map.of();
  }

  private ServerSettings parseBaseSettings(Map<String, String> values) throws IOException {
    Map<String, String> baseValues = new TreeMap<>(values);
    baseValues.put("data-dir", directory.toString());
    return ServerSettings.parseValues(baseValues);
  }

  /** Every node lists all members, so that a wiped one rejoins through any of them. */
  private static Map<String, String> createNodeValues(
      NodeProcess node,
      List<NodeProcess> members,
      Map<String, String> values,
      ServerSettings baseSettings)
      throws IOException {
    String host = NodeAddresses.resolveAddresses(baseSettings).advertisedHost();
    int machineCoreCount = Runtime.getRuntime().availableProcessors();
    int coreCount =
        Math.max(
            2,
            Math.min(machineCoreCount, CORE_OVERSUBSCRIPTION * machineCoreCount / members.size()));
    long memoryBytes =
        Math.clamp(
            JvmOptions.getDefaultMemoryBytes() / members.size(),
            ProcessMemory.MIN_TOTAL_BYTES,
            DEFAULT_MEMORY_LIMIT_BYTES);
    Map<String, String> nodeValues = new TreeMap<>(values);
    nodeValues.put("data-dir", node.getDataDirectory().toString());
    nodeValues.put("port", Integer.toString(baseSettings.port + node.index()));
    nodeValues.putIfAbsent("cores", Integer.toString(coreCount));
    nodeValues.putIfAbsent("memory", Long.toString(memoryBytes));
    nodeValues.put(
        "join",
        Stream.concat(
                members.stream()
                    .map(member ->
                        HostAndPort.fromParts(host, baseSettings.port + member.index()).toString()),
                baseSettings.joinAddresses.stream())
            .collect(Collectors.joining(",")));
    return nodeValues;
  }
}

package org.nunatak.verification.fault;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;

/** Server processes that this process starts and owns. Node i listens on 127.0.0.(10 + i). */
public final class ChildProcessCluster implements AutoCloseable {
  private static final ConnectionSettings PROBE_SETTINGS =
      new ConnectionSettings(Duration.ofSeconds(30), null, null);
  private static final int HALT_EXIT_STATUS = 70;
  private static final Pattern SCRUB_PASSES = Pattern.compile("(?m)^nunatak_scrub_passes [1-9]");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Path launcher;
  private final Path directory;
  private final int nodeCount;
  private final int port;
  private final List<String> serverOptions;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();

  /** The nodes that may halt once at damage that they have not found yet. */
  private final Set<Integer> damagedNodes = ConcurrentHashMap.newKeySet();

  /** Creates a cluster with no running node. {@code launcher} is the {@code nunatak} executable. */
  public ChildProcessCluster(
      Path launcher, Path directory, int nodeCount, int port, List<String> serverOptions) {
    this.launcher = launcher;
    this.directory = directory;
    this.nodeCount = nodeCount;
    this.port = port;
    this.serverOptions = serverOptions;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public List<URI> getUrls() {
    return IntStream.range(0, nodeCount)
        .mapToObj(node -> URI.create("http://" + getAddress(node)))
        .toList();
  }

  int getNodeCount() {
    return nodeCount;
  }

  static String getHost(int node) {
    return "127.0.0." + (10 + node);
  }

  /** Starts each node that is not running. */
  public void startNodes() throws IOException {
    for (int node = 0; node < nodeCount; node++) {
      if (!processes.containsKey(node)) {
        List<String> command =
            new ArrayList<>(
                List.of(
                    launcher.toString(),
                    "server",
                    "--data-dir",
                    getDataDirectory(node).toString(),
                    "--host",
                    getHost(node),
                    "--port",
                    Integer.toString(port),
                    "--join",
                    IntStream.range(0, nodeCount)
                        .mapToObj(this::getAddress)
                        .collect(Collectors.joining(","))));
        command.addAll(serverOptions);
        processes.put(
            node,
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile(node).toFile()))
                .start());
      }
    }
  }

  /** Runs {@code nunatak cluster init}, after the first {@link #startNodes}. */
  public void initializeCluster(Duration timeout) throws IOException, InterruptedException {
    waitForListening(IntStream.range(0, nodeCount).boxed().toList(), timeout);
    SystemCommands.runCommand(
        "", launcher.toString(), "cluster", "init", "--endpoint", getUrls().getFirst().toString());
  }

  void killNodes(Collection<Integer> nodes) throws InterruptedException {
    List<Process> victims =
        nodes.stream().map(node -> requireNonNull(processes.remove(node))).toList();
    victims.forEach(Process::destroyForcibly);
    for (Process victim : victims) {
      victim.waitFor();
    }
  }

  /** Sends {@code signal}, such as STOP or CONT, to running nodes. */
  void signalNodes(String signal, Collection<Integer> nodes)
      throws IOException, InterruptedException {
    checkProcesses();
    String pids =
        nodes.stream()
            .map(node -> Long.toString(requireNonNull(processes.get(node)).pid()))
            .collect(Collectors.joining(" "));
    SystemCommands.runCommand("", "sh", "-c", "kill -" + signal + " " + pids);
  }

  void wipeDisk(int node) throws IOException {
    MoreFiles.deleteRecursively(getDataDirectory(node), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Copies the data directory of a paused node. */
  void saveDiskImage(int node) throws IOException, InterruptedException {
    SystemCommands.runCommand(
        "", "cp", "-a", getDataDirectory(node).toString(), directory.resolve("image").toString());
  }

  void restoreDiskImage(int node) throws IOException {
    wipeDisk(node);
    Files.move(directory.resolve("image"), getDataDirectory(node));
  }

  /**
   * Waits until every node serves and, if {@code untilSettled}, all data is fully replicated.
   *
   * @throws IOException if a node has exited by itself, or after {@code timeout}
   */
  public void awaitHealth(boolean untilSettled, Duration timeout)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    for (int node = 0; node < nodeCount; node++) {
      for (String problem = probeHealth(node, untilSettled);
          problem != null;
          problem = probeHealth(node, untilSettled)) {
        checkProcesses();
        if (System.nanoTime() > deadline) {
          dumpThreads();
          throw new IOException(
              "node %d did not recover within %d s: %s; see %s"
                  .formatted(node, timeout.toSeconds(), problem, getLogFile(node)));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Lets {@code node} halt once, and restarts it then, until {@link #waitForScrub} returns. */
  void permitHalt(int node) {
    damagedNodes.add(node);
  }

  /**
   * Waits until {@code node} has verified all its files since it started, and the cluster is
   * settled.
   */
  void waitForScrub(int node, Duration timeout) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    do {
      awaitHealth(true, timeout);
      if (System.nanoTime() > deadline) {
        throw new IOException(
            "node %d did not scrub its files within %d s".formatted(node, timeout.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    } while (!hasScrubbed(node));
    awaitHealth(true, timeout);
    damagedNodes.remove(node);
  }

  /** Waits until {@code nodes} accept connections, which they do before they are ready. */
  void waitForListening(List<Integer> nodes, Duration timeout)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    for (int node : nodes) {
      while (!isListening(node)) {
        checkProcesses();
        if (System.nanoTime() > deadline) {
          throw new IOException(
              "node %d did not listen within %d s".formatted(node, timeout.toSeconds()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private boolean isListening(int node) {
    try (Socket _ = new Socket(InetAddress.getByName(getHost(node)), port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  boolean isRunning(int node) {
    return requireNonNull(processes.get(node)).isAlive();
  }

  private boolean hasScrubbed(int node) {
    try {
      return SCRUB_PASSES
          .matcher(new String(sendGet(node, "/metrics").body(), StandardCharsets.UTF_8))
          .find();
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the node that leads the log, or node 0 during an election. */
  int findLeader() throws IOException {
    String address =
        new ObjectMapper().readTree(sendGet(0, "/status").body()).path("leader").asText();
    return IntStream.range(0, nodeCount)
        .filter(node -> getAddress(node).equals(address))
        .findFirst()
        .orElse(0);
  }

  /** Runs {@code nunatak check}, and throws if it finds an inconsistency. */
  public void checkConsistency() throws IOException, InterruptedException {
    SystemCommands.runCommand(
        "", launcher.toString(), "check", "--endpoint", getUrls().getFirst().toString());
  }

  /** Writes the stacks of each node's platform threads to its log, and of all threads beside it. */
  private void dumpThreads() throws IOException, InterruptedException {
    signalNodes("QUIT", processes.keySet());
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    for (Map.Entry<Integer, Process> entry : processes.entrySet()) {
      Path file = directory.resolve("node-" + entry.getKey() + ".threads").toAbsolutePath();
      new ProcessBuilder(
              jcmd, Long.toString(entry.getValue().pid()), "Thread.dump_to_file", file.toString())
          .redirectErrorStream(true)
          .redirectOutput(Redirect.DISCARD)
          .start()
          .waitFor(PROBE_SETTINGS.timeout());
    }
  }

  private void checkProcesses() throws IOException {
    for (Map.Entry<Integer, Process> entry : Map.copyOf(processes).entrySet()) {
      if (entry.getValue().isAlive()) {
        continue;
      }
      if (entry.getValue().exitValue() == HALT_EXIT_STATUS && damagedNodes.remove(entry.getKey())) {
        processes.remove(entry.getKey());
        startNodes();
      } else {
        throw new IOException(
            "node %d exited with status %d; see %s"
                .formatted(
                    entry.getKey(), entry.getValue().exitValue(), getLogFile(entry.getKey())));
      }
    }
  }

  private @Nullable String probeHealth(int node, boolean untilSettled) {
    try {
      HttpResponse response = sendGet(node, untilSettled ? "/health?settled=true" : "/health");
      return response.isSuccessful() ? null : response.describe();
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private HttpResponse sendGet(int node, String target) throws IOException {
    try (HttpConnection connection =
        new HttpConnection(List.of(getUrls().get(node).resolve(target)), 0, PROBE_SETTINGS)) {
      return connection.sendGet();
    }
  }

  private String getAddress(int node) {
    return getHost(node) + ":" + port;
  }

  public Path getDataDirectory(int node) {
    return directory.resolve("node-" + node);
  }

  private Path getLogFile(int node) {
    return directory.resolve("node-" + node + ".log");
  }

  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
    processes.values().forEach(process -> process.onExit().join());
  }
}

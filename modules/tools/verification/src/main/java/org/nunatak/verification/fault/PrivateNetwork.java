package org.nunatak.verification.fault;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Packet filtering between loopback addresses, inside a Linux network namespace of this process's
 * own. The host's network is never changed, and no privileges are needed.
 */
public final class PrivateNetwork {
  private PrivateNetwork() {}

  /** Runs {@code command} in a new network namespace and returns its exit status. */
  public static int runInNamespace(List<String> command) throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(List.of("unshare", "--user", "--map-root-user", "--net"));
    arguments.addAll(command);
    Process process = new ProcessBuilder(arguments).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    return process.waitFor();
  }

  /** Configures the namespace of a process that {@link #runInNamespace} started. */
  public static PrivateNetwork configureNamespace() throws IOException, InterruptedException {
    checkState(
        !Files.readString(Path.of("/proc/net/fib_trie")).contains("LOCAL"),
        "refusing to change a network that is already in use");
    // The rule for local addresses moves behind the rules that drop packets.
    runIpCommands("link set lo up\nrule add pref 100 lookup local\nrule del pref 0\n");
    return new PrivateNetwork();
  }

  /** Drops all packets from each of {@code sources} to each of {@code destinations}. */
  void dropPackets(List<String> sources, List<String> destinations, boolean inBothDirections)
      throws IOException, InterruptedException {
    StringBuilder commands = new StringBuilder();
    for (String source : sources) {
      for (String destination : destinations) {
        commands
            .append(formatRule(source, destination))
            .append(inBothDirections ? formatRule(destination, source) : "");
      }
    }
    runIpCommands(commands.toString());
  }

  void healPartitions() throws IOException, InterruptedException {
    runIpCommands("rule flush pref 10\n");
  }

  private static String formatRule(String from, String to) {
    return "rule add pref 10 from " + from + " to " + to + " blackhole\n";
  }

  private static void runIpCommands(String commands) throws IOException, InterruptedException {
    SystemCommands.runCommand(commands, "ip", "-batch", "-");
  }
}

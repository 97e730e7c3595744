package org.nunatak.verification;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.driver.Report;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.verification.client.ClientPool;
import org.nunatak.verification.client.Stall;
import org.nunatak.verification.fault.ChildProcessCluster;
import org.nunatak.verification.fault.Fault;
import org.nunatak.verification.fault.FaultInjector;
import org.nunatak.verification.fault.FileSweep;
import org.nunatak.verification.fault.InjectedFault;
import org.nunatak.verification.fault.PrivateNetwork;
import org.nunatak.verification.history.Attempt;
import org.nunatak.verification.history.Checker;
import org.nunatak.verification.history.History;

/** One run: records a history while faults happen, checks it, and prints the verdict. */
final class Verification {
  private static final int EXAMPLE_LIMIT = 3;
  private static final Duration FINAL_READ_TIMEOUT = Duration.ofSeconds(30);

  private final History history = History.createEmpty();
  private final List<String> failures = new ArrayList<>();
  private final List<InjectedFault> injectedFaults = new ArrayList<>();
  private final ClientPool clients;
  private final PrintWriter output;
  private final long seed;

  Verification(List<URI> nodeUrls, ConnectionSettings settings, long seed, PrintWriter output) {
    this.clients = new ClientPool(nodeUrls, settings, history, seed);
    this.output = output;
    this.seed = seed;
  }

  /** Runs the clients against a cluster whose faults someone else injects. */
  void observeCluster(Duration duration) throws InterruptedException {
    clients.startClients();
    Thread.sleep(duration);
    clients.stopClients();
    readAllGroups();
    clients.getStalls().stream()
        .sorted(Comparator.comparingDouble(Stall::getMillis).reversed())
        .limit(40)
        .sorted(Comparator.comparingLong(Stall::startNanos))
        .forEach(stall ->
            output.printf(
                Locale.ROOT,
                "%s node %d stalled %.0f ms%n",
                convertTime(stall.startNanos()),
                stall.node(),
                stall.getMillis()));
  }

  /** Runs the clients while injecting {@code faults}, and then lets the cluster recover. */
  void injectFaults(
      ChildProcessCluster cluster,
      @Nullable PrivateNetwork network,
      Duration warmup,
      Iterator<Fault> faults,
      FileSweep sweep,
      @Nullable BackgroundWorkload workload)
      throws IOException, InterruptedException {
    FaultInjector injector =
        new FaultInjector(cluster, network, history, sweep, new SplittableRandom(seed));
    clients.startClients();
    Thread.sleep(warmup);
    try {
      while (faults.hasNext()) {
        InjectedFault injected = injector.injectFault(faults.next());
        injectedFaults.add(injected);
        output.printf(
            Locale.ROOT,
            "%s %s %s %s for %d ms: others stalled %.0f ms so far%s%n",
            convertTime(injected.startNanos()),
            injected.fault().kind(),
            injected.fault().victims(),
            injected.nodes(),
            injected.fault().duration().toMillis(),
            injected.findLongestStall(clients.getStalls()),
            injected.details().isEmpty() ? "" : "; " + injected.details());
        output.flush();
      }
      cluster.awaitHealth(true, FaultInjector.RECOVERY_TIMEOUT);
    } catch (IOException e) {
      failures.add("Recovery: " + e.getMessage());
      cluster.close();
    }
    clients.stopClients();
    if (workload != null) {
      Report report = workload.stop();
      report.printText(output, false);
      if (report.wrongAnswerCount() > 0) {
        failures.add("Workload: " + report.wrongAnswerCount() + " wrong answers");
      }
    }
    if (failures.isEmpty()) {
      readAllGroups();
      checkConsistency(cluster);
    }
    printStalls();
  }

  /** Prints the result of each checker, and returns whether all passed. */
  boolean printResult() {
    output.println(history.summarize());
    if (history.reads().isEmpty()
        || history.writes().stream()
            .flatMap(write -> write.attempts().stream())
            .noneMatch(Attempt::isSuccessful)) {
      failures.add("Progress: the history has no successful read or no successful write");
    }
    for (Checker checker : Checker.createAll()) {
      List<String> violations = checker.findViolations(history);
      String name = checker.getClass().getSimpleName();
      output.printf("%-24s %d violations%n", name, violations.size());
      violations.stream()
          .limit(EXAMPLE_LIMIT)
          .forEach(violation -> failures.add(name + ": " + violation));
    }
    failures.forEach(output::println);
    output.println((failures.isEmpty() ? "PASSED" : "FAILED") + " with seed " + seed);
    output.flush();
    return failures.isEmpty();
  }

  private void readAllGroups() {
    int unreadCount = clients.readAllGroups(FINAL_READ_TIMEOUT);
    if (unreadCount > 0) {
      failures.add("Recovery: " + unreadCount + " groups could not be read at the end");
    }
  }

  private void checkConsistency(ChildProcessCluster cluster) throws InterruptedException {
    try {
      cluster.checkConsistency();
    } catch (IOException e) {
      failures.add("Consistency: " + e.getMessage());
    }
  }

  private void printStalls() {
    output.println("Longest operation of a client of another node, in ms, for each fault:");
    injectedFaults.stream()
        .filter(injected -> injected.nodes().size() == 1)
        .collect(
            Collectors.groupingBy(
                injected -> injected.fault().kind() + " " + injected.fault().victims(),
                TreeMap::new,
                Collectors.mapping(
                    injected -> Math.round(injected.findLongestStall(clients.getStalls())),
                    Collectors.toList())))
        .forEach((name, stalls) ->
            output.printf("  %-22s worst %5d of %s%n", name, Collections.max(stalls), stalls));
  }

  private static Instant convertTime(long nanos) {
    return Instant.now().minusNanos(System.nanoTime() - nanos).truncatedTo(ChronoUnit.MILLIS);
  }
}

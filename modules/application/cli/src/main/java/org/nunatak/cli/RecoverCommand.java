package org.nunatak.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.node.RecoveryPlan;
import org.nunatak.node.SurvivorDirectory;
import org.nunatak.node.SurvivorReport;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.server.files.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Turns the stopped survivors of a cluster without a majority into a working cluster. */
@Command(
    description =
        "Rebuilds a cluster from its stopped survivors after a majority is gone for good. The latest commits may be lost. Without --apply it only prints its plan.")
final class RecoverCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "Data directories of the survivors on this machine.")
  private List<Path> directories = List.of();

  @Option(
      names = "--write-report",
      paramLabel = "FILE",
      description = "Only describes the survivor in DIR, for the plan on the other machines.")
  private @Nullable Path outputFile;

  @Option(
      names = "--reports",
      paramLabel = "FILE",
      arity = "1..*",
      description = "Reports of the survivors on other machines. Give the same ones everywhere.")
  private List<Path> reportFiles = new ArrayList<>();

  @Option(names = "--apply", description = "Carries out the plan. This cannot be undone.")
  private boolean appliesPlan;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        outputFile == null || (directories.size() == 1 && reportFiles.isEmpty() && !appliesPlan),
        "--write-report takes one DIR, and neither --reports nor --apply");
    try (Closer closer = Closer.create()) {
      Map<Path, SurvivorDirectory> survivors = new LinkedHashMap<>();
      for (Path directory : directories) {
        survivors.put(directory, openSurvivor(directory, closer));
      }
      Set<SurvivorReport> reports = new LinkedHashSet<>();
      survivors.values().forEach(survivor -> reports.add(survivor.getReport()));
      if (outputFile != null) {
        reports.iterator().next().writeFile(openParent(outputFile), getName(outputFile));
        return 0;
      }
      for (Path file : reportFiles) {
        checkExists(file);
        reports.add(requireNonNull(SurvivorReport.readFile(openParent(file), getName(file))));
      }
      RecoveryPlan plan = RecoveryPlan.create(List.copyOf(reports));
      printPlan(plan, reports);
      if (appliesPlan) {
        survivors.forEach((directory, survivor) -> applyPlan(plan, directory, survivor));
      } else {
        System.out.println("Nothing was changed. Add --apply to carry out this plan.");
      }
    }
    return 0;
  }

  private static SurvivorDirectory openSurvivor(Path directory, Closer closer) throws IOException {
    checkExists(directory);
    closer.register(new DataDirectory(directory)::close);
    try (SystemEnvironment environment = new SystemEnvironment(directory)) {
      return new SurvivorDirectory(environment);
    }
  }

  private static void printPlan(RecoveryPlan plan, Set<SurvivorReport> reports) {
    System.out.printf(
        """
        New cluster: %x
        Members: %s
        Removed for good: %s
        Kept: every commit up to timestamp %d
        Lost: any later commit, even if acknowledged, and open loads. Later timestamps will be reused.
        """,
        plan.clusterId(),
        formatNodes(plan.members()),
        formatNodes(plan.listRemovedNodes()),
        plan.getPosition());
    for (SurvivorReport report : reports) {
      if (!plan.isMember(report.nodeId())) {
        System.out.printf(
            "Unusable: node %d, at timestamp %d. Empty its directory to let it join again.%n",
            report.nodeId(), report.replica().position());
      }
    }
  }

  private static void applyPlan(RecoveryPlan plan, Path directory, SurvivorDirectory survivor) {
    if (plan.isMember(survivor.getReport().nodeId())) {
      survivor.applyPlan(plan);
      System.out.printf("Recovered %s. Start its node, and add nodes to replicate.%n", directory);
    }
  }

  private static String formatNodes(List<NodeInfo> nodes) {
    return nodes.isEmpty()
        ? "none"
        : nodes.stream()
            .map(node -> "%s (%d)".formatted(node.httpUrl(), node.getNodeId()))
            .collect(Collectors.joining(", "));
  }

  private static void checkExists(Path path) throws NoSuchFileException {
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    }
  }

  private static FileDisk openParent(Path file) {
    return new FileDisk(requireNonNull(file.toAbsolutePath().getParent()));
  }

  private static String getName(Path file) {
    return requireNonNull(file.getFileName()).toString();
  }
}

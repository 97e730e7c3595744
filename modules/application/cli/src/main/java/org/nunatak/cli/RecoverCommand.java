package org.nunatak.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.node.ForcedRecovery;
import org.nunatak.node.RecoveryPlan;
import org.nunatak.node.SurvivorDirectory;
import org.nunatak.node.SurvivorReport;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.FileDisk;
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

  @Option(
      names = "--copy",
      description =
          "Declares a copy for a drill or for reading, whose calls do not suspend the original cluster. Never use it for the cluster's successor.")
  private boolean isCopy;

  @Option(names = "--apply", description = "Carries out the plan. This cannot be undone.")
  private boolean appliesPlan;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        outputFile == null || (directories.size() == 1 && reportFiles.isEmpty() && !appliesPlan),
        "--write-report takes one DIR, and neither --reports nor --apply");
    try (Closer closer = Closer.create()) {
      List<SurvivorDirectory> survivors = new ArrayList<>();
      for (Path directory : directories) {
        survivors.add(openSurvivor(directory, closer));
      }
      if (outputFile != null) {
        survivors.getFirst().createReport().writeFile(openParent(outputFile), getName(outputFile));
        return 0;
      }
      List<SurvivorReport> reports = new ArrayList<>();
      for (Path file : reportFiles) {
        checkExists(file);
        reports.add(requireNonNull(SurvivorReport.readFile(openParent(file), getName(file))));
      }
      ForcedRecovery recovery = new ForcedRecovery(survivors, reports, isCopy);
      if (recovery.isResumed()) {
        System.out.println("Continuing with the plan of an earlier run.");
      }
      printPlan(recovery.getPlan());
      if (!recovery.getRemovedRoleNames().isEmpty()) {
        System.out.printf(
            "Removed roles: %s, which were set after the kept commits. Set them again once you have checked their graphs.%n",
            String.join(", ", recovery.getRemovedRoleNames()));
      }
      if (appliesPlan) {
        recovery.applyPlan(
            new SecureRandom(),
            member ->
                System.out.printf(
                    "Recovered %s. Start its node, and add nodes to replicate.%n", member));
        CommandOutcome.recordChange();
      } else {
        System.out.println("Nothing was changed. Add --apply to carry out this plan.");
      }
    }
    return 0;
  }

  private static SurvivorDirectory openSurvivor(Path directory, Closer closer) throws IOException {
    checkExists(directory);
    Path identityFile = directory.resolve("identity");
    checkArgument(Files.exists(identityFile), "%s is not the data directory of a node", directory);
    OwnerPreservingDisk disk = new OwnerPreservingDisk(directory, identityFile);
    List<String> oldNames = disk.listNames();
    closer.register(new DataDirectory(directory)::close);
    // A copy of a directory may have lacked the lock file.
    disk.listNames().stream().filter(name -> !oldNames.contains(name)).forEach(disk::assignOwner);
    return new SurvivorDirectory(disk);
  }

  private static void printPlan(RecoveryPlan plan) {
    Timeline timeline = plan.metadata().getTimeline();
    System.out.printf(
        """
        New cluster: %x
        Members: %s
        Removed for good: %s
        Kept: every commit up to timestamp %d
        """,
        plan.clusterId(),
        formatNodes(plan.listMembers()),
        formatNodes(plan.listRemovedNodes()),
        timeline.toTimestamp(plan.commitPosition()));
    if (plan.isCopy()) {
      System.out.println(
          "Copy: this cluster's calls do not stop the removed nodes, so it must not replace the original cluster.");
    }
    if (plan.lastPosition() > plan.commitPosition()) {
      System.out.printf(
          "Unconfirmed: the surviving log's entries %d to %d are kept too, under new timestamps, since other commits may have been acknowledged with those.%n",
          timeline.toTimestamp(plan.commitPosition() + 1),
          timeline.toTimestamp(plan.lastPosition()));
    }
    System.out.println(
        "Lost: any later commit, even if acknowledged, and open loads. Their timestamps will be refused.");
    if (plan.metadata().shapePosition() > plan.lastPosition()) {
      System.out.printf(
          "Later bindings: no survivor has those of the kept timestamp. Validate the data under the shapes %s.%n",
          plan.metadata().shapeBindings().stream().map(ShapeRules.Binding::shapesIri).toList());
    }
    if (plan.hasUnknownKeys()) {
      System.out.println(
          "Unknown keys: no surviving log has the last commits, so writes with an idempotency key get 504 for one key-lifetime."
              + " An unfinalized upgrade can no longer be rolled back.");
    }
    for (RecoveryPlan.Survivor survivor : plan.survivors()) {
      if (!survivor.isMember()) {
        System.out.printf(
            "Unusable: node %d, at timestamp %d. Its directory may hold commits that the plan lacks. To let it join again, start it with a new data directory.%n",
            survivor.nodeId(), timeline.toTimestamp(survivor.commitPosition()));
      } else if (survivor.commitPosition() > plan.commitPosition()) {
        System.out.printf(
            "Rewound: node %d, from timestamp %d, at which the survivors lack some ranges. If there are other survivors, add them first.%n",
            survivor.nodeId(), timeline.toTimestamp(survivor.commitPosition()));
      }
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

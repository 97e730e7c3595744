package org.nunatak.verification.scenario;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code scenario} command. */
@Command(
    name = "scenario",
    description =
        "Measures balancing and garbage collection on a temporary local cluster. The exit status is 1 if a target is missed.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class ScenarioCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "NAME",
      description = "One of hot-class, hot-subject, growth, reload, churn.")
  private String name = "";

  @Mixin private ScenarioOptions options = new ScenarioOptions();

  @Override
  public Integer call() throws Exception {
    if (options.endpoint != null && !name.equals("growth")) {
      throw new IllegalArgumentException(
          "--endpoint applies only to 'growth', not to '" + name + "'");
    }
    Path directory = Files.createTempDirectory(options.parentDirectory, "nunatak-scenario-");
    Targets targets = new Targets();
    try (ScenarioCluster cluster = new ScenarioCluster(directory, options)) {
      switch (name) {
        case "hot-class" -> new HotKeyScenario(cluster, options, targets, false).runScenario();
        case "hot-subject" -> new HotKeyScenario(cluster, options, targets, true).runScenario();
        case "growth" -> new GrowthScenario(cluster, options, targets).runScenario();
        case "reload" -> new ReloadScenario(cluster, options, targets).runScenario();
        case "churn" -> new ChurnScenario(cluster, options, targets).runScenario();
        default ->
            throw new IllegalArgumentException("there is no scenario '" + name + "'; see --help");
      }
    }
    if (!targets.areAllMet()) {
      targets.printProgress("the data and the logs are in %s", directory);
      return 1;
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    return 0;
  }
}

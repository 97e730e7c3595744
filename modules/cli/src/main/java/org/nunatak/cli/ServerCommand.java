package org.nunatak.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.MemoryBudget;
import org.nunatak.server.ProcessThreads;
import org.nunatak.server.Server;
import org.nunatak.server.monitoring.Logging;
import org.nunatak.server.settings.ServerSettings;
import org.nunatak.server.settings.SettingValues;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs a node until it is terminated or decommissioned. */
@Command(
    description = "Runs one node in the foreground. SIGTERM stops it gracefully.",
    showDefaultValues = true)
final class ServerCommand implements Callable<Integer> {
  private static final int HALT_EXIT_STATUS = 70;

  @Spec private @Nullable CommandSpec specification;

  @SuppressWarnings("unused") // Declares the options, whose values come from the parse result.
  @Mixin
  private ServerSettings declaredOptions = new ServerSettings();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ServerSettings settings =
        ServerSettings.parseValues(
            SettingValues.collectValues(
                requireNonNull(specification).commandLine().getParseResult()));
    Logging.configureLogging(settings.shared.logFormat, settings.shared.logLevel);
    ProcessThreads.configureThreads();
    Server server = new Server(settings, MemoryBudget.forHeap(Runtime.getRuntime().maxMemory()));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "shutdown"));
    server.start(_ -> Runtime.getRuntime().halt(HALT_EXIT_STATUS)).join();
    server.getDecommissionFuture().join();
    return 0;
  }

  private static void stopServer(Server server) {
    Logger logger = LoggerFactory.getLogger(ServerCommand.class);
    try {
      server.close();
      logger.debug("Stopped");
    } catch (IOException | RuntimeException e) {
      logger.error("The shutdown failed", e);
    }
  }
}

package org.nunatak.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.HeapPages;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.ProcessThreads;
import org.nunatak.server.Server;
import org.nunatak.server.files.BallastFile;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.monitoring.Logging;
import org.nunatak.server.settings.ServerSettings;
import org.nunatak.server.settings.SettingValues;
import org.nunatak.server.warmup.WarmUp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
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

  /** An empty node warms up while it waits for its cluster. */
  private static final long WARM_UP_DELAY_LIMIT_SECONDS = 5;

  @Spec private @Nullable CommandSpec specification;

  @SuppressWarnings("unused") // Declares the options, whose values come from the parse result.
  @Mixin
  private ServerSettings declaredOptions = new ServerSettings();

  /** Whether {@link #call} has ended. {@link Main} reports its failure. */
  private volatile boolean hasReturned;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ServerSettings settings =
        ServerSettings.parseValues(
            SettingValues.collectValues(
                requireNonNull(specification).commandLine().getParseResult()));
    Logging.configureLogging(settings.shared.logFormat, settings.shared.logLevel);
    ProcessThreads.configureThreads();
    HeapPages.startAllocation();
    NodeMemory memory = new NodeMemory(NodeMemory.getProcessHeapBytes());
    Server server = new Server(settings, memory);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "shutdown"));
    try {
      WarmUp warmUp;
      try (DataDirectory directory = new DataDirectory(settings.getDataDirectory())) {
        BallastFile.updateFile(
            BallastFile.getPath(directory), directory.getDisk().getUsableBytes());
        BallastFile.createVoteReserve(
            BallastFile.getVoteReservePath(directory), directory.getDisk().getUsableBytes());
        warmUp = WarmUp.prepareWarmUp(settings.shared, directory, memory.getHeapBytes());
      }
      server.setRemainingWarmUp(warmUp::getRemainingFraction);
      CompletableFuture<Void> start = server.start(ServerCommand::haltProcess);
      start.copy().completeOnTimeout(null, WARM_UP_DELAY_LIMIT_SECONDS, TimeUnit.SECONDS).join();
      warmUp.start(memory);
      start.join();
      server.getDecommissionFuture().join();
      logStop(Level.INFO, "the node was decommissioned");
      return 0;
    } finally {
      hasReturned = true;
    }
  }

  /** Logs {@code cause} without its stack trace, whose formatting may have failed before. */
  private static void haltProcess(Throwable cause) {
    try {
      logStop(Level.ERROR, "exit status " + HALT_EXIT_STATUS + " after " + cause);
    } finally {
      Runtime.getRuntime().halt(HALT_EXIT_STATUS);
    }
  }

  /** The appender flushes each event before this returns. */
  private static void logStop(Level level, String reason) {
    LoggerFactory.getLogger(ServerCommand.class)
        .atLevel(level)
        .addKeyValue("reason", reason)
        .log("Stopping");
  }

  private void stopServer(Server server) {

    if (!hasReturned) {
      logStop(Level.INFO, "the process received SIGTERM, SIGINT or SIGHUP");
    }
    Logger logger = LoggerFactory.getLogger(ServerCommand.class);
    try {
      server.close();
      logger.debug("Stopped");
    } catch (IOException | RuntimeException e) {
      logger.error("The shutdown failed", e);
    }
  }
}

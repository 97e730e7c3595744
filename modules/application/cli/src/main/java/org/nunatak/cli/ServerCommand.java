package org.nunatak.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.ProcessThreads;
import org.nunatak.server.Server;
import org.nunatak.server.files.BallastFile;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.monitoring.Logging;
import org.nunatak.server.settings.ServerSettings;
import org.nunatak.server.settings.SettingValues;
import org.nunatak.server.settings.SharedSettings;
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
  private static final long MIN_WARM_UP_DISK_BYTES = 256 << 20;

  @Spec private @Nullable CommandSpec specification;

  @SuppressWarnings("unused") // Declares the options, whose values come from the parse result.
  @Mixin
  private ServerSettings declaredOptions = new ServerSettings();

  /** Whether {@link #call} has ended. {@link Main} reports its failure. */
  private volatile boolean hasReturned;

  private volatile boolean isLoggingSuspended;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ServerSettings settings =
        ServerSettings.parseValues(
            SettingValues.collectValues(
                requireNonNull(specification).commandLine().getParseResult()));
    Logging.configureLogging(settings.shared.logFormat, settings.shared.logLevel);
    ProcessThreads.configureThreads();
    Server server = new Server(settings, new NodeMemory(NodeMemory.getProcessHeapBytes()));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stopServer(server, settings.shared), "shutdown"));
    try {
      try (DataDirectory directory = new DataDirectory(settings.getDataDirectory())) {
        BallastFile.updateFile(
            BallastFile.getPath(directory), directory.getDisk().getUsableBytes());
        BallastFile.createVoteReserve(
            BallastFile.getVoteReservePath(directory), directory.getDisk().getUsableBytes());
        warmUpProcess(settings.shared, directory);
      }
      server.start(ServerCommand::haltProcess).join();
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

  /** A node whose warm-up fails is only slower at first, so it starts anyway. */
  private void warmUpProcess(SharedSettings settings, DataDirectory directory)
      throws InterruptedException {
    Logger logger = LoggerFactory.getLogger(ServerCommand.class);
    try {
      Duration duration =
          settings.warmUpDuration != null
              ? settings.warmUpDuration
              : WarmUp.getDefaultDuration(NodeMemory.getProcessHeapBytes(), directory.countBytes());
      // The temporary cluster would take the last space, or wait for it.
      if (duration.isZero() || directory.getDisk().getUsableBytes() < MIN_WARM_UP_DISK_BYTES) {
        return;
      }
      logger.atInfo().addKeyValue("seconds", duration.toSeconds()).log("Warming up");
      int queryCount;
      // The events of the temporary cluster would be mistaken for those of this node.
      isLoggingSuspended = true;
      Logging.suspendLogging();
      try {
        queryCount =
            WarmUp.runWorkload(directory.createScratchDirectory("warm-up"), settings, duration);
      } finally {
        Logging.configureLogging(settings.logFormat, settings.logLevel);
        isLoggingSuspended = false;
      }
      logger.atInfo().addKeyValue("queries", queryCount).log("Warmed up");
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      logger.warn("The warm-up failed", e);
    }
  }

  private void stopServer(Server server, SharedSettings settings) {
    if (isLoggingSuspended) {
      Logging.configureLogging(settings.logFormat, settings.logLevel);
    }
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

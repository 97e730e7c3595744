package org.nunatak.cli;

import ch.qos.logback.classic.LoggerContext;
import org.nunatak.clustersimulation.SimulateCommand;
import org.slf4j.LoggerFactory;

/** Runs the simulation without the nodes' logs, which would report every injected fault. */
final class QuietSimulateCommand extends SimulateCommand {
  @Override
  public Integer call() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    return super.call();
  }
}

package org.nunatak.simulatedruntime;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.function.Consumer;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.ProgramVersion;

/**
 * A machine with a disk and at most one running process. After {@link #restart}, the caller builds
 * the program again from the new {@link #getEnvironment} and {@link #getTransport}.
 */
public final class SimulatedNode {
  private final Simulation simulation;
  private final String host;
  private final int port;
  private final SimulatedDisk disk;
  private SimulatedProcess process;
  private SimulatedTransport transport;
  private long highestEpochMillis;
  private ProgramVersion program = ProgramVersion.CURRENT;
  private int slowdownFactor = 1;
  private Latency ioLatency = Latency.ofMicros(100, 2000);
  private Consumer<Throwable> haltHandler;
  private boolean isPoweredOn = true;
  private boolean keepsClocks;

  SimulatedNode(Simulation simulation, String host, int port) {
    this.simulation = simulation;
    this.host = host;
    this.port = port;
    disk = new SimulatedDisk(simulation.getRandom().nextLong());
    haltHandler = cause -> simulation.reportHalt(host, cause);
    process = new SimulatedProcess(simulation, this);
    transport = new SimulatedTransport(simulation, this, process);
    disk.setPowerLossListener(this::powerOff);
  }

  public String getHost() {
    return host;
  }

  public int getPort() {
    return port;
  }

  /** Returns the address of this node under the identity {@code nodeId}. */
  public Peer createPeer(long nodeId) {
    return new Peer(nodeId, host, port);
  }

  public Environment getEnvironment() {
    return process;
  }

  public Transport getTransport() {
    return transport;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public boolean isRunning() {
    return process.isRunning();
  }

  /** Cuts the power: tasks vanish, unsynced writes are dropped or torn, and nothing answers. */
  public void crash() {
    powerOff();
    disk.crash();
  }

  /** Kills the process: tasks vanish, unsynced writes stay readable, and requests are refused. */
  public void kill() {
    process.stop();
  }

  /** Starts a new process, after killing the current one if it still runs. */
  public void restart() {
    kill();
    disk.prepareRestart();
    SimulatedProcess previous = process;
    process = new SimulatedProcess(simulation, this);
    if (keepsClocks && isPoweredOn) {
      process.continueClocks(previous);
    }
    isPoweredOn = true;
    transport = new SimulatedTransport(simulation, this, process);
  }

  /** Lets both clocks continue in later processes, unless the machine loses power before one. */
  public void keepClocksAcrossRestarts() {
    keepsClocks = true;
  }

  /** Sets the versions that the processes after the next {@link #restart} claim to support. */
  public void setProgram(ProgramVersion program) {
    this.program = program;
  }

  ProgramVersion getProgram() {
    return program;
  }

  /** Defers all tasks and incoming messages for {@code duration}, while the clock runs on. */
  public void pause(Duration duration) {
    process.pause(duration);
  }

  /** Like {@link #pause}, but the clocks stand still, as those of a suspended virtual machine. */
  public void suspend(Duration duration) {
    process.pause(duration);
    process.advanceClock(duration.negated());
  }

  /** Makes the process's two clocks jump forward. Pending timers keep their real delay. */
  public void advanceClock(Duration amount) {
    checkArgument(!amount.isNegative(), "a monotonic clock cannot jump by %s", amount);
    process.advanceClock(amount);
  }

  /** Sets the process's wall clock forward, or back for a negative {@code amount}. */
  public void shiftWallClock(Duration amount) {
    highestEpochMillis = getHighestEpochMillis();
    process.shiftWallClock(amount);
  }

  /** Returns the highest of the current time and those before each {@link #shiftWallClock}. */
  public long getHighestEpochMillis() {
    return Math.max(highestEpochMillis, process.getEpochMillis());
  }

  /** Sets the delay of tasks on the I/O executor, which stands for the time of an fsync. */
  public void setIoLatency(Latency ioLatency) {
    this.ioLatency = ioLatency;
  }

  /** Multiplies the latencies of this machine's messages, tasks and disk operations. */
  public void setSlowdownFactor(int slowdownFactor) {
    this.slowdownFactor = slowdownFactor;
  }

  int getSlowdownFactor() {
    return slowdownFactor;
  }

  /**
   * Makes halts expected: they kill the process and call {@code haltHandler}, and the run goes on.
   */
  public void setHaltHandler(Consumer<Throwable> haltHandler) {
    this.haltHandler = haltHandler;
  }

  @Override
  public String toString() {
    return host;
  }

  Latency getIoLatency() {
    return ioLatency;
  }

  boolean isPoweredOn() {
    return isPoweredOn;
  }

  SimulatedTransport getReceiver() {
    return transport;
  }

  void handleHalt(Throwable cause) {
    kill();
    try {
      process.getLifecycle().fenceNode(cause);
    } catch (PowerLossError lostPower) {
      powerOff();
    }
    haltHandler.accept(cause);
  }

  private void powerOff() {
    kill();
    isPoweredOn = false;
  }
}

package org.nunatak.clustersimulation;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.SimulatedNode;

/** One machine of the simulated cluster, across restarts. */
final class Member {
  private final SimulatedNode machine;
  private final String zone;
  private final SimulatedDisk systemDisk = new SimulatedDisk(0);
  private final Set<String> incompleteStorePaths = new HashSet<>();
  private @Nullable Session session;
  private long nodeId;
  private boolean isRetired;
  private long corruptNodeId;
  private boolean hasHadInjectedDamage;
  private boolean hasFailingDisk;
  private long diskLossNanos = Long.MIN_VALUE / 2;

  Member(SimulatedNode machine, String zone) {
    this.machine = machine;
    this.zone = zone;
  }

  SimulatedNode getMachine() {
    return machine;
  }

  /** Returns the files outside the data directory, which no fault affects. */
  SimulatedDisk getSystemDisk() {
    return systemDisk;
  }

  String getZone() {
    return zone;
  }

  /** Returns the session of the running node, or null if it is down or still starting. */
  @Nullable Session getSession() {
    return session != null && session.isAlive() ? session : null;
  }

  void beginSession(Session newSession) {
    session = newSession;
    nodeId = newSession.getNode().getGateway().getNodeId();
  }

  /** Fails the requests of a process that has stopped. */
  void endSession() {
    Session ended = session;
    session = null;
    if (ended != null) {
      ended.end();
    }
  }

  /** Returns the ID under which the node last ran, or 0. */
  long getNodeId() {
    return nodeId;
  }

  /** Takes the machine away for good. */
  void retire() {
    isRetired = true;
    machine.crash();
  }

  boolean isRetired() {
    return isRetired;
  }

  void markCorrupt() {
    corruptNodeId = nodeId;
    hasHadInjectedDamage = true;
  }

  boolean hasHadInjectedDamage() {
    return hasHadInjectedDamage;
  }

  void markRepaired() {
    corruptNodeId = 0;
  }

  String getStorePath() {
    return "store-" + nodeId;
  }

  /** Notes the stores without a log of identities that have never run. Called before each start. */
  void recordIncompleteStores() {
    SimulatedDisk disk = machine.getDisk();
    disk.listNames().stream()
        .filter(name -> name.startsWith("store-") && !name.equals(getStorePath()))
        .filter(name -> !disk.getFileSizes().containsKey(name + "/log/state"))
        .forEach(incompleteStorePaths::add);
  }

  /** Returns whether the current identity's first start ended between its store and its log. */
  boolean hadIncompleteStore() {
    return incompleteStorePaths.contains(getStorePath());
  }

  /** Returns whether the log of the current identity counts as complete. */
  boolean hasVerifiedLog() {
    return !listRunFilePaths(machine.getDisk()).isEmpty();
  }

  /** Returns the files of the current identity whose names state how much its log has synced. */
  List<String> listRunFilePaths(SimulatedDisk disk) {
    return disk.getFileSizes().keySet().stream()
        .filter(path -> path.startsWith(getStorePath() + "/log/run/"))
        .toList();
  }

  /** Returns whether the files of the current identity may have injected damage. */
  boolean isCorrupt() {
    return corruptNodeId != 0 && corruptNodeId == nodeId;
  }

  void setFailingDisk(boolean isFailing) {
    hasFailingDisk = isFailing;
  }

  boolean hasFailingDisk() {
    return hasFailingDisk;
  }

  void setDiskLossNanos(long nanoTime) {
    diskLossNanos = nanoTime;
  }

  /** Returns when the disk last lost synced data. */
  long getDiskLossNanos() {
    return diskLossNanos;
  }

  @Override
  public String toString() {
    return machine.getHost() + "/" + nodeId;
  }
}

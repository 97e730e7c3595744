package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

/** Faults that damage a disk. Those that lose synced data are for a fully replicated cluster. */
final class DiskFaults {
  static final String FULL_DISK_EVENT = "full disk";

  private record Backup(long nodeId, SimulatedDisk disk, Runnable deviceRollback) {}

  /** Shorter than an election timeout. */
  private static final Duration LAG_DURATION = Duration.ofMillis(350);

  private final RunContext context;
  private final TransientFaults transientFaults;
  private final RandomGenerator random;
  private final TrustedFiles trustedFiles;
  private final Map<Member, Backup> backupsByMember = new HashMap<>();
  private final Set<Long> replaceableNodeIds = new HashSet<>(List.of(0L));

  DiskFaults(RunContext context, TransientFaults transientFaults) {
    this.context = context;
    this.transientFaults = transientFaults;
    random = context.getRandom();
    trustedFiles = new TrustedFiles(context.recorder());
    context.cluster().setStartListener(this::checkStart);
  }

  /** Makes writes or syncs fail for a while. Without a reboot, failed writes stay readable. */
  void failWrites(Member member) {
    SimulatedDisk disk = member.getMachine().getDisk();
    if (member.hasFailingDisk()) {
      return;
    }
    member.setFailingDisk(true);
    if (random.nextBoolean()) {
      context.recorder().traceEvent(FULL_DISK_EVENT, member);
      disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(5000));
    } else {
      context.recorder().traceEvent("failed sync", member);
      disk.failNextSyncs(1);
    }
    context
        .simulation()
        .schedule(
            Duration.ofMillis(random.nextInt(200, 2500)),
            () -> {
              disk.setCapacityBytes(Long.MAX_VALUE);
              disk.failNextSyncs(0);
              if (random.nextBoolean()) {
                member.getMachine().crash();
              } else {
                member.getMachine().kill();
              }
              member.setFailingDisk(false);
              transientFaults.scheduleStart(member, Duration.ZERO);
            });
  }

  void wipeDisk(Member member) {
    loseData("wiped disk", member, SimulatedDisk::wipe);
    replaceableNodeIds.add(member.getNodeId());
    transientFaults.scheduleStart(member, Choices.drawDuration(random, 5000));
  }

  /** Kills {@code member}, damages one of its files or restores an old copy, and starts it. */
  void damageDisk(Member member) {
    if (stopWithDurableMark(member)) {
      damageStoppedDisk(member, "");
      transientFaults.scheduleStart(member, Choices.drawDuration(random, 2000));
    }
  }

  void takeBackup(Member member) {
    SimulatedDisk disk = member.getMachine().getDisk();
    backupsByMember.put(
        member, new Backup(member.getNodeId(), disk.copy(), disk.takeDeviceSnapshot()));
  }

  /** Rolls the device of {@code member} back to its last backup, which leaves no trace. */
  void rollBackDevice(Member member) {
    Backup backup = findBackup(member);
    if (backup != null) {
      loseData("rolled-back device", member, _ -> backup.deviceRollback().run());
      context.cluster().startMember(member);
    }
  }

  /**
   * Lets only a bare majority of the log voters receive entries, and then makes one of them lose
   * those. Together with it, the lagging voters are a majority that lacks committed entries. Unless
   * the loss leaves no trace, the other holders of the entries are unreachable when it starts.
   */
  void damageBareMajority(Member leader, List<Member> followers) {
    List<Member> holders = createBareMajority(leader, followers);
    Member victim = holders.removeFirst();
    Simulation simulation = context.simulation();
    if (random.nextInt(4) == 0) {
      simulation.schedule(LAG_DURATION, victim.getMachine()::crash);
      simulation.schedule(
          LAG_DURATION.plusMillis(random.nextInt(300, 1300)), () -> rollBackDevice(victim));
      return;
    }
    simulation.schedule(
        LAG_DURATION,
        () -> {
          if (stopWithDurableMark(victim)) {
            transientFaults.suspendMembers(holders, Duration.ofMillis(random.nextInt(3000, 8000)));
            damageStoppedDisk(victim, random.nextBoolean() ? "/log/segment" : "/log/");
            context.cluster().startMember(victim);
          }
        });
  }

  /**
   * Like {@link #damageBareMajority}, but the loss leaves no trace, and the other holders are
   * unreachable for {@code outageDuration}. Only nodes that are no voters then know the entries.
   */
  void rollBackBareMajority(Member leader, List<Member> followers, Duration outageDuration) {
    List<Member> holders = createBareMajority(leader, followers);
    Member victim = holders.removeFirst();
    context.simulation().schedule(LAG_DURATION, victim.getMachine()::crash);
    context
        .simulation()
        .schedule(
            LAG_DURATION.multipliedBy(2),
            () -> {
              transientFaults.suspendMembers(holders, outageDuration);
              rollBackDevice(victim);
            });
  }

  /**
   * Makes a minority of the voters lag. Returns the others, of which the first has a new backup.
   */
  private List<Member> createBareMajority(Member leader, List<Member> followers) {
    List<Member> shuffled = Choices.pickSeveral(random, followers, followers.size());
    List<Member> lagging = shuffled.subList(0, shuffled.size() / 2);
    List<Member> holders = new ArrayList<>(shuffled.subList(lagging.size(), shuffled.size()));
    holders.add(leader);
    context.recorder().traceEvent("lagging voters", lagging);
    takeBackup(holders.getFirst());
    Simulation simulation = context.simulation();
    lagging.forEach(
        member -> simulation.getNetwork().blockLink(leader.getMachine(), member.getMachine()));
    simulation.schedule(LAG_DURATION.multipliedBy(6), transientFaults::healNetworkAndDisks);
    return holders;
  }

  /**
   * Stops a node, and returns false if it was not running. Damage to what the log synced after its
   * last durable sync mark may look like a torn write, and is outside the guarantees.
   */
  private boolean stopWithDurableMark(Member member) {
    SimulatedNode machine = member.getMachine();
    if (member.getSession() == null || member.hasFailingDisk()) {
      return false;
    }
    machine.getDisk().syncFile(member.getStorePath() + "/log/synced");
    machine.crash();
    return true;
  }

  private void damageStoppedDisk(Member member, String pathPart) {
    SimulatedDisk disk = member.getMachine().getDisk();
    Backup backup = findBackup(member);
    if (backup != null && random.nextInt(5) == 0) {
      restoreCopy(member, backup.disk());
      return;
    }
    String path = SimulatedFileDamage.pickFile(random, disk, pathPart);
    if (path.isEmpty()) {
      return;
    }
    SimulatedFileDamage damage = Choices.pick(random, List.of(SimulatedFileDamage.values()));
    String damagedPath =
        damage.damageFile(
            random, disk, backup == null ? new SimulatedDisk(0) : backup.disk(), path);
    context.recorder().traceEvent("damaged file, " + damage, member + " " + damagedPath);
    member.setDiskLossNanos(context.getNanoTime());
    trustedFiles.recordDamage(member);
    member.markCorrupt();
    if (!damagedPath.contains("/")) {
      replaceableNodeIds.add(member.getNodeId());
    }
  }

  /** Restores {@code copy} into new files, or in place with or without deleting the run file. */
  private void restoreCopy(Member member, SimulatedDisk copy) {
    SimulatedDisk disk = member.getMachine().getDisk();
    List<String> runFilePaths = member.listRunFilePaths(disk);
    boolean isOutdated = Collections.disjoint(runFilePaths, member.listRunFilePaths(copy));
    switch (random.nextInt(3)) {
      case 0 -> loseData("old copy", member, _ -> disk.restoreFrom(copy));
      case 1 -> loseData("old copy in place", member, _ -> disk.restoreInPlace(copy));
      default -> {
        SimulatedDisk merged = copy.copy();
        merged.openDirectory(member.getStorePath()).openDirectory("log").openDirectory("run");
        runFilePaths.forEach(path -> merged.overwriteFile(path, disk.readFile(path)));
        loseData("old copy beside the run file", member, _ -> disk.restoreInPlace(merged));
      }
    }
    if (isOutdated) {
      trustedFiles.recordOutdatedCopy(member);
    }
  }

  private void checkStart(Member member, long nodeId) {
    if (nodeId == member.getNodeId()) {
      trustedFiles.checkStart(member);
    }
    context
        .recorder()
        .check(
            this,
            nodeId == member.getNodeId() || replaceableNodeIds.contains(member.getNodeId()),
            "%s has given up its identity without losing its identity file or its store",
            member);
  }

  /** Returns the last backup of {@code member}, if it is of its current identity. */
  private @Nullable Backup findBackup(Member member) {
    Backup backup = backupsByMember.get(member);
    return backup != null && backup.nodeId() == member.getNodeId() ? backup : null;
  }

  private void loseData(String name, Member member, Consumer<SimulatedDisk> damage) {
    context.recorder().traceEvent(name, member);
    member.getMachine().crash();
    member.setDiskLossNanos(context.getNanoTime());
    trustedFiles.recordDamage(member);
    damage.accept(member.getMachine().getDisk());
  }
}

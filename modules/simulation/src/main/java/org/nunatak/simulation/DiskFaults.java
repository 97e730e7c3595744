package org.nunatak.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.nunatak.simulator.SimulatedDisk;

/** Faults that damage a disk. Those that lose synced data are for a fully replicated cluster. */
final class DiskFaults {
  private record Backup(long nodeId, SimulatedDisk disk) {}

  /** Shorter than an election timeout. */
  private static final Duration LAG_DURATION = Duration.ofMillis(350);

  private final RunContext context;
  private final TransientFaults transientFaults;
  private final RandomGenerator random;
  private final Map<Member, Backup> backupsByMember = new HashMap<>();

  DiskFaults(RunContext context, TransientFaults transientFaults) {
    this.context = context;
    this.transientFaults = transientFaults;
    random = context.getRandom();
  }

  /** Makes writes or syncs fail for a while. The machine is then repaired and rebooted. */
  void failWrites(Member member) {
    SimulatedDisk disk = member.getMachine().getDisk();
    if (member.hasFailingDisk()) {
      return;
    }
    member.setFailingDisk(true);
    if (random.nextBoolean()) {
      context.recorder().traceEvent("full disk", member);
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
              member.getMachine().crash();
              member.setFailingDisk(false);
              transientFaults.scheduleStart(member, Duration.ZERO);
            });
  }

  void wipeDisk(Member member) {
    loseData("wiped disk", member, SimulatedDisk::wipe);
    transientFaults.scheduleStart(member, Choices.drawDuration(random, 5000));
  }

  void corruptDisk(Member member) {
    member.markCorrupt();
    loseData(
        "corrupt disk",
        member,
        disk ->
            context
                .recorder()
                .traceEvent("corrupt file", String.valueOf(disk.corruptRandomFile())));
    context.cluster().startMember(member);
  }

  void takeBackup(Member member) {
    backupsByMember.put(
        member, new Backup(member.getNodeId(), member.getMachine().getDisk().copy()));
  }

  /** Restores the last backup of {@code member}, if it has one of its current identity. */
  void rollBackDisk(Member member) {
    Backup backup = backupsByMember.get(member);
    if (backup != null && backup.nodeId() == member.getNodeId()) {
      loseData("rolled-back disk", member, disk -> disk.restoreFrom(backup.disk()));
      context.cluster().startMember(member);
    }
  }

  /**
   * Lets only a bare majority of the log voters receive entries, and then rolls one of them back.
   * Together with it, the lagging voters are a majority that lacks committed entries.
   */
  void rollBackBareMajority(Member leader, List<Member> followers) {
    List<Member> shuffled = Choices.pickSeveral(random, followers, followers.size());
    List<Member> lagging = shuffled.subList(0, shuffled.size() / 2);
    Member victim = shuffled.getLast();
    context.recorder().traceEvent("lagging voters", lagging);
    takeBackup(victim);
    lagging.forEach(member ->
        context.simulation().getNetwork().blockLink(leader.getMachine(), member.getMachine()));
    context.simulation().schedule(LAG_DURATION, victim.getMachine()::crash);
    context
        .simulation()
        .schedule(LAG_DURATION.plusMillis(random.nextInt(300, 1300)), () -> rollBackDisk(victim));
    context
        .simulation()
        .schedule(LAG_DURATION.multipliedBy(6), transientFaults::healNetworkAndDisks);
  }

  private void loseData(String name, Member member, Consumer<SimulatedDisk> damage) {
    context.recorder().traceEvent(name, member);
    member.getMachine().crash();
    member.setDiskLossNanos(context.getNanoTime());
    damage.accept(member.getMachine().getDisk());
  }
}

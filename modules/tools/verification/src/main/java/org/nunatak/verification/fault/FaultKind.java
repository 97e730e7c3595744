package org.nunatak.verification.fault;

/** What happens to the victims of a fault. */
public enum FaultKind {
  /** SIGKILL and a restart. */
  KILL,
  /** SIGSTOP and SIGCONT. */
  PAUSE,
  /** All packets between the victims and the other nodes are dropped. Clients reach both sides. */
  PARTITION,
  /** Only the packets from the victims to the other nodes are dropped. */
  ONE_WAY,
  /** SIGKILL and a restart with an empty data directory. */
  WIPE,
  /** SIGKILL and a restart with an earlier copy of the data directory. */
  ROLLBACK,
  /** SIGKILL, damage to one file, and a restart. */
  DAMAGE,
  /** Damage to one file of a running node, then SIGKILL and a restart. */
  DAMAGE_LIVE,
  /**
   * Like {@link #DAMAGE}, after commits that a second node has missed. Both restart while a third
   * is paused, which in a cluster of three is the only other holder of those commits.
   */
  DAMAGE_PAUSED;

  public boolean needsPacketFilter() {
    return this == PARTITION || this == ONE_WAY;
  }

  public boolean damagesFile() {
    return this == DAMAGE || this == DAMAGE_LIVE || this == DAMAGE_PAUSED;
  }

  boolean losesData() {
    return this == WIPE || this == ROLLBACK || damagesFile();
  }
}

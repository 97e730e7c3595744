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
  ROLLBACK;

  public boolean needsPacketFilter() {
    return this == PARTITION || this == ONE_WAY;
  }

  boolean losesData() {
    return this == WIPE || this == ROLLBACK;
  }
}

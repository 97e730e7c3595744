package org.nunatak.runtime;

import java.time.Duration;

/** The kinds of background work of a {@link BackgroundScheduler}. */
public enum WorkClass {
  /** Copies for which commits may be waiting. */
  URGENT_REPAIR(Double.POSITIVE_INFINITY, 1),

  /** Copies of ranges that lack a replica. The guarantee shrinks if several nodes are down. */
  REPAIR(0.75, 8),

  /** Copies of ranges that have all their replicas. */
  MOVE(1.0 / 16, 2),

  /** Compactions whose further delay would cost requests more than they do. */
  OVERDUE_COMPACTION(Double.POSITIVE_INFINITY, 1),

  COMPACTION(0.25, 4),

  OPTIONAL_COMPACTION(0.05, 1),

  /** Bulk loads and restores, which set their guaranteed rate, and catch up after a stall. */
  LOAD(0.75, 4, Duration.ofSeconds(1)),

  /** The replicas' merges of staged segments, for which a load's publication waits. */
  LOAD_MERGE(1, 4, Duration.ofSeconds(2)),

  /** Large batches of terms that the leader sends through the log. */
  LOGGED_TERMS(0.5, 1),

  /** Transfers that fill read copies. */
  READ_COPY(0.5, 4),

  /** Reading and encoding data for the read copies of other nodes. */
  COPY_SOURCE(0.5, 4),

  /** New lexicon files of copied shards, which mostly repeat known terms. */
  TERM_REFRESH(1.0 / 16, 1),

  /** Rows that the stages of long queries send. The transport keeps their queues short. */
  EXCHANGE(3, 8),

  /** Backups, exports and the archive. */
  BACKUP(0.25, 2),

  /** The scans of a consistency check. */
  CHECK(1, 1),
  TEXT_INDEX(0.25, 1),

  SCRUB(1.0 / 32, 1);

  /** The cores that the class gets however slow requests are. */
  public final double guaranteedCores;

  /** The relative share of the budget that the guarantees leave. */
  final int weight;

  /** The idle time that later work may make up for. It exceeds the workers' poll intervals. */
  final long burstNanos;

  WorkClass(double guaranteedCores, int weight) {
    this(guaranteedCores, weight, Duration.ofMillis(50));
  }

  WorkClass(double guaranteedCores, int weight, Duration burstDuration) {
    burstNanos = burstDuration.toNanos();
    this.guaranteedCores = guaranteedCores;
    this.weight = weight;
  }
}

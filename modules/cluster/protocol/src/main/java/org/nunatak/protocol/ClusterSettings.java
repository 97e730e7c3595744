package org.nunatak.protocol;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The settings of the cluster protocols. Those of the current leader apply.
 *
 * @param replicationFactor the number of voting replicas per range, fixed when the cluster is
 *     created
 * @param retention how long snapshots stay readable
 * @param maximumQueryAge how long a request can hold its snapshot
 * @param logByteLimit the log size above which records are not kept for a lagging minority
 * @param repairDelay how long a node is unreachable before its replicas are replaced
 * @param loadTimeout how long a load may go without a sign of life before it is aborted
 * @param rangeByteLimit the size above which a range splits
 * @param isBalancingEnabled whether ranges are split and moved for load and size; repair always
 *     runs
 * @param localCopyByteLimit the most disk space of a node's read copies. Each node applies its own
 *     value
 * @param copyBytesPerSecond the rate at which a node receives, and sends, copies of ranges that are
 *     not urgent; 0 is no limit. Each node applies its own value
 * @param relayThreshold the node count above which the cluster uses relays
 * @param directRoundSize the log entries per round of up to 5 ms above which commits travel through
 *     the relays
 * @param keyLifetime how long an idempotency key stays used; at most {@code retention}
 * @param subjectStripeCount the runs of SPO ranges that a large load gives each replica group
 */
public record ClusterSettings(
    int replicationFactor,
    Duration retention,
    Duration maximumQueryAge,
    long logByteLimit,
    Duration repairDelay,
    Duration loadTimeout,
    long rangeByteLimit,
    boolean isBalancingEnabled,
    long localCopyByteLimit,
    long copyBytesPerSecond,
    int relayThreshold,
    int directRoundSize,
    Duration keyLifetime,
    int subjectStripeCount) {
  private static final long DEFAULT_LOCAL_COPY_BYTE_LIMIT = 8L << 30;
  private static final long DEFAULT_COPY_BYTES_PER_SECOND = 0;
  private static final int DEFAULT_RELAY_THRESHOLD = 16;

  /** A commit with new terms takes two entries. */
  private static final int DEFAULT_DIRECT_ROUND_SIZE = 32;

  /**
   * Six stripes spread the scans of large joins over two to three times as many nodes, but short
   * queries then send a fifth more messages. Raise it where large joins matter more. See
   * journal/subject-stripes.md.
   */
  private static final int DEFAULT_SUBJECT_STRIPE_COUNT = 1;

  private static final Duration DEFAULT_KEY_LIFETIME = Duration.ofMinutes(10);

  /** Longer than an election, during which a request learns no newer position. */
  private static final Duration MIN_KEY_GRACE_PERIOD = Duration.ofSeconds(5);

  public static final ClusterSettings DEFAULTS =
      new ClusterSettings(
          3,
          Duration.ofMinutes(10),
          Duration.ofHours(1),
          4L << 30,
          Duration.ofMinutes(1),
          Duration.ofMinutes(1),
          256L << 20,
          true);

  /** Creates settings with the defaults for local copies, copy rate, relays and keys. */
  public ClusterSettings(
      int replicationFactor,
      Duration retention,
      Duration maximumQueryAge,
      long logByteLimit,
      Duration repairDelay,
      Duration loadTimeout,
      long rangeByteLimit,
      boolean isBalancingEnabled) {
    this(
        replicationFactor,
        retention,
        maximumQueryAge,
        logByteLimit,
        repairDelay,
        loadTimeout,
        rangeByteLimit,
        isBalancingEnabled,
        DEFAULT_LOCAL_COPY_BYTE_LIMIT,
        DEFAULT_COPY_BYTES_PER_SECOND,
        DEFAULT_RELAY_THRESHOLD,
        DEFAULT_DIRECT_ROUND_SIZE);
  }

  /** Creates settings with the default key lifetime and stripes. */
  public ClusterSettings(
      int replicationFactor,
      Duration retention,
      Duration maximumQueryAge,
      long logByteLimit,
      Duration repairDelay,
      Duration loadTimeout,
      long rangeByteLimit,
      boolean isBalancingEnabled,
      long localCopyByteLimit,
      long copyBytesPerSecond,
      int relayThreshold,
      int directRoundSize) {
    this(
        replicationFactor,
        retention,
        maximumQueryAge,
        logByteLimit,
        repairDelay,
        loadTimeout,
        rangeByteLimit,
        isBalancingEnabled,
        localCopyByteLimit,
        copyBytesPerSecond,
        relayThreshold,
        directRoundSize,
        getDefaultKeyLifetime(retention),
        DEFAULT_SUBJECT_STRIPE_COUNT);
  }

  public static Duration getDefaultKeyLifetime(Duration retention) {
    return Comparators.min(DEFAULT_KEY_LIFETIME, retention);
  }

  /**
   * Returns how long the log keeps an expired key, so that a restarted leader can prove a request
   * of that age new. Safety does not depend on it. The default exceeds the default idle timeout.
   */
  public Duration getKeyGracePeriod() {
    return Comparators.max(MIN_KEY_GRACE_PERIOD, keyLifetime.dividedBy(4));
  }
}

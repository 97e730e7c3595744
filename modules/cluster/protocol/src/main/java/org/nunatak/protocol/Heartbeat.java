package org.nunatak.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;

/**
 * The leader's periodic message to each node, which answers with a {@link ProgressReport} along the
 * same path.
 *
 * @param term distinguishes successive leaderships of one node
 * @param lineage the last leaderships of the log, which end with this one
 * @param snapshot a timestamp that the leader could issue as a snapshot
 * @param timeline the one after the last appended record
 * @param expiredKeyPosition a position through which all idempotency keys have expired
 * @param suspects the nodes that have missed several heartbeats
 * @param slowDiskNodeIds the nodes with a slow or almost full disk that no range needs for its
 *     majority
 * @param lowDiskSpaceNodeIds the nodes that last reported less than {@link #RESERVED_DISK_BYTES}
 * @param laggingNodeIds the nodes that usually report the log later than most, which reads avoid
 * @param relayCount the number of relays, which is 0 in a small cluster
 * @param relaysLog whether the log and the reports of it pass through the relays
 * @param relaysCommits whether commits are so frequent that relays should batch them
 * @param relay the relay of the receiving node; log voters have none
 * @param relayBootId identifies the run of that relay which forwarded this message, or is {@link
 *     #NOT_RELAYED}
 * @param sequenceNumber counts the heartbeats of the leadership from 1
 * @param speedsBySlowNode see {@link PeerHealth#getSpeed}
 * @param filtersTerms whether the leader has a current {@link TermFilter}
 * @param isStandby tells a node that is behind not to serve the log's current snapshot
 */
public record Heartbeat(
    Peer leader,
    long term,
    Lineage lineage,
    long committedPosition,
    long snapshot,
    Timeline timeline,
    long expiredKeyPosition,
    List<Suspect> suspects,
    List<Long> slowDiskNodeIds,
    List<Long> lowDiskSpaceNodeIds,
    List<Long> laggingNodeIds,
    int relayCount,
    boolean relaysLog,
    boolean relaysCommits,
    @Nullable Peer relay,
    long relayBootId,
    @Since(value = 5, ignorable = true) long sequenceNumber,
    @Since(value = 6, ignorable = true) Map<Long, Double> speedsBySlowNode,
    @Since(value = 6, ignorable = true) boolean filtersTerms,
    @Since(6) boolean isStandby) {
  public static final long NOT_RELAYED = 0;

  /** The free space that bulk writes leave for commits, flushes and compactions. */
  public static final long RESERVED_DISK_BYTES = 256 << 20;

  /** A node from which no leader has heard for {@code silenceMillis}. */
  public record Suspect(long nodeId, long silenceMillis) {}

  /** Refuses a position of {@code term} to a node that may lack its {@link #timeline}. */
  public static void checkSenderTerm(long senderTerm, long term) {
    if (senderTerm < term) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "the sender follows term %d, expected %d".formatted(senderTerm, term));
    }
  }

  public List<Long> getSuspectedNodeIds() {
    return suspects.stream().map(Suspect::nodeId).toList();
  }

  public boolean isRelayed() {
    return relayBootId != NOT_RELAYED;
  }

  public Heartbeat withRelay(@Nullable Peer newRelay, long newRelayBootId) {
    return new Heartbeat(
        leader,
        term,
        lineage,
        committedPosition,
        snapshot,
        timeline,
        expiredKeyPosition,
        suspects,
        slowDiskNodeIds,
        lowDiskSpaceNodeIds,
        laggingNodeIds,
        relayCount,
        relaysLog,
        relaysCommits,
        newRelay,
        newRelayBootId,
        sequenceNumber,
        speedsBySlowNode,
        filtersTerms,
        isStandby);
  }
}

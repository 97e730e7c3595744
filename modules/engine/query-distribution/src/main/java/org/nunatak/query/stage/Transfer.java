package org.nunatak.query.stage;

/**
 * The pulled rows of one exchange. If each receiver calls each sender, the calls grow with the
 * square of the nodes. Relay tasks save most of them, but transfer the rows twice. See
 * journal/exchange-traffic.md.
 *
 * <p>A relay width of k divides the senders and the receivers into k groups each, with one relay
 * task for each pair of groups. A broadcast has one for each group of receivers.
 *
 * @param pairCount the pairs of a sender and a receiver between which rows are pulled
 * @param byteCount the output of all senders
 * @param nodeCount the size of the cluster
 */
public record Transfer(
    double senderCount,
    double receiverCount,
    double pairCount,
    double byteCount,
    boolean isBroadcast,
    int nodeCount) {
  /** The relay width at which the receivers call the senders. */
  public static final int DIRECT = 0;

  /** Returns the relay width with the least cost. */
  public int chooseRelayWidth() {
    double maxWidth = isBroadcast ? receiverCount : Math.min(senderCount, Math.sqrt(receiverCount));
    int bestWidth = DIRECT;
    for (int width = 1; width <= maxWidth; width += 1 + width / 4) {
      bestWidth = estimateCost(width) < estimateCost(bestWidth) ? width : bestWidth;
    }
    return bestWidth;
  }

  /** Returns the least cost, apart from that of sending and receiving the rows directly. */
  double estimateCost() {
    return Math.max(0, estimateCost(chooseRelayWidth()));
  }

  private double estimateCost(int width) {
    if (width == DIRECT) {
      return JoinCosts.CALL_COST * (senderCount + receiverCount + 2 * pairCount / nodeCount);
    }
    double senderGroupCount = isBroadcast ? 1 : width;
    double taskCount = senderGroupCount * width;
    double callsPerTask = senderCount / senderGroupCount + receiverCount / width;
    double serialCallCount = taskCount / 2 + width + callsPerTask + senderGroupCount;
    double serialCopyCount =
        isBroadcast
            ? (width - receiverCount) / senderCount + 1 + receiverCount / width
            : 2 / taskCount;
    double addedCopyCount = isBroadcast ? width : 1;
    return JoinCosts.STAGE_COST
        + JoinCosts.CALL_COST * (serialCallCount + 2 * taskCount * (1 + callsPerTask) / nodeCount)
        + byteCount
            * (JoinCosts.BYTE_COST * serialCopyCount
                + JoinCosts.TRAFFIC_COST * addedCopyCount / nodeCount);
  }
}

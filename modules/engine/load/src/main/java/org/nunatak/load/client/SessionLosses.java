package org.nunatak.load.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * Decides when sessions of the type {@code S} are staged before the input ends. That makes their
 * parts outlast their node, but splits the ranges by the samples of only a part of the input, so it
 * starts only once failures have destroyed more work than they have left.
 */
final class SessionLosses<S> {
  static final int MAX_CONSECUTIVE_LOSS_COUNT = 25;

  /** A session takes this fraction of the parts that are sent between two losses. */
  private static final int SESSIONS_PER_LOSS = 8;

  private final Multiset<S> unstagedParts = HashMultiset.create();
  private long sentPartCount;
  private long lostPartCount;
  private int lossCount;
  private int consecutiveLossCount;
  private boolean stagesEarly;

  /** Returns whether {@code session} is full with this part. */
  boolean addPart(S session) {
    sentPartCount++;
    unstagedParts.add(session);
    return stagesEarly
        && unstagedParts.count(session) >= sentPartCount / lossCount / SESSIONS_PER_LOSS;
  }

  void recordStaged(S session) {
    unstagedParts.setCount(session, 0);
    consecutiveLossCount = 0;
  }

  void recordLoss(S session) {
    lostPartCount += unstagedParts.setCount(session, 0);
    lossCount++;
    consecutiveLossCount++;
    stagesEarly |= lossCount > 1 && 2 * lostPartCount > sentPartCount;
  }

  boolean stagesEarly() {
    return stagesEarly;
  }

  boolean hasStalled() {
    return consecutiveLossCount >= MAX_CONSECUTIVE_LOSS_COUNT;
  }
}

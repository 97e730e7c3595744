package org.nunatak.sparql;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Predicts whether the newest snapshot that this node knows of is still the current one, from how
 * often it was for recent queries. Thread-safe: a lost update only delays a change of prediction.
 */
final class SnapshotPredictor {
  /** A miss runs a query twice, which costs about as much CPU time as this many hits save. */
  private static final int MISS_PENALTY = 8;

  private static final int SCORE_LIMIT = 16 * MISS_PENALTY;

  private final AtomicInteger score = new AtomicInteger();

  boolean expectsHit() {
    return score.get() >= 0;
  }

  void recordOutcome(boolean isHit) {
    int oldScore = score.get();
    int newScore = Math.clamp(oldScore + (isHit ? 1L : -MISS_PENALTY), -SCORE_LIMIT, SCORE_LIMIT);
    if (newScore != oldScore) {
      score.set(newScore);
    }
  }
}

package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.nunatak.protocol.Placeholders;
import org.nunatak.storage.key.IndexOrder;

/**
 * Predicts which unknown terms of a commit the leader can resolve without a lookup: those that are
 * new, or that a recent commit has minted. A wrong guess costs a round trip to the leader, so this
 * learns from the terms with the same role, which is the predicate, the column and whether the
 * statement is retracted. Threads may lose each other's updates, which only delays the learning.
 */
final class LookupPredictor {
  /** The role of a term that is in no statement, and that is always looked up. */
  static final int NO_ROLE = -1;

  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int ROLES_PER_KIND = 1 << 11;

  /**
   * Each resolved term lowers the score of its role by 1, so this tolerates one failure in five.
   */
  private static final int FAILURE_PENALTY = 5;

  private static final int LOOKUP_SCORE = 8;
  private static final int MAX_SCORE = 12;

  /** A term that a lookup finds may be a recent one, so about one in 500 is left to the leader. */
  private static final int EXPLORATION_PERIOD = 128;

  /** The roles in added statements, and then those in retracted ones, whose terms usually exist. */
  private final byte[] scores = new byte[2 * ROLES_PER_KIND];

  private final byte[] foundCounts = new byte[scores.length];

  LookupPredictor() {
    Arrays.fill(scores, ROLES_PER_KIND, scores.length, (byte) LOOKUP_SCORE);
  }

  /** Returns the role of each of {@code termCount} terms, for which the quads hold placeholders. */
  static int[] findRoles(int termCount, long[] adds, long[] retractions) {
    int[] roles = new int[termCount];
    Arrays.fill(roles, NO_ROLE);
    assignRoles(adds, 0, roles);
    assignRoles(retractions, ROLES_PER_KIND, roles);
    return roles;
  }

  private static void assignRoles(long[] quads, int firstRole, int[] roles) {
    for (int cell = 0; cell < quads.length; cell++) {
      if (quads[cell] < 0) {
        int column = cell % WIDTH;
        long predicate = Math.max(0, quads[cell - column + 1]);
        roles[Placeholders.getTermIndex(quads[cell])] =
            firstRole
                + (int) (HashCommon.murmurHash3(predicate * WIDTH + column) & (ROLES_PER_KIND - 1));
      }
    }
  }

  /** Returns whether to leave a term to the leader, and then counts that as a success. */
  boolean tryDeferLookup(int role) {
    boolean isDeferred = role != NO_ROLE && scores[role] < LOOKUP_SCORE;
    if (isDeferred) {
      addScore(role, -1);
    }
    return isDeferred;
  }

  /** Records that the leader could not resolve a deferred term. */
  void recordFailure(int role) {
    addScore(role, FAILURE_PENALTY);
  }

  void recordLookup(int role, boolean isFound) {
    if (role != NO_ROLE && (!isFound || ++foundCounts[role] % EXPLORATION_PERIOD == 0)) {
      addScore(role, -1);
    }
  }

  private void addScore(int role, int change) {
    scores[role] = (byte) Math.clamp(scores[role] + change, 0, MAX_SCORE);
  }
}

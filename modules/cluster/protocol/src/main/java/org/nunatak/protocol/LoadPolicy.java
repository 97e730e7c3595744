package org.nunatak.protocol;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * What happens between the seal of a load and its commit.
 *
 * @param retractionLimit null to refuse only a replacement that shrinks a large graph to under half
 * @param holdMillis unless 0, the load is held for this long instead of being published
 * @param isDryRun whether the held load is only for reading, and so may exceed the limit
 * @param assertions ASK queries that must hold for the held load to be published, or empty
 */
public record LoadPolicy(
    @Nullable RetractionLimit retractionLimit,
    long holdMillis,
    boolean isDryRun,
    String assertions) {

  public static final Duration DEFAULT_HOLD_DURATION = Duration.ofHours(1);
  public static final Duration MAX_HOLD_DURATION = Duration.ofHours(24);
  public static final int MAX_ASSERTION_LENGTH = 64 << 10;
  public static final LoadPolicy DEFAULT = new LoadPolicy(null, 0, false, "");

  public LoadPolicy {
    if (holdMillis < 0 || holdMillis > MAX_HOLD_DURATION.toMillis()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "a load can be held for at most %d hours".formatted(MAX_HOLD_DURATION.toHours()));
    }
    if (assertions.length() > MAX_ASSERTION_LENGTH) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the assertions have %d characters, expected at most %d"
              .formatted(assertions.length(), MAX_ASSERTION_LENGTH));
    }
    if (holdMillis == 0 && (isDryRun || !assertions.isEmpty())) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, "assertions and dry runs need a held load");
    }
  }

  public boolean isHeld() {
    return holdMillis > 0;
  }

  /** Refuses a policy that nodes of {@code clusterVersion} would not apply. */
  public void checkSupported(int clusterVersion) {
    boolean limitsRetractions = retractionLimit != null && !retractionLimit.allowsAnything();
    if (clusterVersion < 6 && (isHeld() || limitsRetractions)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "held loads, their dry runs and max-retracted need cluster version 6; finalize the upgrade first");
    }
  }
}

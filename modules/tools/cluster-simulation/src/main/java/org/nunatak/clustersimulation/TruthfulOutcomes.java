package org.nunatak.clustersimulation;

import java.util.HashMap;
import java.util.Map;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;

/**
 * Promises 1 and 5, and invariant 1: an acknowledged change is in the log at its timestamp, a
 * refused or aborted one never is, and none is there twice.
 */
final class TruthfulOutcomes implements ReferenceModel.ChangeListener {
  private final ReferenceModel history;
  private final Recorder recorder;
  private final Map<Key, StoreException> failuresByMarker = new HashMap<>();

  TruthfulOutcomes(RunContext context) {
    history = context.history();
    recorder = context.recorder();
  }

  @Override
  public void onChange(Change change, long position) {
    long firstPosition = history.findPosition(change);
    recorder.check(
        this,
        firstPosition == 0,
        "%s is committed at both %d and %d",
        change,
        firstPosition,
        position);
    checkNotFailed(change, position);
  }

  void checkAcknowledged(Change change, long timestamp) {
    history.runAt(
        timestamp,
        () ->
            recorder.check(
                this,
                history.findPosition(change) == timestamp,
                "%s was acknowledged at %d, but the log has it at %d",
                change,
                timestamp,
                history.findPosition(change)));
  }

  /** Records the final answer that {@code change} was not applied. */
  void checkNotApplied(Change change, StoreException failure) {
    failuresByMarker.put(change.getMarker(), failure);
    checkNotFailed(change, history.findPosition(change));
  }

  private void checkNotFailed(Change change, long position) {
    StoreException failure = failuresByMarker.get(change.getMarker());
    if (failure != null && position != 0) {
      recorder.reportViolation(
          this,
          "%s failed with %s, but is committed at %d"
              .formatted(change, failure.getCode(), position),
          failure);
    }
  }
}

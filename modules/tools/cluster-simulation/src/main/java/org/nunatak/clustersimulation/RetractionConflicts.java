package org.nunatak.clustersimulation;

import org.nunatak.protocol.Submission;

/**
 * Promise 5: a change is aborted if a statement that it retracts has changed, and otherwise only if
 * one that it reads has.
 */
final class RetractionConflicts
    implements ReferenceModel.ChangeListener, TappedTransport.ResponseListener {
  private final ReferenceModel history;
  private final Recorder recorder;

  /** No collision after this position can have been found yet. */
  private long highestValidationPosition;

  RetractionConflicts(RunContext context) {
    history = context.history();
    recorder = context.recorder();
  }

  @Override
  public void onChange(Change change, long position) {
    long lastChange = findLastChange(change, position);
    recorder.check(
        this,
        !change.isBaseExact() || lastChange <= change.baseSnapshot(),
        "%s is committed at %d, although a statement that it retracts changed at %d",
        change,
        position,
        lastChange);
  }

  @Override
  public void onResponse(TappedTransport transport, Object request, Object response) {
    if (response instanceof Submission.ValidationRequired(long position, _, _)) {
      highestValidationPosition = Math.max(highestValidationPosition, position);
    }
  }

  void checkAborted(Change change) {
    long position = highestValidationPosition;
    history.runAt(
        position,
        () ->
            recorder.check(
                this,
                findLastChange(change, position) > change.baseSnapshot()
                    || !history.listPresenceChanges(change).headMap(position, true).isEmpty(),
                "%s was aborted, although nothing that it retracts or reads changed up to %d",
                change,
                position));
  }

  private long findLastChange(Change change, long snapshot) {
    return change.retractions().stream()
        .mapToLong(quad -> history.findLastChange(quad, snapshot))
        .max()
        .orElse(0);
  }
}

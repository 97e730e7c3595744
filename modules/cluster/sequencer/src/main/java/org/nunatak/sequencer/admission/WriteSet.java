package org.nunatak.sequencer.admission;

import static java.util.Objects.requireNonNull;

import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Submission;

/** The quads of a commit, or the patterns that cover those of a load. */
record WriteSet(long[] adds, long[] retractions) {
  private static final WriteSet EMPTY = new WriteSet(new long[0], new long[0]);

  static WriteSet of(Submission submission) {
    return switch (submission.record()) {
      case LogRecord.Commit commit -> new WriteSet(commit.adds(), commit.retractions());
      case LogRecord.Publish _ -> {
        Submission.LoadScope scope = (Submission.LoadScope) requireNonNull(submission.condition());
        yield new WriteSet(scope.adds(), scope.retractions());
      }
      case LogRecord.Abort _, LogRecord.InternStaged _ -> EMPTY;
    };
  }
}

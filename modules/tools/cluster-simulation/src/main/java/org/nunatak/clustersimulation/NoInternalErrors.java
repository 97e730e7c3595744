package org.nunatak.clustersimulation;

import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.StoreException;

/**
 * Invariant 6 and the nodes' own assertions: only a failing disk makes a node halt or misbehave.
 */
final class NoInternalErrors {
  private final RunContext context;

  NoInternalErrors(RunContext context) {
    this.context = context;
  }

  void checkHalt(Member member, Throwable cause) {
    context.recorder().traceEvent("node halted", member + ": " + cause);
    if (!(member.hasFailingDisk() && hasCause(cause, UncheckedIOException.class))
        && !(member.isCorrupt() && hasCause(cause, CorruptDataException.class))) {
      context.recorder().reportViolation(this, member + " halted", cause);
    }
  }

  /** Counts the outcome of a request, and checks that a failure is one of the expected kinds. */
  void checkOutcome(String requestName, @Nullable Throwable error) {
    StoreException failure = error == null ? null : StoreException.from(error);
    context
        .recorder()
        .countEvent(requestName + (failure == null ? " succeeded" : " " + failure.getCode()));
    if (failure == null) {
      return;
    }
    boolean isExpected =
        switch (failure.getCode()) {
          case CONFLICT, SNAPSHOT_COLLECTED, UNAVAILABLE, TIMEOUT, CANCELLED -> true;
          case LIMIT_EXCEEDED ->
              context.recorder().getCounts().containsKey(DiskFaults.FULL_DISK_EVENT)
                  && String.valueOf(failure.getMessage())
                      .contains("merging the staged loads needs");
          case INTERNAL ->
              context.cluster().listMembers().stream().anyMatch(Member::isCorrupt)
                  && String.valueOf(failure.getMessage())
                      .contains(CorruptDataException.class.getSimpleName());
          default -> false;
        };
    if (!isExpected) {
      context
          .recorder()
          .reportViolation(this, requestName + " failed with " + failure.getCode(), failure);
    }
  }

  private static boolean hasCause(Throwable failure, Class<? extends Throwable> type) {
    return Throwables.getCausalChain(failure).stream().anyMatch(type::isInstance);
  }
}

package org.nunatak.sequencer.coordination;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.LeaderContext;

/** Reads and changes the {@link AccessRules} on the leader. */
public record AccessCoordinator(LeaderContext context) {
  /** See {@link LeaderMethods#SET_ACCESS_RULES}. A delayed repetition undoes no later change. */
  public boolean setRules(AccessRules rules) {
    if (rules.revision() == getLatestRules().revision() + 1) {
      context.appender().append(new LogRecord.SetAccessRules(rules));
    }
    return rules.equals(getLatestRules());
  }

  /** Returns committed metadata that includes all changes up to {@code snapshot}. */
  public CompletableFuture<ClusterMetadata> getMetadata(long snapshot) {
    // A deposed leader either lacks the position, or cannot commit its own entry there.
    if (context.appender().getLastPosition() < snapshot) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "the log of this leader ends before the requested snapshot");
    }
    ClusterMetadata metadata = context.getState().getMetadata();
    return context.appender().waitForLastCommit().thenApply(_ -> metadata);
  }

  private AccessRules getLatestRules() {
    return context.getState().getMetadata().getAccessRules();
  }
}

package org.nunatak.load.service;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Authorization;
import org.nunatak.runtime.StoreException;

/**
 * Confirms the rights of all loaders of a load by waiting for one more report of each. Only the
 * node that receives a report has its token, and it passes on none of a revoked user. Thread-safe.
 */
final class ReportAuthorization implements Authorization {
  private final int memberCount;
  private final boolean allowsStorageOrder;
  private final Runnable reportRequester;
  private final BitSet reportedShards = new BitSet();
  private final CompletableFuture<Void> ending = new CompletableFuture<>();
  private CompletableFuture<@Nullable Void> confirmation = new CompletableFuture<>();
  private boolean wasRequested;

  /** {@code reportRequester} must end the polls in which the loaders wait. */
  ReportAuthorization(int memberCount, boolean allowsStorageOrder, Runnable reportRequester) {
    this.memberCount = memberCount;
    this.allowsStorageOrder = allowsStorageOrder;
    this.reportRequester = reportRequester;
  }

  @Override
  public CompletableFuture<Void> confirmCurrent() {
    CompletableFuture<Void> result = restartConfirmation();
    reportRequester.run();
    return result;
  }

  private synchronized CompletableFuture<Void> restartConfirmation() {
    wasRequested = true;
    reportedShards.clear();
    if (confirmation.isDone()) {
      confirmation = new CompletableFuture<>();
    }
    return ending.acceptEither(confirmation, _ -> {});
  }

  /** Returns whether a confirmation was requested, as it is before each submission of the load. */
  synchronized boolean wasRequested() {
    return wasRequested;
  }

  synchronized void recordReport(int shard) {
    reportedShards.set(shard);
    if (reportedShards.cardinality() == memberCount) {
      confirmation.complete(null);
    }
  }

  /** Fails the pending confirmation and all later ones. */
  void refuseConfirmations() {
    ending.completeExceptionally(
        new StoreException(StoreException.Code.CANCELLED, "the load has ended on this node"));
  }

  @Override
  public boolean allowsStorageOrder() {
    return allowsStorageOrder;
  }
}

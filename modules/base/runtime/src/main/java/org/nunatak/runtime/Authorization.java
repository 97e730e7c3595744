package org.nunatak.runtime;

import java.util.concurrent.CompletableFuture;

/**
 * The rights with which a request began. Its {@link Deadline} carries them to the code that opens
 * snapshots and submits changes, so that no route has to confirm them itself. A confirmation does
 * not block, may complete on a protocol thread, and fails with {@code FORBIDDEN} after a
 * revocation.
 */
public interface Authorization {
  /** That of the node's own work, which nobody can revoke. */
  Authorization IRREVOCABLE =
      new Authorization() {
        @Override
        public CompletableFuture<Void> confirmCurrent() {
          return CompletableFuture.completedFuture(null);
        }

        @Override
        public boolean dependsOnRoles() {
          return false;
        }

        @Override
        public boolean allowsStorageOrder() {
          return true;
        }
      };

  /** Confirms the rights against every revocation that was acknowledged before this call. */
  CompletableFuture<Void> confirmCurrent();

  /** Confirms the rights against at least the revocations up to the snapshot {@code position}. */
  default CompletableFuture<Void> confirmAt(long position) {
    return confirmCurrent();
  }

  /** Returns whether a change of the cluster's roles may revoke the rights. */
  default boolean dependsOnRoles() {
    return true;
  }

  /** Returns whether a message may depend on the order of term IDs, which all graphs share. */
  boolean allowsStorageOrder();
}

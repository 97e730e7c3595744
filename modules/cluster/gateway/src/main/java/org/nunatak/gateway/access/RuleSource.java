package org.nunatak.gateway.access;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.AccessRules;

/** Where a node gets the {@link AccessRules}. Does not block. */
public interface RuleSource {
  /**
   * Returns rules that include every change that was acknowledged before {@code ticket} was taken.
   * They are confirmed like a snapshot, so a node that is cut off fails and grants nothing.
   */
  CompletableFuture<AccessRules> requestRules(long ticket, Duration timeout);

  /** Returns rules that include every change up to the position {@code snapshot}. */
  CompletableFuture<AccessRules> requestRulesAt(long snapshot, Duration timeout);

  /** Returns the rules that this node has applied, which may be outdated. */
  AccessRules getLocalRules();
}

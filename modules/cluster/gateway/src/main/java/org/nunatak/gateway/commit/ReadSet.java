package org.nunatak.gateway.commit;

import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.Submission;

/**
 * What an update has read. It commits only if that is serializable.
 *
 * @param patterns as in a {@link org.nunatak.protocol.PatternSet}; they cover every statement whose
 *     presence or absence at {@code snapshot} has affected the update
 * @param retry present if a conflict leads to another evaluation
 * @param graphs those that the update could read. A change in another one is no conflict
 */
public record ReadSet(
    long snapshot,
    long[] patterns,
    @Nullable ConflictRetry retry,
    GraphScope graphs,
    @Nullable ReadKeys keys) {
  public ReadSet(long snapshot, long[] patterns, @Nullable ConflictRetry retry, GraphScope graphs) {
    this(snapshot, patterns, retry, graphs, null);
  }

  /** Returns this set with {@code ids[i]} in place of the placeholder of term i. */
  public ReadSet resolvePlaceholders(long[] ids) {
    return withPatterns(Placeholders.resolve(patterns, ids));
  }

  /** Returns the index of the update in a chain, if it was evaluated in one. */
  Submission.@Nullable ChainLink getChainLink() {
    return retry == null ? null : retry.getChainLink();
  }

  ReadSet withPatterns(long[] newPatterns) {
    return new ReadSet(snapshot, newPatterns, retry, graphs, keys);
  }
}

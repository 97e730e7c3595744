package org.nunatak.gateway.commit;

import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Placeholders;

/**
 * What an update has read. It commits only if that is serializable.
 *
 * @param patterns as in a {@link org.nunatak.protocol.PatternSet}; they cover every statement whose
 *     presence or absence at {@code snapshot} has affected the update
 * @param mayReorder whether it may be serialized at its snapshot, before the changes of its {@link
 *     ContendedReads}
 * @param retry present if a conflict leads to another evaluation
 * @param graphs those that the update could read. A change in another one is no conflict
 */
public record ReadSet(
    long snapshot,
    long[] patterns,
    boolean mayReorder,
    @Nullable ConflictRetry retry,
    GraphScope graphs) {
  public ReadSet {
    mayReorder = mayReorder && (retry == null || !retry.isSpeculative());
  }

  /** Returns the patterns that must hold at the commit of a reordered update. */
  long[] selectStablePatterns() {
    return retry == null ? new long[0] : retry.getContendedReads().selectStablePatterns(patterns);
  }

  /** Returns this set with {@code ids[i]} in place of the placeholder of term i. */
  public ReadSet resolvePlaceholders(long[] ids) {
    return withPatterns(Placeholders.resolve(patterns, ids));
  }

  ReadSet withPatterns(long[] newPatterns) {
    return new ReadSet(snapshot, newPatterns, mayReorder, retry, graphs);
  }
}

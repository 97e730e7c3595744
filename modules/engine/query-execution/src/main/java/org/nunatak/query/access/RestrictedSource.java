package org.nunatak.query.access;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * The statements of another source that are in a user's graphs. Operators read through it as they
 * would read a store without the other graphs. Estimates and samples still cover all graphs, so
 * they may steer a plan but must not reach the user.
 */
public final class RestrictedSource implements StatementSource {
  private final StatementSource base;
  private final GraphFilter filter;
  private final Deadline deadline;

  RestrictedSource(StatementSource base, GraphFilter filter, Deadline deadline) {
    this.deadline = deadline;
    this.base = base;
    this.filter = filter;
  }

  public static StatementSource restrictSource(
      StatementSource source, GraphScope graphs, Gateway gateway, Deadline deadline) {
    return graphs.includesAll()
        ? source
        : new RestrictedSource(
            source, GraphFilter.create(graphs, gateway.getTermResolver(), deadline), deadline);
  }

  /** Returns the source of all graphs, for samples that only divide work. */
  public static StatementSource unwrapForSampling(StatementSource source) {
    return source instanceof RestrictedSource restricted ? restricted.base : source;
  }

  @Override
  public boolean isLocal() {
    return base.isLocal();
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    return new RestrictedReader(base.openReader(order), order, filter, deadline);
  }

  @Override
  public RowReader openStarReader(IndexOrder order, Star star, Supplier<List<FetchTree>> trees) {
    return new RestrictedReader(base.openStarReader(order, star, trees), order, filter, deadline);
  }

  @Override
  public void startFetch(List<FetchTree.Task> tasks) {
    base.startFetch(tasks);
  }

  @Override
  public long[] estimateRowCounts(IndexOrder order, Prefixes prefixes) {
    return base.estimateRowCounts(order, prefixes);
  }

  @Override
  public long estimateRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return base.estimateRowCount(order, intervals);
  }

  @Override
  public CompletableFuture<Long> requestRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return base.requestRowCount(order, intervals);
  }

  @Override
  public long estimateObjectCount(long predicate) {
    return base.estimateObjectCount(predicate);
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return base.sampleKeys(order, intervals, count);
  }
}

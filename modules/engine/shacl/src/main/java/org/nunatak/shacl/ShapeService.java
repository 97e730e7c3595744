package org.nunatak.shacl;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.dictionary.EarlyLookup;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;

/**
 * Commits transactions and loads only if they satisfy the bound shapes. Thread-safe; does not
 * block.
 */
public final class ShapeService {
  private final ShapeContext context;

  public ShapeService(Gateway gateway) {
    context = new ShapeContext(gateway);
  }

  public ShapeAdministration getAdministration() {
    return new ShapeAdministration(context);
  }

  /**
   * Like {@link Gateway#commit(Transaction, EarlyLookup, Deadline)}, and may also fail with {@code
   * SHAPE_VIOLATION}.
   *
   * @param readableGraphs the shapes graphs whose results the report may show
   */
  public CompletableFuture<Long> commitTransaction(
      Transaction transaction,
      @Nullable EarlyLookup earlyLookup,
      GraphScope readableGraphs,
      Deadline deadline) {
    return new TransactionChecker(context, transaction, readableGraphs, deadline)
        .commitTransaction(earlyLookup);
  }

  /**
   * The same for {@link BulkCommit#publishLoad(BulkCommits.Publication)}. {@code timeout} limits
   * the validation.
   */
  public CompletableFuture<Long> publishLoad(
      BulkCommit commit,
      BulkCommits.Publication publication,
      GraphScope readableGraphs,
      Duration timeout) {
    LoadChecker checker = new LoadChecker(context, publication.user(), readableGraphs, timeout);
    CompletableFuture<Long> outcome =
        commit.publishLoad(
            publication.withShapeCheckers(
                load -> checker.createChecker(load, publication.check())));
    // Cancelling the result also stops the validation.
    outcome.whenCompleteAsync((_, _) -> checker.releaseResources(), Thread::startVirtualThread);
    return outcome;
  }
}

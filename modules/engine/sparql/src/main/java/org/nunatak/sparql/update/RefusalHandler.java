package org.nunatak.sparql.update;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.Refusal;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.RdfDocument;
import org.nunatak.sparql.RequestOptions;

/**
 * Answers a keyed write that has failed before its commit. Another attempt with its key may have
 * committed, or may still do so on other data or another node. So a failure that clients take as
 * final must become the outcome of the key.
 */
record RefusalHandler(Gateway gateway, RequestOptions options) {
  /**
   * Returns the timestamp of the commit of {@code key}, or fails with its outcome.
   *
   * @param isParsed false if every attempt with the same text would have a syntax error
   */
  CompletableFuture<Long> handleUpdateFailure(
      StoreException failure, @Nullable IdempotencyKey key, boolean isParsed) {
    if (key == null || !isLogged(failure)) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<Submission.Committed> commit =
        failure.getCode() == StoreException.Code.INVALID_INPUT && !isParsed
            ? findCommit(key, failure)
            : refuseKey(key, failure);
    return commit.thenApply(Submission.Committed::timestamp);
  }

  /**
   * Runs a write of {@code documents}, whose syntax errors are the same in every attempt. Blocks.
   */
  <T> T runDocumentWrite(List<RdfDocument> documents, RequestDigest digest, Supplier<T> write) {
    try {
      return write.get();
    } catch (StoreException failure) {
      String keyValue = options.idempotencyKey();
      if (keyValue == null
          || failure.getCode() == StoreException.Code.INVALID_INPUT
          || !isLogged(failure)) {
        throw failure;
      }
      throw refuseWrite(keyValue, findKey(documents, digest, failure), failure);
    }
  }

  /**
   * Returns the answer to a write that has failed with {@code failure}. Blocks.
   *
   * @param key null if the body was not read completely
   */
  StoreException refuseWrite(
      String keyValue, @Nullable IdempotencyKey key, StoreException failure) {
    try {
      Futures.await(
          refuseKey(
              key != null ? key : new IdempotencyKey(keyValue, RequestBinding.UNKNOWN_DIGEST),
              failure));
    } catch (StoreException outcome) {
      // Only a limit can refuse a request that has had another outcome on another node.
      if (key != null
          || outcome.getCode() != StoreException.Code.KEY_REUSED
          || failure.getCode() == StoreException.Code.INVALID_INPUT) {
        return outcome;
      }
    }
    return new StoreException(
        StoreException.Code.TIMEOUT,
        "another request with this Idempotency-Key has ended meanwhile; retry to get its outcome"
            + (key == null
                ? ", on a node that accepts its size. This one failed: " + failure.getMessage()
                : ""));
  }

  /** A lack of rights is logged under a quota, by the layer that checks them for all routes. */
  private static boolean isLogged(StoreException failure) {
    return failure.getCode() != StoreException.Code.FORBIDDEN
        && Refusal.findByCode(failure.getCode()) != null;
  }

  /** Returns null if the rest of a body that exceeds a limit would have to be read. */
  private static @Nullable IdempotencyKey findKey(
      List<RdfDocument> documents, RequestDigest digest, StoreException failure) {
    List<RdfDocument> unreadDocuments = digest.listUnreadDocuments(documents);
    if (digest.hasPartialDocument()
        || (failure.getCode() == StoreException.Code.LIMIT_EXCEEDED
            && !unreadDocuments.isEmpty())) {
      return null;
    }
    unreadDocuments.forEach(document -> digest.readDocument(document, _ -> {}));
    return digest.getKey();
  }

  private CompletableFuture<Submission.Committed> refuseKey(
      IdempotencyKey key, StoreException failure) {
    if (failure.getCode() == StoreException.Code.SNAPSHOT_COLLECTED
        && (options.snapshot().isEmpty()
            || key.binding().requestDigest() == RequestBinding.UNKNOWN_DIGEST)) {
      // A retry opens another snapshot, or fails before it has begun a document.
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.UNAVAILABLE, String.valueOf(failure.getMessage())));
    }
    return gateway.refuseKey(key, failure, options.user(), options.deadline().getRemaining());
  }

  private CompletableFuture<Submission.Committed> findCommit(
      IdempotencyKey key, StoreException failure) {
    return gateway
        .findOutcome(key, options.deadline().getRemaining())
        .thenApply(outcome -> outcome.orElseThrow(() -> failure));
  }
}

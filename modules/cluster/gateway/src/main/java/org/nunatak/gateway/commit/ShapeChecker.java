package org.nunatak.gateway.commit;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Submission;

/** Validates the changes of one commit or load against the bound shapes. Does not block. */
public interface ShapeChecker {
  /** Returns the check of the first submission. It may hold placeholders of its transaction. */
  Submission.ShapeCheck getInitialCheck();

  /**
   * Validates the changes at the committed {@code position} or later, where all their terms have
   * IDs. Fails with {@code SHAPE_VIOLATION} if they are invalid. No earlier check can hold after
   * that. Returns {@link Submission.ShapeCheck#PENDING} if the rules are newer than {@code
   * position}, or if the changes are invalid only after it.
   */
  CompletableFuture<Submission.ShapeCheck> validateChanges(long position);
}

package org.nunatak.shacl;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.gateway.commit.ShapeChecker;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Validates one sealed load. Its progress outlasts the attempts to publish the load. Thread-safe.
 */
final class LoadChecker {
  private final ShapeContext context;
  private final GraphScope readableGraphs;
  private final Deadline deadline;
  private @Nullable LongValidation validation;
  private List<ShapeRules.Binding> validatedBindings = List.of();
  private boolean isRebased;

  LoadChecker(ShapeContext context, String user, GraphScope readableGraphs, Duration timeout) {
    this.context = context;
    this.readableGraphs = readableGraphs;
    deadline = Deadline.startRequest(timeout, context.gateway.getMemory().openRequest(user));
    deadline.preventShedding();
  }

  /** Returns the checker of one attempt. */
  ShapeChecker createChecker(LogRecord.Publish load, @Nullable RetractionCheck check) {
    return new ShapeChecker() {
      // The leader first confirms that no earlier attempt has published the load.
      @Override
      public Submission.ShapeCheck getInitialCheck() {
        ShapeRules rules = context.getLocalRules();
        return rules.bindings().isEmpty()
            ? Submission.ShapeCheck.createUnconditional(rules.position())
            : Submission.ShapeCheck.PENDING;
      }

      @Override
      public CompletableFuture<Submission.ShapeCheck> validateChanges(long position) {
        return CompletableFuture.supplyAsync(
            () -> validateLoad(load, load.correction() == null ? null : check, position),
            Thread::startVirtualThread);
      }
    };
  }

  /** {@code rebasedCheck} is present if {@code load} has a correction. */
  private synchronized Submission.ShapeCheck validateLoad(
      LogRecord.Publish load, @Nullable RetractionCheck rebasedCheck, long position) {
    deadline.checkActive();
    ShapeRules rules = context.gateway.getShapeRules().fetchRules(position, deadline);
    if (rules.bindings().isEmpty()) {
      return Submission.ShapeCheck.createUnconditional(rules.position());
    }
    if (rules.position() > position) {
      return Submission.ShapeCheck.PENDING;
    }
    if (rebasedCheck != null && rules.position() > rebasedCheck.baseSnapshot()) {
      // Only the changes are validated, so the base snapshot must be known to conform.
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "a replaced graph and the bound shapes were both changed during the load");
    }
    // The first step needs the correction of its own position.
    if (validation == null
        || !validation.hasReachedPosition(0)
        || !rules.bindings().equals(validatedBindings)
        || isRebased != (rebasedCheck != null)) {
      closeValidation();
      LongValidation newValidation =
          new LongValidation(context, rules.bindings(), load, readableGraphs, deadline);
      newValidation.setRebasedCheck(rebasedCheck);
      validation = newValidation;
      validatedBindings = rules.bindings();
      isRebased = rebasedCheck != null;
    }
    long validatedPosition;
    try {
      validatedPosition = validation.validateThrough(position);
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.SHAPE_VIOLATION
          || !validation.hasReachedPosition(position)) {
        throw failure;
      }
      // A commit after position may collide with the load, which the next validation checks first.
      return Submission.ShapeCheck.PENDING;
    }
    return new Submission.ShapeCheck(
        rules.position(), validation.listDependencies(), validatedPosition);
  }

  /** Stops the validation, and blocks until it has released its snapshot and memory. */
  void releaseResources() {
    deadline.cancel();
    closeValidation();
    deadline.getMemory().close();
  }

  private synchronized void closeValidation() {
    if (validation != null) {
      validation.close();
      validation = null;
    }
  }
}

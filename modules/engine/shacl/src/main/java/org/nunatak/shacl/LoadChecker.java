package org.nunatak.shacl;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.commit.ShapeChecker;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Deadline;

/**
 * Validates one sealed load. Its progress outlasts the attempts to publish the load. Thread-safe.
 */
final class LoadChecker {
  private final ShapeContext context;
  private final GraphScope readableGraphs;
  private final Deadline deadline;
  private @Nullable LongValidation validation;
  private List<ShapeRules.Binding> validatedBindings = List.of();

  LoadChecker(ShapeContext context, String user, GraphScope readableGraphs, Duration timeout) {
    this.context = context;
    this.readableGraphs = readableGraphs;
    deadline = Deadline.startRequest(timeout, context.gateway.getMemory().openRequest(user));
    deadline.preventShedding();
  }

  /** Returns the checker of one attempt. */
  ShapeChecker createChecker(LogRecord.Publish load) {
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
            () -> validateLoad(load, position), Thread::startVirtualThread);
      }
    };
  }

  private synchronized Submission.ShapeCheck validateLoad(LogRecord.Publish load, long position) {
    deadline.checkActive();
    ShapeRules rules = context.gateway.getShapeRules().fetchRules(position, deadline);
    if (rules.bindings().isEmpty()) {
      return Submission.ShapeCheck.createUnconditional(rules.position());
    }
    if (rules.position() > position) {
      return Submission.ShapeCheck.PENDING;
    }
    if (validation == null || !rules.bindings().equals(validatedBindings)) {
      closeValidation();
      validation = new LongValidation(context, rules.bindings(), load, readableGraphs, deadline);
      validatedBindings = rules.bindings();
    }
    long validatedPosition = validation.validateThrough(position);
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

package org.nunatak.query.distributed;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.ServiceCallLog;
import org.nunatak.query.execution.SharedValues;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.table.QueryMemory;

/**
 * What the tasks of one stage share on a node: its steps, their terms, and the hash tables that are
 * the same for all pieces. So a further piece neither pulls nor builds a broadcast table again.
 * Thread-safe.
 */
final class SharedStage {
  private final QueryMemory memory;
  private final SharedValues values = new SharedValues();
  private final Supplier<Bindings> bindings;

  /** Each derivation has new steps, which would not find the tables of the others. */
  private final Supplier<Stage> stage;

  private final List<PageFetcher> fetchers = new CopyOnWriteArrayList<>();

  /** The session is the first user. */
  private final AtomicInteger userCount = new AtomicInteger(1);

  private long reportedSpillBytes;

  /** The first task calls the factories. */
  SharedStage(
      QueryMemory memory, Supplier<Bindings> bindingsFactory, Supplier<Stage> stageFactory) {
    this.stage = Suppliers.memoize(stageFactory::get);
    this.memory = memory;
    this.bindings = Suppliers.memoize(bindingsFactory::get);
  }

  /** Returns the execution in which the task {@code query} builds shared tables. */
  Execution createExecution(StagedPlan plan, RunningQuery query, boolean isProfiled) {
    return new Execution(
        bindings.get(),
        plan.slotCount(),
        plan.batchRowLimit(),
        query,
        memory,
        (_, _, _, _) -> {
          throw new IllegalStateException("a stage must not call a SERVICE");
        },
        new ServiceCallLog(memory),
        isProfiled ? new Profile() : null,
        values);
  }

  Stage getStage() {
    return stage.get();
  }

  /** Returns the spilled bytes of the shared tables that no earlier call has returned. */
  synchronized long takeSpillBytes() {
    long newBytes = memory.getPeakSpillByteCount() - reportedSpillBytes;
    reportedSpillBytes += newBytes;
    return newBytes;
  }

  /** Records that a shared table reads from {@code fetcher}. */
  void addFetcher(PageFetcher fetcher) {
    fetchers.add(fetcher);
  }

  List<PageFetcher> getFetchers() {
    return fetchers;
  }

  /** The caller must be a user already. */
  void addUser() {
    userCount.incrementAndGet();
  }

  void removeUser() {
    if (userCount.decrementAndGet() == 0) {
      memory.close();
    }
  }
}

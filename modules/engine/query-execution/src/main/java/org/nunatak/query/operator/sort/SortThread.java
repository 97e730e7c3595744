package org.nunatak.query.operator.sort;

import java.util.function.ObjIntConsumer;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Worker;
import org.nunatak.runtime.Deadline;

/** The thread that runs a part of a sort, in a query or outside one. */
interface SortThread {
  /** Records work equal to scanning {@code rowCount} rows. May throw at the deadline. */
  void addWork(long rowCount);

  /** Runs {@code task} for each index below {@code count}, possibly on several threads. */
  void runTasks(int count, ObjIntConsumer<SortThread> task);

  /** A thread of a query, which has helper threads. */
  record OfQuery(Worker worker) implements SortThread {
    @Override
    public void addWork(long rowCount) {
      worker.addWork(rowCount);
    }

    @Override
    public void runTasks(int count, ObjIntConsumer<SortThread> task) {
      PipelineRun.runTasks(
          worker, count, (index, helper) -> task.accept(new OfQuery(helper), index));
    }
  }

  /** The thread of any other request. */
  record OfRequest(Deadline deadline) implements SortThread {
    @Override
    public void addWork(long rowCount) {
      deadline.checkActive();
    }

    @Override
    public void runTasks(int count, ObjIntConsumer<SortThread> task) {
      for (int index = 0; index < count; index++) {
        task.accept(this, index);
      }
    }
  }
}

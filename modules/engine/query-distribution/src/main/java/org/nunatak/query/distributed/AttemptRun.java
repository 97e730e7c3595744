package org.nunatak.query.distributed;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Futures;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.memory.MemoryAccount;

/** Drives one {@link FragmentAttempt} on the calling thread, and then pulls its rows. */
final class AttemptRun implements HedgedAttempts.Attempt<FragmentRunner.Result> {
  private final Transport transport;
  private final Participants participants;
  private final Execution execution;
  private final int pageWordCount;
  private final BlockingQueue<Runnable> replies = new LinkedBlockingQueue<>();
  private final Supplier<FragmentAttempt> attempt;
  private final Function<FragmentAttempt, Map<Step, StageReport>> reporter;
  private final BlockBuffer rows;
  private final MemoryAccount receivedMemory;
  private long reservedInlineBytes;
  private @Nullable PageFetcher pages;
  private boolean hasReturnedRows;

  /**
   * Creates a run that starts with the first call of {@link #advanceAttempt}.
   *
   * @param placer may read samples, and then fails like a task
   * @param memory the account of the returned rows
   * @param reporter is called with the finished attempt
   */
  AttemptRun(
      Transport transport,
      Participants participants,
      Supplier<List<StagePlacement>> placer,
      SessionContext session,
      Execution execution,
      QueryMemory memory,
      int pageWordCount,
      Function<FragmentAttempt, Map<Step, StageReport>> reporter) {
    this.transport = transport;
    this.participants = participants;
    this.execution = execution;
    this.pageWordCount = pageWordCount;
    this.attempt =
        Suppliers.memoize(() ->
            new FragmentAttempt(
                placer.get(),
                participants,
                session,
                pageWordCount,
                replies::add,
                System::nanoTime));
    this.reporter = reporter;
    this.rows = new BlockBuffer(memory);
    this.receivedMemory =
        execution.getMemory().getResidentAccount().openChild("the rows that it receives");
  }

  @Override
  public FragmentRunner.@Nullable Result advanceAttempt(boolean mayWait) {
    FragmentAttempt stages = attempt.get();
    runReplies(replies.poll());
    if (stages.getInlineBytes() > reservedInlineBytes) {
      // The requests of the next stage hold a copy.
      receivedMemory.reserveBytes(2 * (stages.getInlineBytes() - reservedInlineBytes));
      reservedInlineBytes = stages.getInlineBytes();
    }
    stages.advanceStages();
    if (!mayWait) {
      return null;
    }
    if (!stages.isFinished()) {
      runReplies(Waits.pollElement(replies));
      return null;
    }
    if (pages == null) {
      pages =
          new PageFetcher(
              transport,
              receivedMemory,
              stages.getResult(),
              pageWordCount,
              execution.getTerms().getDeadline()::checkActive);
    }
    long[] page = pages.pollPage();
    if (page == null) {
      return null;
    }
    if (page.length > 0) {
      rows.appendBlocks(page, page.length);
      return null;
    }
    hasReturnedRows = true;
    return new FragmentRunner.Result(rows, reporter.apply(stages));
  }

  private void runReplies(@Nullable Runnable firstReply) {
    for (Runnable reply = firstReply; reply != null; reply = replies.poll()) {
      reply.run();
    }
  }

  @Override
  public boolean isStalled() {
    return participants.isStalled();
  }

  /** After a failure, returns the nodes that the next attempt should not use. */
  List<Peer> findFailedNodes() {
    return Futures.await(participants.findFailedNodes());
  }

  @Override
  public void close() {
    participants.close();
    receivedMemory.close();
    if (!hasReturnedRows) {
      rows.close();
    }
  }
}

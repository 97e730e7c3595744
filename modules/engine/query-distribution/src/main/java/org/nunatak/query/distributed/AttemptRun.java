package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Futures;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.Step;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;

/** Drives one {@link FragmentAttempt} on the calling thread, and then pulls its rows. */
final class AttemptRun implements HedgedAttempts.Attempt<FragmentRunner.Result> {
  /** Decides which stages an attempt runs. */
  interface StageSupplier {
    /** Sets or replaces the stages. It may read samples, and then fails like a task. */
    void updateStages(FragmentAttempt attempt);

    /** Returns the fragment that {@code attempt} is running, or whose rows it has gathered. */
    Fragment getFragment(FragmentAttempt attempt);
  }

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Transport transport;
  private final Participants participants;
  private final Execution execution;
  private final int pageWordCount;
  private final BlockingQueue<Runnable> replies = new LinkedBlockingQueue<>();
  private final FragmentAttempt stages;
  private final StageSupplier stageSupplier;
  private final Consumer<List<StageRun>> completionHandler;
  private final QueryMemory memory;
  private BlockBuffer rows;
  private final MemoryAccount receivedMemory;
  private long reservedInlineBytes;
  private @Nullable PageFetcher pages;
  private boolean hasReturnedRows;
  private long progressNanos = System.nanoTime();

  /**
   * Creates a run that starts with the first call of {@link #advanceAttempt}.
   *
   * @param memory the account of the returned rows
   * @param completionHandler is called with the finished stages, and may reject them by throwing
   */
  AttemptRun(
      Transport transport,
      Participants participants,
      StageSupplier stageSupplier,
      SessionContext session,
      Execution execution,
      QueryMemory memory,
      int pageWordCount,
      Consumer<List<StageRun>> completionHandler) {
    this.transport = transport;
    this.participants = participants;
    this.execution = execution;
    this.pageWordCount = pageWordCount;
    this.stages =
        new FragmentAttempt(participants, session, pageWordCount, replies::add, System::nanoTime);
    this.stageSupplier = stageSupplier;
    this.completionHandler = completionHandler;
    this.memory = memory;
    this.rows = new BlockBuffer(memory);
    this.receivedMemory =
        execution.getMemory().getResidentAccount().openChild("the rows that it receives");
  }

  @Override
  public FragmentRunner.@Nullable Result advanceAttempt(boolean mayWait) {

    runReplies(replies.poll());
    if (stages.getInlineBytes() > reservedInlineBytes) {
      // The requests of the next stage hold a copy.
      receivedMemory.reserveBytes(2 * (stages.getInlineBytes() - reservedInlineBytes));
      reservedInlineBytes = stages.getInlineBytes();
    }
    stageSupplier.updateStages(stages);
    stages.advanceStages();
    publishProgress();
    if (pages != null && !stages.isFinished()) {
      pages = null;
      rows.close();
      rows = new BlockBuffer(memory);
    }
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
              execution.getTerms().getDeadline()::checkActive,
              new LongAdder());
    }
    long[] page = pollPage(pages);
    if (page == null) {
      return null;
    }
    if (page.length > 0) {
      rows.appendBlocks(page, page.length);
      return null;
    }
    completionHandler.accept(stages.getStages());
    hasReturnedRows = true;
    if (execution.getTerms().getDeadline().getProgress() != null) {
      execution.getTerms().getDeadline().setProgress(stages.describeProgress());
    }
    return new FragmentRunner.Result(reportStages(), rows);
  }

  /** Adds the finished pieces to the profile, and returns their measurements. Call it once. */
  FragmentReport reportStages() {
    Fragment fragment = stageSupplier.getFragment(stages);
    Map<Step, StageReport> reports = new HashMap<>();
    // The one task of a delegate stands for the last stage.
    Streams.forEachPair(
        fragment.stages().reversed().stream(),
        stages.getStages().reversed().stream(),
        (stage, run) -> {
          if (run.isStarted()) {
            reports.put(stage.output(), run.createReport(participants::getPeer));
            addStepTotals(stage, run);
          }
        });
    return new FragmentReport(fragment, reports);
  }

  private void publishProgress() {
    // The stages derive from the statistics of all graphs.
    if (!execution.getBindings().readableGraphs().includesAll()
        || System.nanoTime() - progressNanos < PROGRESS_INTERVAL_NANOS) {
      return;
    }
    progressNanos = System.nanoTime();
    execution.getTerms().getDeadline().setProgress(stages.describeProgress());
  }

  private void addStepTotals(Stage stage, StageRun run) {
    Profile profile = execution.getProfile();
    if (profile != null) {
      List<Step> steps = stage.listSteps();
      run.streamResults()
          .map(TaskResult::stepTotals)
          .forEach(totals -> {
            for (int i = 0; i < steps.size(); i++) {
              profile.getCounters(steps.get(i)).addTotals(totals[2 * i], totals[2 * i + 1]);
            }
          });
    }
  }

  private long @Nullable [] pollPage(PageFetcher fetcher) {
    try {
      return fetcher.pollPage();
    } catch (StoreException _) {
      stages.recordLostSource(requireNonNull(fetcher.findLostSource()));
      return null;
    }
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

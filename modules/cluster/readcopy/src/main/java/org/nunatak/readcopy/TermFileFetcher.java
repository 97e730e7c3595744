package org.nunatak.readcopy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.TermFile;
import org.nunatak.lexicon.TermFileSet;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TransferTimeouts;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.WorkAccount;

/**
 * Copies the lexicon files of the planned shards from their replicas, one file at a time. A term's
 * ID never changes, so the files need no log. Confined to the copy loop.
 */
final class TermFileFetcher {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_READ_COUNT = 3;

  private final CopyContext context;
  private final TransferTimeouts timeouts;
  private final TermFileSet files;
  private final CopyBudget budget;
  private final WorkAccount fillAccount;

  /** Paces the files of shards that are copied already, which mostly repeat known terms. */
  private final WorkAccount refreshAccount;

  /** The replicas that remain to be asked in this pass. */
  private final Deque<Peer> sources = new ArrayDeque<>();

  private SpanSet missingShards = SpanSet.EMPTY;
  private SpanSet currentShards = SpanSet.EMPTY;
  private @Nullable Download download;
  private boolean isListing;
  private long nextPassNanos;
  private long lastFileNumber;

  TermFileFetcher(
      CopyContext context,
      TermFileSet files,
      CopyBudget budget,
      WorkAccount fillAccount,
      WorkAccount refreshAccount) {
    this.budget = budget;
    this.context = context;
    timeouts = context.createTransferTimeouts();
    this.files = files;
    this.fillAccount = fillAccount;
    this.refreshAccount = refreshAccount;
    nextPassNanos = context.loop().getNanoTime();
  }

  void setPlan(CopyPlan plan) {
    missingShards = plan.getLexiconSpans().subtract(context.replica().getServedSpans());
    currentShards = SpanSet.of(listCopiedShards());
    SpanSet shards = missingShards;
    runInBackground(() -> files.retainShards(shards::containsShard));
  }

  /** Returns the planned shards for which a replica has had no further useful file. */
  List<Span> listCopiedShards() {
    return currentShards.intersect(missingShards);
  }

  void startFetches() {
    if (download != null) {
      download.startReads();
    } else if (!isListing) {
      if (sources.isEmpty() && context.loop().getNanoTime() - nextPassNanos >= 0) {
        startPass();
      }
      if (!sources.isEmpty()) {
        listFiles(sources.removeFirst());
      }
    }
  }

  private void startPass() {
    nextPassNanos = context.loop().getNanoTime() + POLL_INTERVAL.toNanos();
    List<Peer> peers =
        missingShards.getSpans().stream()
            .flatMap(span -> context.getState().getRangeMap().findRanges(span).stream())
            .map(range -> context.chooseSource(range.voters()))
            .filter(peer -> peer != null && !peer.equals(context.self()))
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(peers, context.environment().getRandom());
    sources.addAll(peers);
  }

  private void listFiles(Peer source) {
    isListing = true;
    Futures.onCompletion(
        context
            .transport()
            .call(
                source,
                CopySources.LIST_TERM_FILES,
                context.leaderTracker().getKnownPoint(),
                CopyContext.CALL_TIMEOUT),
        context.loop(),
        listing -> {
          isListing = false;
          context.leaderTracker().observeSourcePoint(listing.appliedPoint());
          chooseFile(source, listing);
          startFetches();
        },
        _ -> isListing = false);
  }

  private void chooseFile(Peer source, CopySources.TermFiles listing) {
    for (TermFile file : listing.files()) {
      if (files.isUseful(file, missingShards::containsShard)) {
        if (budget.tryReserve(file.byteCount())) {
          download = new Download(source, listing.bootId(), file, ++lastFileNumber);
        }
        return;
      }
    }
    currentShards =
        currentShards.add(
            context.getState().getRangeMap().getRanges(Keyspace.LEXICON).stream()
                .filter(range -> range.voters().contains(source.nodeId()))
                .flatMap(range -> missingShards.intersect(range.span()).stream())
                .toList());
  }

  private CompletableFuture<Void> runInBackground(Runnable task) {
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(task, context.environment().getBackgroundExecutor());
    Futures.onCompletion(result, context.loop(), _ -> {}, context.environment()::halt);
    return result;
  }

  /** The transfer of one file, which has {@code localNumber} here. */
  private final class Download {
    private final Peer source;
    private final long bootId;
    private final TermFile file;
    private final long localNumber;
    private final WorkAccount workAccount;
    private long nextOffset;
    private int readCount;
    private boolean hasFailed;
    private boolean isEnding;

    Download(Peer source, long bootId, TermFile file, long localNumber) {
      this.source = source;
      this.bootId = bootId;
      this.file = file;
      this.localNumber = localNumber;
      workAccount =
          file.runs().stream()
                  .mapToInt(TermFile.Run::shard)
                  .filter(missingShards::containsShard)
                  .allMatch(currentShards::containsShard)
              ? refreshAccount
              : fillAccount;
    }

    void startReads() {
      while (readCount < MAX_READ_COUNT && !isRead() && workAccount.getDelayNanos() == 0) {
        startRead(
            nextOffset,
            (int) Math.min(context.chunkBytes() / 4 + 1, file.byteCount() - nextOffset));
      }
      if (readCount == 0 && isRead() && !isEnding) {
        isEnding = true;
        Futures.onCompletion(
            runInBackground(
                hasFailed
                    ? () -> files.deleteFile(localNumber)
                    : () -> hasFailed = !files.addFile(localNumber, file)),
            context.loop(),
            _ -> endDownload(),
            _ -> {});
      }
    }

    private boolean isRead() {
      return hasFailed || nextOffset == file.byteCount();
    }

    private void startRead(long offset, int byteCount) {
      readCount++;
      nextOffset += byteCount;
      workAccount.chargeBytes(byteCount);
      CopySources.TermFileRequest request =
          new CopySources.TermFileRequest(bootId, file.number(), offset, byteCount);
      Futures.onCompletion(
          timeouts.startCall(
              source,
              timeout ->
                  context.transport().call(source, CopySources.READ_TERM_FILE, request, timeout)),
          context.loop(),
          bytes ->
              Futures.onCompletion(
                  runInBackground(() -> files.writeBytes(localNumber, offset, bytes)),
                  context.loop(),
                  _ -> endRead(),
                  _ -> {}),
          _ -> {
            hasFailed = true;
            endRead();
          });
    }

    private void endRead() {
      readCount--;
      startReads();
    }

    private void endDownload() {
      download = null;
      budget.release(file.byteCount());
      if (!hasFailed) {
        sources.addFirst(source);
      }
      startFetches();
    }
  }
}

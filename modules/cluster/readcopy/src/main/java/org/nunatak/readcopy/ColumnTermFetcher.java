package org.nunatak.readcopy;

import com.google.common.collect.Maps;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.lexicon.TermSubset;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.Segment;
import org.nunatak.term.TermIds;

/**
 * Fetches the terms of the planned columns. Each pass scans the copied statements that are newer
 * than the previous one, and makes a generation of files. A pass that starts earlier replaces
 * generations, which keeps their number logarithmic and drops the terms of retracted statements.
 * Confined to the copy loop.
 */
final class ColumnTermFetcher {
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_FETCH_COUNT = 4;
  private static final int SCAN_BYTES = 1 << 20;

  /** Files that, with the earlier generations, have each column's terms through its timestamp. */
  private record Generation(Map<Column, Long> timestamps, List<ColumnTerms.SubsetFile> files) {
    long getByteCount() {
      return files.stream().mapToLong(ColumnTerms.SubsetFile::byteCount).sum();
    }
  }

  /** The IDs in {@code keyColumn} of the versions of {@code span} after {@code afterTimestamp}. */
  private record Scan(Span span, int keyColumn, long afterTimestamp) {}

  private final CopyContext context;
  private final CopySources sources;
  private final StatementCopies statements;
  private final ColumnTerms terms;
  private final CopyBudget budget;
  private final WorkAccount workAccount;
  private final FailureDelay failureDelay;
  private final MemoryAccount memory;
  private final List<Generation> generations = new ArrayList<>();
  private List<Column> columns = List.of();
  private @Nullable Pass pass;
  private long nextPassNanos;

  ColumnTermFetcher(
      CopyContext context,
      CopySources sources,
      StatementCopies statements,
      ColumnTerms terms,
      CopyBudget budget,
      WorkAccount workAccount,
      MemoryAccount memory) {
    this.context = context;
    this.sources = sources;
    this.statements = statements;
    this.terms = terms;
    this.budget = budget;
    this.workAccount = workAccount;
    failureDelay = new FailureDelay(context.loop()::getNanoTime);
    this.memory = memory;
    requestPass();
  }

  void setPlan(CopyPlan plan) {
    columns = plan.columns().stream().filter(Column::hasTerms).toList();
  }

  /** Returns whether a pass has fetched all terms of {@code column} that fit the budget. */
  boolean hasFetched(Column column) {
    return getTimestamps(generations.size()).containsKey(column);
  }

  /**
   * Deletes files of at least {@code byteCount} bytes as far as there are any, and returns whether
   * there was one. Their terms are then read from the replicas.
   */
  boolean releaseBytes(long byteCount) {
    long releasedBytes = 0;
    for (Generation generation : generations) {
      while (releasedBytes < byteCount && !generation.files().isEmpty()) {
        ColumnTerms.SubsetFile file = generation.files().removeLast();
        releasedBytes += file.byteCount();
        terms.deleteFile(file, context.environment().getBackgroundExecutor());
      }
    }
    return releasedBytes > 0;
  }

  void requestPass() {
    nextPassNanos = context.loop().getNanoTime();
  }

  void startFetches() {
    if (pass != null) {
      pass.startFetches();
    } else if (!columns.containsAll(getTimestamps(generations.size()).keySet())) {
      deleteGenerations(0);
    } else if (!columns.isEmpty()
        && (context.loop().getNanoTime() - nextPassNanos >= 0
            || !columns.stream().allMatch(this::hasFetched))) {
      startPass();
    }
  }

  private void startPass() {
    int keptCount = countKeptGenerations();
    List<Scan> scans = new ArrayList<>();
    for (Column column : columns) {
      boolean isByObject =
          statements.servesColumn(new Column(column.predicate(), Column.Kind.BY_OBJECT));
      if (!isByObject
          && !statements.servesColumn(new Column(column.predicate(), Column.Kind.BY_SUBJECT))) {
        return;
      }
      scans.add(
          new Scan(
              Column.createSpan(
                  isByObject ? Keyspace.POS : Keyspace.of(ColumnRead.PSO_ORDER),
                  column.predicate()),
              isByObject == (column.kind() == Column.Kind.OBJECT_TERMS) ? 1 : 2,
              getTimestamps(keptCount).getOrDefault(column, 0L)));
    }
    nextPassNanos = context.loop().getNanoTime() + PASS_INTERVAL.toNanos();
    scans.removeIf(scan -> scan.afterTimestamp() >= statements.getPosition());
    if (!scans.isEmpty()) {
      pass = new Pass(scans, keptCount);
      pass.startScan(0);
    }
  }

  /** Replaces the newest generations while they are of similar size, and fit the budget twice. */
  private int countKeptGenerations() {
    int keptCount = generations.size();
    long newerBytes = generations.isEmpty() ? 0 : generations.getLast().getByteCount();
    for (int index = generations.size() - 2; index >= 0; index--) {
      long byteCount = generations.get(index).getByteCount();
      if (byteCount > 2 * newerBytes || !budget.hasRoom(byteCount + newerBytes)) {
        break;
      }
      newerBytes += byteCount;
      keptCount = index;
    }
    return keptCount;
  }

  private Map<Column, Long> getTimestamps(int generationCount) {
    return generationCount == 0 ? Map.of() : generations.get(generationCount - 1).timestamps();
  }

  private List<ColumnTerms.SubsetFile> listFiles(int firstGeneration) {
    return generations.stream()
        .skip(firstGeneration)
        .flatMap(generation -> generation.files().stream())
        .toList();
  }

  private void deleteGenerations(int keptCount) {
    List<ColumnTerms.SubsetFile> files = listFiles(keptCount);
    generations.subList(keptCount, generations.size()).clear();
    files.forEach(file -> terms.deleteFile(file, context.environment().getBackgroundExecutor()));
  }

  private final class Pass {
    private final List<Scan> scans;
    private final int keptCount;
    private final long timestamp = statements.getPosition();
    private final Generation generation =
        new Generation(Maps.toMap(columns, _ -> timestamp), new ArrayList<>());

    /** Requests that have failed or were answered in part. */
    private final Deque<long[]> retries = new ArrayDeque<>();

    /** Null during a scan. */
    private @Nullable TermIdSet missingIds;

    private int fetchCount;
    private boolean isOverBudget;

    Pass(List<Scan> scans, int keptCount) {
      this.scans = scans;
      this.keptCount = keptCount;
    }

    void startScan(int firstShard) {
      missingIds = null;
      Set<ColumnTerms.SubsetFile> replacedFiles = Set.copyOf(listFiles(keptCount));
      runInBackground(
          () -> {
            TermIdSet ids = new TermIdSet(firstShard, memory.getLimitBytes());
            LongPredicate isMissing = id -> !terms.containsId(id, replacedFiles);
            scans.forEach(scan -> visitIds(scan, id -> ids.addId(id, isMissing)));
            return ids;
          },
          ids -> {
            memory.forceSetBytes(ids.getByteCount());
            missingIds = ids;
          });
    }

    private void visitIds(Scan scan, LongConsumer consumer) {
      Span span = scan.span();
      Block block = new Block();
      for (Key start = span.getStart(); start.compareTo(span.getEnd()) < 0; ) {
        TransferChunk chunk;
        try (StoreView view = statements.getStore().openView()) {
          chunk =
              view.exportRemainingVersions(
                  span.keyspace().getOrder(),
                  new KeyInterval(start, span.getEnd()),
                  scan.afterTimestamp(),
                  Long.MAX_VALUE,
                  SCAN_BYTES);
        }
        for (TransferChunk.Part part : chunk.parts()) {
          Segment segment = new Segment(MemorySegment.ofArray(part.segment()), "exported segment");
          for (int row = part.firstRow(); row < part.rowLimit(); row++) {
            consumer.accept(block.readValue(scan.keyColumn(), block.loadRow(segment, row)));
          }
        }
        start = chunk.end();
      }
    }

    void startFetches() {
      TermIdSet ids = missingIds;
      if (ids == null) {
        return;
      }
      while (!isOverBudget && (!retries.isEmpty() || ids.findFirstShard() >= 0)) {
        if (fetchCount == MAX_FETCH_COUNT || !canFetch()) {
          return;
        }
        startFetch(
            retries.isEmpty()
                ? ids.removeIds(findRangeEnd(ids.findFirstShard()), TermSubset.MAX_TERM_COUNT)
                : retries.removeFirst());
      }
      if (fetchCount > 0) {
        return;
      }
      if (!isOverBudget && ids.getEndShard() < TermIds.SHARD_COUNT) {
        startScan(ids.getEndShard());
      } else {
        endPass();
      }
    }

    private int findRangeEnd(int shard) {
      return context
          .getState()
          .getRangeMap()
          .findRange(Keyspace.LEXICON, Span.getShardKey(shard))
          .span()
          .getEndShard();
    }

    private void startFetch(long[] ids) {
      fetchCount++;
      Span span =
          Span.of(
              Keyspace.LEXICON,
              Span.getShardKey(TermIds.getShard(ids[0])),
              Span.getShardKey(TermIds.getShard(ids[ids.length - 1]) + 1));
      Futures.onCompletion(
          sources.terms.read(
              statements.getPosition(),
              List.of(span),
              spans -> CopySources.selectIds(ids, spans),
              FETCH_TIMEOUT),
          context.loop(),
          parts -> {
            parts.forEach(
                part -> storeTerms(CopySources.selectIds(ids, part.spans()), part.response()));
            fetchCount--;
          },
          _ -> {
            fetchCount--;
            retries.add(ids);
            failureDelay.recordFailure();
          });
    }

    private void storeTerms(long[] ids, CopySources.Terms reply) {
      if (reply.idCount() < ids.length) {
        retries.add(Arrays.copyOfRange(ids, reply.idCount(), ids.length));
      }
      int byteCount = reply.file().length;
      workAccount.chargeBytes(byteCount);
      if (byteCount == 0) {
        return;
      }
      if (!budget.tryReserve(byteCount)) {
        isOverBudget = true;
        return;
      }
      fetchCount++;
      runInBackground(
          () ->
              terms.addFile(
                  reply.file(),
                  TermIds.getShard(ids[0]),
                  TermIds.getShard(ids[reply.idCount() - 1])),
          file -> {
            budget.release(byteCount);
            generation.files().add(file);
            fetchCount--;
          });
    }

    private void endPass() {
      pass = null;
      memory.forceSetBytes(0);
      deleteGenerations(keptCount);
      if (generation.files().isEmpty() && !generations.isEmpty()) {
        generation.files().addAll(generations.removeLast().files());
      }
      generations.add(generation);
    }

    private <T> void runInBackground(Supplier<T> task, Consumer<T> callback) {
      Futures.onCompletion(
          CompletableFuture.supplyAsync(task, context.environment().getBackgroundExecutor()),
          context.loop(),
          callback,
          context.environment()::halt);
    }
  }

  private boolean canFetch() {
    return failureDelay.hasElapsed() && workAccount.getDelayNanos() == 0;
  }
}

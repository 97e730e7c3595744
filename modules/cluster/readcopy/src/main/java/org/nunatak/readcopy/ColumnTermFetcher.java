package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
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
import org.nunatak.storage.segment.SegmentFormat;
import org.nunatak.term.TermIds;

/**
 * Fetches the terms of the planned columns. Each pass scans the copied statements of one column
 * that are newer than its previous pass, and makes a generation of files with the terms that no
 * file has. A pass that starts earlier replaces generations, which keeps their number logarithmic
 * and drops the terms of retracted statements. Confined to the copy loop.
 */
final class ColumnTermFetcher {
  /** A pass makes a call and a file for each range of the lexicon, however few terms are new. */
  private static final Duration PASS_INTERVAL = Duration.ofMinutes(1);

  private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(1);
  private static final int SCAN_BYTES = 1 << 20;

  /** A term is fetched again only into a generation that is this many times as large. */
  private static final int MERGE_FACTOR = 3;

  /**
   * Files that, with the column's earlier generations, have its terms through {@code timestamp}.
   */
  private record Generation(long timestamp, List<ColumnTerms.SubsetFile> files) {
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
  private final Map<Column, List<Generation>> generationsByColumn = new TreeMap<>();
  private final Set<Column> dueColumns = new LinkedHashSet<>();

  /** The columns that may have shared terms with a dropped one, and need a scan of all rows. */
  private final Set<Column> incompleteColumns = new TreeSet<>();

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
    columns.stream().filter(column -> !hasFetched(column)).forEach(dueColumns::add);
  }

  /** Returns whether a pass has fetched all terms of {@code column} that fit the budget. */
  boolean hasFetched(Column column) {
    return generationsByColumn.containsKey(column);
  }

  /**
   * Deletes files of at least {@code byteCount} bytes as far as there are any, and returns whether
   * there was one. Their terms are then read from the replicas.
   */
  boolean releaseBytes(long byteCount) {
    long releasedBytes = 0;
    for (Generation generation : Iterables.concat(generationsByColumn.values())) {
      while (releasedBytes < byteCount && !generation.files().isEmpty()) {
        ColumnTerms.SubsetFile file = generation.files().removeLast();
        releasedBytes += file.byteCount();
        terms.deleteFile(file, context.environment().getBackgroundExecutor());
      }
    }
    return releasedBytes > 0;
  }

  /** Returns the timestamp after which the next passes look for new statements. */
  long getScannedTimestamp() {
    return generationsByColumn.values().stream()
        .mapToLong(generations -> generations.getLast().timestamp())
        .reduce(pass == null ? Long.MAX_VALUE : pass.generation.timestamp(), Math::min);
  }

  void requestPass() {
    nextPassNanos = context.loop().getNanoTime();
  }

  void startFetches() {
    if (pass != null) {
      pass.startFetches();
      return;
    }
    for (Column column : List.copyOf(generationsByColumn.keySet())) {
      if (!columns.contains(column)) {
        deleteGenerations(requireNonNull(generationsByColumn.remove(column)));
        incompleteColumns.addAll(columns);
        requestPass();
      }
    }
    long nowNanos = context.loop().getNanoTime();
    if (nowNanos - nextPassNanos >= 0) {
      nextPassNanos = nowNanos + PASS_INTERVAL.toNanos();
      dueColumns.addAll(columns);
    }
    dueColumns.retainAll(columns);
    dueColumns.stream()
        .filter(column ->
            servesStatements(column, Column.Kind.BY_OBJECT)
                || servesStatements(column, Column.Kind.BY_SUBJECT))
        .findFirst()
        .ifPresent(this::startPass);
  }

  private boolean servesStatements(Column column, Column.Kind kind) {
    return statements.servesColumn(new Column(column.predicate(), kind));
  }

  private void startPass(Column column) {
    dueColumns.remove(column);
    List<Generation> generations = generationsByColumn.getOrDefault(column, new ArrayList<>());
    int keptCount = countKeptGenerations(generations);
    boolean isByObject = servesStatements(column, Column.Kind.BY_OBJECT);
    boolean scansAllRows = incompleteColumns.remove(column) || keptCount == 0;
    Scan scan =
        new Scan(
            Column.createSpan(
                isByObject ? Keyspace.POS : Keyspace.of(ColumnRead.PSO_ORDER), column.predicate()),
            isByObject == (column.kind() == Column.Kind.OBJECT_TERMS) ? 1 : 2,
            scansAllRows ? 0 : generations.get(keptCount - 1).timestamp());
    pass = new Pass(column, scan, generations, keptCount);
    pass.startScan(0);
  }

  /** Replaces the newest generations if they are of similar size, and fit the budget twice. */
  private int countKeptGenerations(List<Generation> generations) {
    int keptCount = generations.size();
    long totalBytes = 0;
    long maxBytes = 0;
    for (int index = generations.size() - 1; index >= 0; index--) {
      long byteCount = generations.get(index).getByteCount();
      totalBytes += byteCount;
      maxBytes = Math.max(maxBytes, byteCount);
      if (totalBytes > MERGE_FACTOR * maxBytes && budget.hasRoom(totalBytes)) {
        keptCount = index;
      }
    }
    return keptCount;
  }

  private static List<ColumnTerms.SubsetFile> listFiles(List<Generation> generations) {
    return generations.stream().flatMap(generation -> generation.files().stream()).toList();
  }

  private void deleteGenerations(List<Generation> generations) {
    listFiles(generations)
        .forEach(file -> terms.deleteFile(file, context.environment().getBackgroundExecutor()));
    generations.clear();
  }

  private final class Pass {
    private final Column column;
    private final Scan scan;
    private final List<Generation> generations;
    private final List<Generation> replacedGenerations;
    private final Generation generation =
        new Generation(statements.getPosition(), new ArrayList<>());

    /** Requests that have failed or were answered in part. */
    private final Deque<long[]> retries = new ArrayDeque<>();

    /** Null during a scan. */
    private @Nullable TermIdSet missingIds;

    private int fetchCount;
    private boolean isOverBudget;

    /**
     * Starts at random and moves on after each request, so that all replicas of the lexicon work.
     */
    private int nextShard = context.environment().getRandom().nextInt(TermIds.SHARD_COUNT);

    Pass(Column column, Scan scan, List<Generation> generations, int keptCount) {
      this.column = column;
      this.scan = scan;
      this.generations = generations;
      replacedGenerations = generations.subList(keptCount, generations.size());
    }

    void startScan(int firstShard) {
      missingIds = null;
      Set<ColumnTerms.SubsetFile> replacedFiles = Set.copyOf(listFiles(replacedGenerations));
      runInBackground(
          () -> {
            TermIdSet ids = new TermIdSet(firstShard, memory.getLimitBytes());
            visitIds(ids::addId);
            terms.removeStoredIds(ids, replacedFiles);
            return ids;
          },
          ids -> {
            memory.forceSetBytes(ids.getByteCount());
            missingIds = ids;
            startFetches();
          });
    }

    private void visitIds(LongConsumer consumer) {
      Span span = scan.span();
      Block block = new Block();
      long[] ids = new long[SegmentFormat.BLOCK_ROW_COUNT];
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
          for (int row = part.firstRow(); row < part.rowLimit(); ) {
            int firstRow = block.loadRow(segment, row);
            int rowCount = Math.min(ids.length - firstRow, part.rowLimit() - row);
            block.decodeColumn(scan.keyColumn(), firstRow, rowCount, ids, 0);
            for (int index = 0; index < rowCount; index++) {
              consumer.accept(ids[index]);
            }
            row += rowCount;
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
      while (!isOverBudget && (!retries.isEmpty() || ids.findNextShard(nextShard) >= 0)) {
        if (fetchCount >= context.getFetchLimit() || !canFetch()) {
          return;
        }
        startFetch(retries.isEmpty() ? removeNextIds(ids) : retries.removeFirst());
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

    private long[] removeNextIds(TermIdSet ids) {
      int shard = ids.findNextShard(nextShard);
      nextShard =
          context
              .getState()
              .getRangeMap()
              .findRange(Keyspace.LEXICON, Span.getShardKey(shard))
              .span()
              .getEndShard();
      return ids.removeIds(shard, nextShard, TermSubset.MAX_TERM_COUNT);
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
              spans -> CopySources.encodeIds(CopySources.selectIds(ids, spans)),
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
      if (!budget.tryReserveForTerms(byteCount)) {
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
      deleteGenerations(replacedGenerations);
      if (generation.files().isEmpty() && !generations.isEmpty()) {
        generation.files().addAll(generations.removeLast().files());
      }
      generations.add(generation);
      generationsByColumn.put(column, generations);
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

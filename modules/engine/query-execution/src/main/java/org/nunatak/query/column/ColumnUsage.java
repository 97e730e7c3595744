package org.nunatak.query.column;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.replica.LocalRead;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** The columns that the runs of one prepared query read. Thread-safe. */
public final class ColumnUsage {
  /** The key of a query that is never forwarded. */
  public static final long NO_SHAPE_KEY = 0;

  /** Bounds the analysis, which takes time in proportion to the patterns times the variables. */
  private static final int MAX_SLOT_COUNT = 256;

  private static final int MAX_QUAD_COUNT = 64;
  private static final int MAX_COLUMN_COUNT = 64;

  /** A column counts if at least one of this many runs reads it. */
  private static final int MAX_RUNS_PER_LOOKUP = 32;

  private final long shapeKey;
  private final List<TermColumnFinder.TermColumn> termColumns;
  private final LongAdder runCount = new LongAdder();
  private final Map<Column, LongAdder> runCountsByColumn = new ConcurrentHashMap<>();
  private final LogicalQuery query;
  private final TermBatch fixedTerms;
  private volatile long[] constants = {};
  private volatile @Nullable List<Column> predictedColumns;

  /** {@code fixedTerms} are the constants of {@code query} other than its parameters. */
  public ColumnUsage(LogicalQuery query, TermBatch fixedTerms) {
    this.query = query;
    this.fixedTerms = fixedTerms;
    List<Pattern.Quad> quads = new ArrayList<>();
    if (query.symbols().getSlotCount() <= MAX_SLOT_COUNT && !query.symbols().hasService()) {
      Patterns.visitQuads(query.pattern(), quads::add);
    }
    boolean isRoutable = !quads.isEmpty() && quads.size() <= MAX_QUAD_COUNT;
    termColumns = isRoutable ? TermColumnFinder.findColumns(query) : List.of();
    shapeKey = isRoutable ? computeKey(quads, query.resultSlots(), fixedTerms) : NO_SHAPE_KEY;
  }

  /** Returns a hash that is the same on every node. A collision only misroutes queries. */
  public long getShapeKey() {
    return shapeKey;
  }

  /**
   * Returns a source for one run with {@code runConstants}, which reads copied columns and is
   * counted here.
   */
  public StatementSource openSource(
      StatementSource base, @Nullable LocalRead copyRead, long[] runConstants) {
    if (base.isLocal()) {
      return base;
    }
    constants = runConstants;
    runCount.increment();
    // The value of a variable predicate is no column of the shape.
    return new ColumnSource(
        base,
        copyRead,
        id -> Longs.lastIndexOf(runConstants, id) >= query.symbols().getParameterCount(),
        column -> {
          if (Longs.contains(runConstants, column.predicate())
              && (runCountsByColumn.containsKey(column)
                  || runCountsByColumn.size() < MAX_COLUMN_COUNT)) {
            runCountsByColumn.computeIfAbsent(column, _ -> new LongAdder()).increment();
          }
        });
  }

  /** Returns the columns of statements that runs usually read, and those of their terms. */
  public List<Column> listColumns() {
    Set<Column> columns =
        new TreeSet<>(
            Maps.filterValues(
                    runCountsByColumn, count -> count.sum() * MAX_RUNS_PER_LOOKUP >= runCount.sum())
                .keySet());
    return addTermColumns(columns, constants);
  }

  /**
   * Returns the columns that a run is likely to read, without one.
   *
   * @param findIds returns the ID of each term, or 0
   */
  public List<Column> predictColumns(Function<TermBatch, long[]> findIds) {
    List<Column> predicted = predictedColumns;
    if (predicted == null) {
      List<LookupPredictor.Lookup> lookups =
          shapeKey == NO_SHAPE_KEY ? List.of() : LookupPredictor.predictLookups(query);
      long[] ids =
          lookups.isEmpty()
              ? constants
              : Longs.concat(
                  new long[query.symbols().getParameterCount()], findIds.apply(fixedTerms));
      Set<Column> columns = new TreeSet<>();
      lookups.forEach(lookup -> columns.add(lookup.resolveColumn(ids)));
      columns.removeIf(column -> column.predicate() == TermIds.UNBOUND);
      predicted = addTermColumns(columns, ids);
      predictedColumns = predicted;
    }
    return predicted;
  }

  private List<Column> addTermColumns(Set<Column> columns, long[] constantIds) {
    for (TermColumnFinder.TermColumn termColumn :
        columns.isEmpty() ? List.<TermColumnFinder.TermColumn>of() : termColumns) {
      long predicate = Operands.getValue(termColumn.predicateOperand(), constantIds);
      if (columns.stream()
          .anyMatch(column ->
              column.predicate() == predicate && column.kind() != Column.Kind.ONE_OBJECT)) {
        columns.add(new Column(predicate, termColumn.kind()));
      }
    }
    return List.copyOf(columns);
  }

  private static long computeKey(
      List<Pattern.Quad> quads, int[] resultSlots, TermBatch fixedTerms) {
    long hash =
        TermBytes.computeHash(fixedTerms.data(), 0, fixedTerms.getByteCount())
            + Arrays.hashCode(resultSlots);
    for (Pattern.Quad quad : quads) {
      hash = HashCommon.murmurHash3(hash) + Arrays.hashCode(quad.operands());
    }
    return hash;
  }
}

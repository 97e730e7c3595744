package org.nunatak.query;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.QueryAlgebra;
import org.nunatak.query.column.ColumnUsage;
import org.nunatak.query.planner.PlanCache;
import org.nunatak.query.planner.Statistics;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * A translated query with its cached plans. Thread-safe, and without inference valid at every
 * snapshot.
 */
public final class PreparedQuery {
  /** A triple pattern with its share of the enclosing patterns, apart from their sets of slots. */
  private static final long PATTERN_BYTES = 1024;

  /** A term of the schema is held in encoded and in decoded form. */
  private static final long BYTES_PER_SCHEMA_BYTE = 4;

  private final QueryAlgebra algebra;
  private final LogicalQuery query;
  private final PlanCache plans;
  private final TermBatch fixedTerms;
  private final ColumnUsage columnUsage;

  /** The IDs of the constants, once all are in the store. An ID never changes; absence can. */
  private volatile long @Nullable [] fixedIds;

  private volatile long @Nullable [] predicates;
  private volatile boolean hasLookedUpFixedTerms;

  PreparedQuery(
      QueryAlgebra algebra,
      Statistics statistics,
      LongUnaryOperator rowCountAdjuster,
      long heapByteLimit) {
    this.algebra = algebra;
    this.query = algebra.translateQuery();
    this.plans = new PlanCache(query, statistics, rowCountAdjuster, heapByteLimit);
    this.fixedTerms = TermBatch.fromNodes(query.symbols().getFixedConstants());
    this.columnUsage = new ColumnUsage(query, fixedTerms);
  }

  public boolean hasService() {
    return query.symbols().hasService();
  }

  /** Estimates the heap of the translated patterns. Plans have their own account. */
  public long estimateSizeBytes() {
    return (1 + query.symbols().getTriplePatternCount())
            * (PATTERN_BYTES + query.symbols().getSlotCount())
        + fixedTerms.getByteCount()
        + (algebra.schema() == null
            ? 0
            : BYTES_PER_SCHEMA_BYTE * algebra.schema().countTermBytes());
  }

  public ColumnUsage getColumnUsage() {
    return columnUsage;
  }

  QueryAlgebra getAlgebra() {
    return algebra;
  }

  LogicalQuery getQuery() {
    return query;
  }

  /** Returns false if a parameter may have an ID from {@link QueryTerms#registerTerms}. */
  public boolean needsStoreId(int parameterIndex) {
    return query.symbols().isComparedConstant(parameterIndex);
  }

  PlanCache getPlans() {
    return plans;
  }

  /** Returns the IDs of the parameters and then of the other constants. */
  long[] resolveConstants(long[] parameterIds, QueryTerms terms) {
    long[] ids = fixedIds;
    if (ids == null) {
      ids = terms.resolveTerms(fixedTerms);
      hasLookedUpFixedTerms = true;
      if (predicates == null) {
        predicates = findPredicates(Longs.concat(parameterIds, ids));
      }
      if (Arrays.stream(ids).noneMatch(TermIds::isLocal)) {
        fixedIds = ids;
      }
    }
    return Longs.concat(parameterIds, ids);
  }

  /**
   * Returns the predicates of all statements on which a result can depend. Returns null if any
   * statement can matter, or until a run has found those predicates in the store.
   */
  public long @Nullable [] getPredicates() {
    return predicates;
  }

  private long @Nullable [] findPredicates(long[] constants) {
    LongSet ids = new LongOpenHashSet();
    for (int[] operands : ReadRecorder.listReadOperands(query)) {
      int operand = operands[Pattern.Quad.PREDICATE];
      if (!Operands.isConstant(operand)
          || query.symbols().isParameter(operand)
          || TermIds.isLocal(Operands.getValue(operand, constants))) {
        return null;
      }
      ids.add(Operands.getValue(operand, constants));
    }
    return ids.toLongArray();
  }

  /** Returns the constants that are no parameters, until a run has looked them up. */
  public TermBatch getUnresolvedTerms() {
    return hasLookedUpFixedTerms ? TermBatch.EMPTY : fixedTerms;
  }
}

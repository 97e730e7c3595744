package org.nunatak.query;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.QueryAlgebra;
import org.nunatak.query.fetch.QueryTrees;
import org.nunatak.query.planner.PlanCache;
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

  /** It has the same constants, and keeps what the runs of all its variants have learned. */
  private final @Nullable PreparedQuery original;

  private final Function<LogicalQuery, PlanCache> planCacheFactory;
  private final Map<Determinism, PreparedQuery> variants = new ConcurrentHashMap<>();

  /** The IDs of the constants, once all are in the store. An ID never changes; absence can. */
  private volatile long @Nullable [] fixedIds;

  private volatile boolean hasLookedUpFixedTerms;
  private volatile @Nullable QueryTrees trees;

  /** {@code original} is the query of which this is a variant, if any. */
  PreparedQuery(
      QueryAlgebra algebra,
      Function<LogicalQuery, PlanCache> planCacheFactory,
      @Nullable PreparedQuery original) {
    this.original = original;
    this.planCacheFactory = planCacheFactory;
    this.algebra = algebra;
    this.query = algebra.translateQuery();
    this.plans = planCacheFactory.apply(query);
    this.fixedTerms = TermBatch.fromNodes(query.symbols().getFixedConstants());
  }

  /** Returns the variant of this query that has {@code determinism}. */
  public PreparedQuery getVariant(Determinism determinism) {
    return variants.computeIfAbsent(
        determinism,
        _ -> new PreparedQuery(algebra.withDeterminism(determinism), planCacheFactory, this));
  }

  /** Returns the endpoint, an IRI or a variable, of each SERVICE without SILENT. */
  public List<Node> listRequiredEndpoints() {
    return query.symbols().listRequiredEndpoints();
  }

  public boolean hasService() {
    return query.symbols().hasService();
  }

  /** Estimates the heap of the patterns, with one variant. Plans have their own account. */
  public long estimateSizeBytes() {
    return 2 * estimateVariantBytes();
  }

  private long estimateVariantBytes() {
    return (1 + query.symbols().getTriplePatternCount())
            * (PATTERN_BYTES + query.symbols().getSlotCount())
        + fixedTerms.getByteCount()
        + (algebra.schema() == null
            ? 0
            : BYTES_PER_SCHEMA_BYTE * algebra.schema().countTermBytes());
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

  TermBatch getFixedTerms() {
    return fixedTerms;
  }

  /** Returns the IDs of {@link #getFixedTerms}, once a run has found all of them in the store. */
  long @Nullable [] getFixedIds() {
    return original != null ? original.fixedIds : fixedIds;
  }

  /** Returns the fetch trees. {@code isLiteral} tests the constant operands of one execution. */
  QueryTrees getTrees(IntPredicate isLiteral) {
    QueryTrees current = trees;
    if (current == null) {
      current = new QueryTrees(query, isLiteral);
      trees = current;
    }
    return current;
  }

  /** Returns the IDs of the parameters and then of the other constants. */
  long[] resolveConstants(long[] parameterIds, QueryTerms terms) {
    if (original != null) {
      return original.resolveConstants(parameterIds, terms);
    }
    long[] ids = fixedIds;
    if (ids == null) {
      ids = terms.resolveTerms(fixedTerms);
      hasLookedUpFixedTerms = true;
      if (Arrays.stream(ids).noneMatch(TermIds::isLocal)) {
        fixedIds = ids;
      }
    }
    return Longs.concat(parameterIds, ids);
  }

  /** Returns the constants that are no parameters, until a run has looked them up. */
  public TermBatch getUnresolvedTerms() {
    return hasLookedUpFixedTerms ? TermBatch.EMPTY : fixedTerms;
  }
}

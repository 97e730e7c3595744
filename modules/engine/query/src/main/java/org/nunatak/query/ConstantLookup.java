package org.nunatak.query;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.query.access.ClusterSource;
import org.nunatak.query.access.FetchTree;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.fetch.QueryTrees;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Resolves the constants of one execution in one round, which also starts its fetch trees if only
 * parameters are unknown.
 */
final class ConstantLookup {
  private static final int MAX_TERM_COUNT = 64;
  private static final int MAX_TERM_BYTES = 16 << 10;

  private final PreparedQuery query;
  private final TermBatch parameters;
  private final TermResolver resolver;

  /** The ID of each constant operand, or 0 if this node does not know it. */
  private final long[] constants;

  /** The distinct terms to look up. */
  private final TermBatchBuilder unknownTerms = new TermBatchBuilder(0, 0);

  /**
   * For each constant operand, its index in {@link #unknownTerms} or {@link QueryTrees#NO_NODE}.
   */
  private final long[] termIndexes;

  private final Map<ByteBuffer, Integer> indexesByTerm = new HashMap<>();
  private boolean canStartTrees = true;

  ConstantLookup(PreparedQuery query, TermBatch parameters, TermResolver resolver) {
    this.query = query;
    this.parameters = parameters;
    this.resolver = resolver;
    long[] fixedIds = query.getFixedIds();
    constants =
        Longs.concat(
            resolver.findKnownIds(parameters),
            fixedIds != null ? fixedIds : resolver.findKnownIds(query.getFixedTerms()));
    termIndexes = new long[constants.length];
    Arrays.fill(termIndexes, QueryTrees.NO_NODE);
    for (int index = 0; index < constants.length; index++) {
      if (constants[index] != TermIds.UNBOUND) {
        continue;
      }
      if (index >= parameters.getCount()) {
        // A tree without one of its predicates would leave the query a round for each level.
        canStartTrees = false;
        termIndexes[index] = addTerm(query.getFixedTerms(), index - parameters.getCount());
      } else if (query.needsStoreId(index)) {
        termIndexes[index] = addTerm(parameters, index);
      }
    }
  }

  /** Returns whether {@code query} has few enough constants for a lookup by this class. */
  static boolean isApplicable(PreparedQuery query, TermBatch parameters) {
    return parameters.getCount() <= MAX_TERM_COUNT
        && query.getFixedTerms().getCount() <= MAX_TERM_COUNT
        && parameters.getByteCount() + query.getFixedTerms().getByteCount() <= MAX_TERM_BYTES;
  }

  private int addTerm(TermBatch terms, int index) {
    canStartTrees &= !resolver.mayBeTemplated(terms, index);
    return indexesByTerm.computeIfAbsent(
        ByteBuffer.wrap(terms.copyTerm(index)), _ -> unknownTerms.addTerm(terms, index));
  }

  boolean needsRound() {
    return unknownTerms.getCount() > 0;
  }

  /** Gives {@code terms} the IDs of the unknown constants, and {@code recorder} the absent ones. */
  void resolveConstants(StatementSource source, QueryTerms terms, @Nullable ReadRecorder recorder) {
    TermBatch batch = unknownTerms.build();
    if (!(canStartTrees
        && source instanceof ClusterSource cluster
        && cluster.canFetchFromTerms())) {
      var _ = terms.resolveTerms(batch);
      return;
    }
    QueryTrees trees = query.getTrees(this::isLiteral);
    cluster.startFetch(trees.createTasks(constants));
    List<FetchTree.Task> tasks =
        trees.createTasks(constants, operand -> termIndexes[Operands.getConstantIndex(operand)]);
    long[] ids = cluster.findIds(batch, tasks);
    if (recorder != null) {
      recorder.recordAbsentTerms(batch, ids);
    }
    terms.recordStoreIds(batch, ids);
  }

  private boolean isLiteral(int operand) {
    int index = Operands.getConstantIndex(operand);
    if (constants[index] != TermIds.UNBOUND) {
      return TermIds.isLiteral(constants[index]);
    }
    TermKind kind = TermBytes.getKind(parameters.data()[parameters.getStart(index)]);
    return kind != TermKind.IRI && kind != TermKind.BLANK;
  }
}

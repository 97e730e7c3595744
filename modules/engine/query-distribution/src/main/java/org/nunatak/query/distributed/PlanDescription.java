package org.nunatak.query.distributed;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.QueryAlgebra;
import org.nunatak.query.algebra.SchemaExtract;
import org.nunatak.query.planner.Plan;
import org.nunatak.query.planner.PlanCache;
import org.nunatak.query.planner.PlanInputs;
import org.nunatak.query.planner.Statistics;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.SlotStatistics;
import org.nunatak.query.stage.StagePlanner;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermNodes;

/**
 * The inputs from which every node derives the same stages.
 *
 * @param planner the program of the coordinator
 * @param algebra the query in Jena's SSE syntax
 * @param schema present if the query uses inference
 * @param fingerprint a hash of the constants of the query
 */
record PlanDescription(
    ProgramVersion planner,
    String algebra,
    List<String> resultVariables,
    List<String> parameters,
    @Nullable SchemaExtract schema,
    Determinism determinism,
    PlanInputs inputs,
    ClusterShape shape,
    long fingerprint) {
  static final Codec<PlanDescription> CODEC = Codecs.of(PlanDescription.class);

  private static final int MAX_ALGEBRA_LENGTH = 1 << 20;

  /** Describes {@code plan}, or returns null if the query does not survive being written. */
  static @Nullable PlanDescription describePlan(
      QueryAlgebra source, LogicalQuery query, Plan plan, ClusterShape shape) {
    if (query.symbols().getFixedConstants().stream().anyMatch(TermNodes::isLongTypedLiteral)) {
      return null;
    }
    try {

      PlanDescription description =
          new PlanDescription(
              ProgramVersion.CURRENT,
              AlgebraText.formatAlgebra(source.op()),
              Var.varNames(source.resultVariables()),
              Var.varNames(source.parameters()),
              source.schema(),
              source.determinism(),
              plan.inputs(),
              shape,
              computeFingerprint(query));

      long schemaBytes = source.schema() == null ? 0 : source.schema().countTermBytes();
      return description.algebra.length() + schemaBytes <= MAX_ALGEBRA_LENGTH
              && description.parseAlgebra().equals(source)
          ? description
          : null;
    } catch (RuntimeException | StackOverflowError _) {
      return null;
    }
  }

  StagedPlan derivePlan(Statistics statistics, Deadline deadline) {
    // The coordinator's metadata may not show yet that this node has restarted with another
    // release.
    if (!planner.equals(ProgramVersion.CURRENT)) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "the coordinator runs %s, and this node %s".formatted(planner, ProgramVersion.CURRENT));
    }
    LogicalQuery query = parseAlgebra().translateQuery();
    Plan plan =
        new PlanCache(query, statistics, LongUnaryOperator.identity(), inputs.heapByteLimit())
            .replayPlan(inputs, deadline);
    checkEqualPlans(computeFingerprint(query) == fingerprint);
    return new StagedPlan(
        new StagePlanner(query, plan, shape, SlotStatistics.NONE),
        List.of(),
        query.symbols().getSlotCount(),
        plan.batchRowLimit(),
        shape,
        CODEC.encode(this),
        plan.size().planBytes());
  }

  static void checkEqualPlans(boolean areEqual) {
    if (!areEqual) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, "the node derives another plan than the coordinator");
    }
  }

  private QueryAlgebra parseAlgebra() {
    Op op = AlgebraText.parseAlgebra(algebra);
    return new QueryAlgebra(
        op,
        Lists.transform(resultVariables, Var::alloc),
        Lists.transform(parameters, Var::alloc),
        schema,
        determinism);
  }

  private static long computeFingerprint(LogicalQuery query) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    query
        .symbols()
        .getFixedConstants()
        .forEach(constant -> hasher.putUnencodedChars(constant.toString()));
    return hasher.hash().asLong();
  }
}

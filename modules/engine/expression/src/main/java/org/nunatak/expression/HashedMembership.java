package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** Evaluates an IN of many members, in a time per row that is independent of the constant ones. */
final class HashedMembership implements Evaluator {
  /** Fewer members are compared one by one, and as columns if they are numbers. */
  static final int MIN_MEMBER_COUNT = 12;

  private final EvaluationFrame frame;
  private final Evaluator operand;
  private final Value result;
  private final TermBatch constantTerms;
  private final MemberSet constants;
  private final List<Evaluator> otherMembers;

  private WeakReference<@Nullable QueryTerms> preparedQuery = new WeakReference<>(null);
  private boolean isBatchPrepared;
  private boolean areConstantsResolved;

  /** Of the other members, the variables that are constant in the batch, and the rest. */
  private LongArrayList parameterIds = new LongArrayList();

  private @Nullable MemberSet parameters;
  private final List<Evaluator> varyingMembers = new ArrayList<>();

  HashedMembership(
      EvaluationFrame frame,
      Evaluator operand,
      List<Node> constantMembers,
      List<Evaluator> otherMembers) {
    this.frame = frame;
    this.operand = operand;
    this.otherMembers = otherMembers;
    result = frame.createRegister();
    TermBatch terms = TermBatch.fromNodes(constantMembers);
    boolean hasOnlyIdentities = true;
    for (int index = 0; index < terms.getCount(); index++) {
      hasOnlyIdentities &=
          MemberSet.isIdentity(TermBytes.getKind(terms.data()[terms.getStart(index)]));
    }
    constantTerms = terms;
    constants = new MemberSet(() -> terms, hasOnlyIdentities);
    frame.addSizeEstimate(() -> parameters == null ? 0 : parameters.getIndexedTermBytes());
    frame.addResetAction(() -> isBatchPrepared = false);
  }

  @Override
  public @Nullable Value evaluate() {
    Value value = operand.evaluate();
    if (value == null) {
      return null;
    }
    if (!isBatchPrepared) {
      prepareBatch();
    }
    long outcome = constantTerms.getCount() == 0 ? InlineLiterals.FALSE : testConstants(value);
    if (outcome != InlineLiterals.TRUE && parameters != null) {
      outcome = combineOutcomes(outcome, parameters.testValue(value));
    }
    for (int index = 0; outcome != InlineLiterals.TRUE && index < varyingMembers.size(); index++) {
      Value member = varyingMembers.get(index).evaluate();
      outcome =
          combineOutcomes(
              outcome,
              member == null ? TermIds.UNBOUND : Comparison.EQUAL.compareValues(value, member));
      frame.recordWork(member == null ? 0 : member.getLoadedSize());
    }
    frame.recordWork(value.getLoadedSize());
    return outcome == TermIds.UNBOUND ? null : result.setId(outcome);
  }

  private long testConstants(Value value) {
    if (!areConstantsResolved
        && QueryTerms.isCanonical(value.getId())
        && MemberSet.isIdentity(value.getKind())) {
      constants.setIds(frame.getTerms().resolveTerms(constantTerms));
      areConstantsResolved = true;
    }
    return constants.testValue(value);
  }

  /** Returns the disjunction of an outcome that is not true with {@code next}. */
  private static long combineOutcomes(long outcome, long next) {
    return next == InlineLiterals.FALSE ? outcome : next;
  }

  private void prepareBatch() {
    isBatchPrepared = true;
    boolean isNewQuery = !preparedQuery.refersTo(frame.getTerms());
    if (isNewQuery) {
      preparedQuery = new WeakReference<>(frame.getTerms());
      constants.setIds(null);
      areConstantsResolved = false;
    }
    LongArrayList ids = new LongArrayList(parameterIds.size());
    varyingMembers.clear();
    for (Evaluator member : otherMembers) {
      long id = member instanceof ColumnEvaluator column ? column.findConstantId() : 0;
      if (id == TermIds.UNBOUND) {
        varyingMembers.add(member);
      } else {
        ids.add(id);
      }
    }
    if (isNewQuery || !ids.equals(parameterIds)) {
      parameterIds = ids;
      parameters = ids.isEmpty() ? null : createParameterSet(ids.toLongArray());
    }
  }

  private MemberSet createParameterSet(long[] ids) {
    boolean hasOnlyIdentities = true;
    for (long id : ids) {
      hasOnlyIdentities &= MemberSet.isIdentity(TermIds.getKind(id));
    }
    MemberSet set =
        new MemberSet(() -> frame.getTerms().getTerms(ids, ids.length), hasOnlyIdentities);
    set.setIds(ids);
    return set;
  }
}

package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern.Quad;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/**
 * Requests the first lookups of a union's later branches while an earlier branch runs, so that the
 * branches share their rounds. Replicas forward the lookups that follow from those.
 */
final class BranchPrefetcher {
  /** A LIMIT may end the union before it needs further branches. */
  private static final int MAX_BRANCH_COUNT = 16;

  /** A larger batch amortizes its rounds. */
  private static final int MAX_ROW_COUNT = 256;

  /** A variable by its slot, or a constant by its ID. */
  private record Subject(int slot, long constant) {}

  private final Bindings bindings;

  /** The lookup to request for each branch, or null. */
  private final @Nullable LookupStep[] lookups;

  BranchPrefetcher(Bindings bindings, List<Pipeline> branches) {
    this.bindings = bindings;
    lookups = new LookupStep[branches.size()];
    // The first star of a subject has the predicates of all later branches.
    Set<Subject> subjects = new HashSet<>();
    for (int index = 0; index < lookups.length; index++) {
      List<Step> steps = branches.get(index).steps();
      if (!steps.isEmpty()
          && steps.getFirst() instanceof LookupStep lookup
          && readsStar(lookup)
          && (lookup.getStarOrder() != IndexOrder.SPO || subjects.add(getSubject(lookup)))) {
        lookups[index] = lookup;
      }
    }
  }

  /** Must be called for each branch in turn, before it receives {@code input}. */
  void prefetchLaterBranches(int branchIndex, Batch input) {
    if (input.getRowCount() > MAX_ROW_COUNT) {
      return;
    }
    int lastIndex = branchIndex + MAX_BRANCH_COUNT;
    for (int index = branchIndex == 0 ? 1 : lastIndex;
        index <= lastIndex && index < lookups.length;
        index++) {
      LookupStep lookup = lookups[index];
      if (lookup != null) {
        prefetchLookup(lookup, input);
      }
    }
  }

  private void prefetchLookup(LookupStep lookup, Batch input) {
    IndexOrder order = lookup.getStarOrder();
    int[] operands = lookup.getQuad().operands();
    if (TermIds.isLocal(bindings.getConstant(operands[Quad.PREDICATE]))) {
      return;
    }
    int operand = operands[order == IndexOrder.SPO ? Quad.SUBJECT : Quad.OBJECT];
    LongStream nodes =
        Operands.isVariable(operand)
            ? Arrays.stream(input.getColumn(operand), 0, input.getRowCount())
            : LongStream.of(bindings.getConstant(operand));
    bindings
        .source()
        .prefetchStars(
            order,
            requireNonNull(lookup.getStar()).resolveOperands(bindings::getConstant),
            nodes
                .filter(node -> node != TermIds.UNBOUND && !TermIds.isLocal(node))
                .sorted()
                .distinct()
                .toArray());
  }

  private static boolean readsStar(LookupStep lookup) {
    return lookup.getStar() != null
        && lookup.hasPrefix(Quad.SUBJECT) != lookup.hasPrefix(Quad.OBJECT)
        && (lookup.hasKeys() || lookup.getQuad().restrictions().isEmpty());
  }

  private Subject getSubject(LookupStep lookup) {
    int operand = lookup.getQuad().operands()[Quad.SUBJECT];
    return Operands.isVariable(operand)
        ? new Subject(operand, TermIds.UNBOUND)
        : new Subject(Operands.NONE, bindings.getConstant(operand));
  }
}

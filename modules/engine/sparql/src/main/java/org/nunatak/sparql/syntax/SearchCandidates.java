package org.nunatak.sparql.syntax;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.ExprList;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.MentionedVariables;
import org.nunatak.query.algebra.Repeatability;

/**
 * Makes free searches enumerate the strings that another pattern computes, as if they were stored.
 * That pattern is then evaluated once more for each search.
 *
 * <pre>
 * ?t bif:contains "a"  =>
 * SELECT DISTINCT ?t { { ?t bif:contains "a" } UNION { source FILTER(matches(?t, "a")) } }
 * </pre>
 */
final class SearchCandidates {
  /** Selects the branch of a searching pattern by whether a solution binds {@code variable}. */
  record BranchFlag(Var variable, boolean isBound) {}

  private final Var variable;
  private final Set<Var> outerVariables;
  private final Map<Var, BranchFlag> branchFlags;
  private final boolean prunesEarlierCopies;
  private final Op candidates;

  /**
   * Refuses a {@code source} whose values of {@code variable} no subquery can reproduce.
   *
   * @param searches the pattern for {@link #extendSearches}
   * @param outerVariables those that an enclosing EXISTS substitutes, except in subqueries
   * @param branchFlags the flags of the searches that have been extended before
   * @param prunesEarlierCopies whether the copy of an assignment omits the operands with those
   *     searches that it does not read, however selective they are
   */
  SearchCandidates(
      Op source,
      Op searches,
      Var variable,
      Set<Var> outerVariables,
      Map<Var, BranchFlag> branchFlags,
      boolean prunesEarlierCopies) {
    this.variable = variable;
    this.outerVariables = outerVariables;
    this.branchFlags = branchFlags;
    this.prunesEarlierCopies = prunesEarlierCopies;
    candidates =
        needsExactCandidates(searches)
            ? checkReproducible(source)
            : selectCandidates(removeExclusions(source))
                .reduce(OpUnion::new)
                .orElseGet(OpTable::empty);
  }

  Op extendSearches(Op pattern) {
    if (pattern instanceof OpBGP bgp) {
      return FreeSearches.replaceSearches(bgp, variable, this::extendSearch);
    }
    return isExtensible(pattern)
        ? ContainsScopes.resolveExists(Operators.mapInputs(pattern, this::extendSearches), variable)
        : pattern;
  }

  /** Returns whether the searches in the inputs of {@code pattern} receive the candidates. */
  private boolean isExtensible(Op pattern) {
    return FreeSearches.acceptsOuterValues(pattern)
        && !Operators.listSources(pattern, variable).isEmpty();
  }

  private Op extendSearch(Triple search) {
    ExprList condition = new ExprList(TextSearchRewriter.createContainsCondition(search));
    Op matches =
        new OpUnion(
            FreeSearches.createPattern(search), OpFilter.filterDirect(condition, candidates));
    return OpDistinct.create(new OpProject(matches, List.of(variable)));
  }

  /**
   * Returns patterns that together bind the variable to at least each value that {@code source}
   * computes. They omit the copies of earlier searches where possible: each would double the query.
   */
  private Stream<Op> selectCandidates(Op source) {
    if (FreeSearches.assignsVariable(source, variable)) {
      Predicate<Op> isRetained = prunesEarlierCopies ? this::canCopyWhole : this::isReproducible;
      return Stream.of(checkReproducible(PatternPruner.prunePattern(source, variable, isRetained)));
    }
    List<Op> inputs = Operators.listSources(source, variable);
    // A SERVICE may need its endpoint from the other operand.
    boolean isIndivisible = inputs.stream().anyMatch(OpService.class::isInstance);
    if (isIndivisible ? isReproducible(source) : canCopyWhole(source)) {
      return Stream.of(source);
    }
    // A branch for bound solutions has only the values of the operand that it is joined with.
    return (isBoundBranchUnion(source) ? inputs.subList(1, 2) : inputs)
        .stream()
            .filter(input -> FreeSearches.isComputed(input, variable))
            .flatMap(this::selectCandidates)
            .map(input -> source instanceof OpGraph graph ? graph.copy(input) : input);
  }

  /** Returns whether {@code source} is reproducible and has no copy for an earlier search. */
  private boolean canCopyWhole(Op source) {
    return Collections.disjoint(findOtherVariables(source), branchFlags.keySet())
        && isReproducible(source);
  }

  private boolean isReproducible(Op source) {
    return source instanceof OpTable
        || (Repeatability.isRepeatable(SortedSlices.removeSlices(source))
            && Collections.disjoint(findOtherVariables(source), outerVariables));
  }

  private Op checkReproducible(Op source) {
    if (!isReproducible(source)) {
      throw ContainsScopes.createError(
          variable,
          "its value depends on a random function, LIMIT, the order of rows or the outer solution"
              + " of an EXISTS");
    }
    return source;
  }

  private Set<Var> findOtherVariables(Op source) {
    Set<Var> variables = new HashSet<>();
    MentionedVariables.collectVariables(source, variables);
    // The subquery of the candidates projects the variable, so EXISTS does substitute it.
    variables.remove(variable);
    return variables;
  }

  /**
   * Returns whether {@code pattern} has a search in the right operand of an OPTIONAL or MINUS whose
   * left operand can leave the variable unbound. Any additional candidate can remove that solution.
   */
  private boolean needsExactCandidates(Op pattern) {
    if (!isExtensible(pattern)) {
      return false;
    }
    List<Op> inputs = Operators.listInputs(pattern);
    return ((pattern instanceof OpLeftJoin || pattern instanceof OpMinus)
            && FreeSearches.hasFreeSearch(inputs.getLast(), variable)
            && !isBoundByTriples(inputs.getFirst()))
        || inputs.stream().anyMatch(this::needsExactCandidates);
  }

  private boolean isBoundByTriples(Op pattern) {
    return switch (pattern) {
      case OpBGP bgp -> OpVars.visibleVars(bgp).contains(variable);
      case OpFilter _, OpExtend _, OpLeftJoin _, OpMinus _ ->
          isBoundByTriples(Operators.listInputs(pattern).getFirst());
      case OpJoin join -> isBoundByTriples(join.getLeft()) || isBoundByTriples(join.getRight());
      case OpUnion union -> isBoundByTriples(union.getLeft()) && isBoundByTriples(union.getRight());
      default -> false;
    };
  }

  private boolean isBoundBranchUnion(Op pattern) {
    return pattern instanceof OpUnion union
        && new BranchFlag(variable, true).equals(findBranchFlag(union.getLeft()));
  }

  /** Removes each MINUS with a copy from {@code pattern}, where that only adds solutions. */
  private Op removeExclusions(Op pattern) {
    return switch (pattern) {
      case OpMinus minus when findBranchFlag(minus.getLeft()) != null -> {
        Op input = minus.getLeft();
        while (findBranchFlag(input) != null) {
          input = ((OpExtend) input).getSubOp();
        }
        yield removeExclusions(input);
      }
      case OpExtend _, OpFilter _, OpLeftJoin _, OpMinus _ ->
          Operators.replaceFirstInput(
              pattern, removeExclusions(Operators.listInputs(pattern).getFirst()));
      case OpJoin _, OpUnion _ -> Operators.mapInputs(pattern, this::removeExclusions);
      default -> pattern;
    };
  }

  /** Returns the flag that the root of {@code pattern} assigns, if any. */
  private @Nullable BranchFlag findBranchFlag(Op pattern) {
    return pattern instanceof OpExtend extend
        ? branchFlags.get(extend.getVarExprList().getVars().getFirst())
        : null;
  }
}

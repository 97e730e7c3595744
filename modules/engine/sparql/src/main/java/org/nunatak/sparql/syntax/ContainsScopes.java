package org.nunatak.sparql.syntax;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.ARQConstants;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.OpVisitorBase;
import org.apache.jena.sparql.algebra.Transform;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpSequence;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.algebra.walker.Walker;
import org.apache.jena.sparql.core.BasicPattern;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_If;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.ExprVisitorBase;
import org.apache.jena.sparql.expr.NodeValue;
import org.nunatak.query.algebra.CompilationDeadline;

/**
 * Turns a free search into a filter if another pattern binds its variable. A free search is a
 * {@code bif:contains} whose subject is the object of no adjacent triple. It enumerates stored
 * strings, so a join with it would lose each computed string. Where no filter is equivalent, the
 * query is refused.
 *
 * <pre>
 * BIND(LCASE(?o) AS ?t) ?s :q+ ?e . ?t bif:contains "a"
 *
 * BIND(LCASE(?o) AS ?t) ?s :q+ ?e FILTER(matches(?t, "a"))
 * </pre>
 */
final class ContainsScopes extends TransformCopy {
  private final Set<Var> assignedVariables;
  private int unionCount;

  private ContainsScopes(Op pattern) {
    assignedVariables = listAssignedVariables(pattern);
  }

  static Op resolveSearches(Op pattern) {
    ContainsScopes scopes = new ContainsScopes(pattern);
    return LocalTransformer.transformPattern(
        scopes, new ExistsResolver(scopes.assignedVariables), pattern);
  }

  @Override
  public Op transform(OpJoin join, Op left, Op right) {
    return resolveJoin(left, right);
  }

  /** Jena compiles adjacent triple patterns to a sequence if one has a property path. */
  @Override
  public Op transform(OpSequence sequence, List<Op> elements) {
    return elements.stream().reduce(this::resolveJoin).orElse(sequence);
  }

  @Override
  public Op transform(OpLeftJoin join, Op left, Op right) {
    Set<Var> computedVariables = listComputedVariables(left);
    ExprList conditions = join.getExprs() == null ? new ExprList() : ExprList.copy(join.getExprs());
    Op optional = extractSearches(right, computedVariables, conditions);
    checkNoFreeSearch(optional, computedVariables);
    return OpLeftJoin.createLeftJoin(left, optional, conditions);
  }

  @Override
  public Op transform(OpMinus minus, Op left, Op right) {
    checkNoFreeSearch(right, listComputedVariables(left));
    return super.transform(minus, left, right);
  }

  private Op resolveJoin(Op left, Op right) {
    ExprList conditions = new ExprList();
    Set<Var> leftComputedVariables = listComputedVariables(left);
    Set<Var> rightComputedVariables = listComputedVariables(right);
    Op resolvedRight = extractSearches(right, OpVars.visibleVars(left), conditions);
    Op resolvedLeft = extractSearches(left, rightComputedVariables, conditions);
    checkNoFreeSearch(resolvedLeft, rightComputedVariables);
    checkNoFreeSearch(resolvedRight, leftComputedVariables);
    return OpFilter.filterBy(conditions, OpJoin.createReduce(resolvedLeft, resolvedRight));
  }

  /**
   * Returns {@code pattern} without the free searches of {@code variables} that can be tested after
   * it, and adds those to {@code conditions}.
   */
  private Op extractSearches(Op pattern, Set<Var> variables, ExprList conditions) {
    CompilationDeadline.countStep();
    return switch (pattern) {
      case OpBGP bgp -> {
        List<Triple> searches = listFreeSearches(bgp, variables);
        searches.forEach(
            search -> conditions.add(TextSearchRewriter.createContainsCondition(search)));
        yield removeTriples(bgp, searches);
      }
      case OpJoin join ->
          OpJoin.createReduce(
              extractSearches(join.getLeft(), variables, conditions),
              extractSearches(join.getRight(), variables, conditions));
      // Searches of stored strings stay in their branches, where they can use the text index.
      case OpUnion union ->
          extractBranchSearches(union, Sets.intersection(variables, assignedVariables), conditions);
      case OpFilter filter ->
          filter.copy(
              extractSearches(
                  filter.getSubOp(), omitMentioned(variables, filter.getExprs()), conditions));
      case OpExtend extend ->
          extend.copy(
              extractSearches(
                  extend.getSubOp(),
                  omitMentioned(variables, extend.getVarExprList().getExprs().values()),
                  conditions));
      default -> pattern;
    };
  }

  /** A hidden variable tells the condition from which branch a solution comes. */
  private Op extractBranchSearches(OpUnion union, Set<Var> variables, ExprList conditions) {
    ExprList leftConditions = new ExprList();
    ExprList rightConditions = new ExprList();
    Op left = extractSearches(union.getLeft(), variables, leftConditions);
    Op right = extractSearches(union.getRight(), variables, rightConditions);
    if (leftConditions.isEmpty() && rightConditions.isEmpty()) {
      return union;
    }
    Var isLeft = Var.alloc(ARQConstants.allocVarMarker + "branch" + unionCount++);
    conditions.add(
        new E_If(
            new ExprVar(isLeft),
            createConjunction(leftConditions),
            createConjunction(rightConditions)));
    return new OpUnion(
        OpExtend.create(left, isLeft, NodeValue.TRUE),
        OpExtend.create(right, isLeft, NodeValue.FALSE));
  }

  private static Expr createConjunction(ExprList conditions) {
    return conditions.getList().stream().reduce(E_LogicalAnd::new).orElse(NodeValue.TRUE);
  }

  private static Op removeTriples(OpBGP bgp, List<Triple> removedTriples) {
    List<Triple> triples = new ArrayList<>(bgp.getPattern().getList());
    triples.removeAll(removedTriples);
    return triples.isEmpty() ? OpTable.unit() : new OpBGP(BasicPattern.wrap(triples));
  }

  private static Set<Var> omitMentioned(Set<Var> variables, Iterable<Expr> expressions) {
    Set<Var> remainingVariables = new HashSet<>(variables);
    expressions.forEach(expression -> remainingVariables.removeAll(expression.getVarsMentioned()));
    return remainingVariables;
  }

  private static List<Triple> listFreeSearches(OpBGP bgp, Set<Var> variables) {
    List<Triple> triples = bgp.getPattern().getList();
    Set<Node> objects = triples.stream().map(Triple::getObject).collect(Collectors.toSet());
    return triples.stream()
        .filter(TextSearchRewriter::isContainsSearch)
        .filter(search ->
            search.getSubject() instanceof Var subject
                && variables.contains(subject)
                && !objects.contains(subject))
        .toList();
  }

  private static void checkNoFreeSearch(Op pattern, Set<Var> computedVariables) {
    Set<Var> sharedVariables = Sets.intersection(computedVariables, OpVars.visibleVars(pattern));
    Walker.walkSkipService(
        pattern,
        new OpVisitorBase() {
          @Override
          public void visit(OpBGP bgp) {
            List<Triple> searches = listFreeSearches(bgp, sharedVariables);
            if (!searches.isEmpty()) {
              throw TextQueryCall.createError(
                  ("bif:contains cannot search %s, which another group computes; write"
                          + " FILTER(bif:contains(%<s, ...)) where it is bound")
                      .formatted(searches.getFirst().getSubject()));
            }
          }
        },
        null,
        null,
        null);
  }

  /** Returns the variables that {@code pattern} can bind to a term that is not stored. */
  private static Set<Var> listComputedVariables(Op pattern) {
    CompilationDeadline.checkActive();
    return Sets.intersection(listAssignedVariables(pattern), OpVars.visibleVars(pattern));
  }

  private static Set<Var> listAssignedVariables(Op pattern) {
    Set<Var> variables = new HashSet<>();
    Walker.walk(
        pattern,
        new OpVisitorBase() {
          @Override
          public void visit(OpExtend extend) {
            variables.addAll(extend.getVarExprList().getVars());
          }

          @Override
          public void visit(OpGroup group) {
            variables.addAll(group.getGroupVars().getExprs().keySet());
          }

          @Override
          public void visit(OpTable values) {
            variables.addAll(values.getTable().getVars());
          }

          @Override
          public void visit(OpService service) {
            variables.addAll(OpVars.visibleVars(service));
          }
        },
        new ExprVisitorBase());
    return variables;
  }

  /**
   * Inside EXISTS, a free search also tests the value that the outer solution substitutes. Without
   * such a value that test has no solution, and a second solution does not change the result.
   */
  private static final class ExistsResolver extends ExprTransformCopy {
    private final Transform searchExtender;

    ExistsResolver(Set<Var> assignedVariables) {
      searchExtender =
          new TransformCopy() {
            @Override
            public Op transform(OpBGP bgp) {
              List<Triple> searches = listFreeSearches(bgp, assignedVariables);
              Op result = removeTriples(bgp, searches);
              for (Triple search : searches) {
                Op storedMatches = new OpBGP(BasicPattern.wrap(List.of(search)));
                Op substitutedMatch =
                    OpFilter.filter(
                        TextSearchRewriter.createContainsCondition(search), OpTable.unit());
                result = OpJoin.createReduce(result, new OpUnion(substitutedMatch, storedMatches));
              }
              return result;
            }
          };
    }

    @Override
    public Expr transform(ExprFunctionOp test, ExprList arguments, Op pattern) {
      return test.copy(arguments, LocalTransformer.transformPattern(searchExtender, pattern));
    }
  }
}

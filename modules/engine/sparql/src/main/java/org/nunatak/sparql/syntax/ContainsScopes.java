package org.nunatak.sparql.syntax;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.ARQConstants;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSequence;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.BasicPattern;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_If;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.nunatak.query.algebra.MentionedVariables;
import org.nunatak.runtime.StoreException;

/**
 * Makes a free search test the value that another pattern gives its variable. A free search is a
 * {@code bif:contains} whose subject is the object of no adjacent triple. It enumerates stored
 * strings, so a join with it would lose each computed string.
 *
 * <ul>
 *   <li>After a part of its own group that has the variable, the search is a filter.
 *   <li>If a join, OPTIONAL or EXISTS can give it a computed value, the search gets two branches.
 *       One tests the solutions that bind the variable, and one enumerates strings for the others.
 *   <li>If the search must be evaluated before that value is known, the query is refused.
 * </ul>
 */
final class ContainsScopes {
  /** The subjects of all free searches. No other variable needs an analysis. */
  private final Set<Var> searchedVariables;

  /** The conditions of {@link ValueTest}, which do not read the value of an enumerated string. */
  private final Set<Expr> branchConditions = Sets.newIdentityHashSet();

  private int variableCount;

  private ContainsScopes(Set<Var> searchedVariables) {
    this.searchedVariables = searchedVariables;
  }

  static Op resolveSearches(Op pattern, Set<Var> searchedVariables) {
    return new ContainsScopes(searchedVariables).resolvePattern(pattern);
  }

  /**
   * Adds {@code FILTER(true)} to a nested group that has a search. Jena would otherwise compile it
   * like triple patterns of the enclosing group.
   */
  static void preserveNestedGroup(Element element) {
    Element pattern =
        element instanceof ElementSubQuery subquery
            ? subquery.getQuery().getQueryPattern()
            : element;
    if (pattern instanceof ElementGroup group
        && group.getElements().stream().anyMatch(ContainsScopes::hasSearch)) {
      group.addElement(new ElementFilter(NodeValue.TRUE));
    }
  }

  private static boolean hasSearch(Element element) {
    return element instanceof ElementPathBlock block
        && block.getPattern().getList().stream()
            .anyMatch(
                path -> path.isTriple() && TextSearchRewriter.isContainsSearch(path.asTriple()));
  }

  private Op resolvePattern(Op pattern) {
    ExprList conditions = new ExprList();
    Op remainder =
        pattern instanceof OpJoin join
            ? join.copy(
                join.getLeft(),
                extractFilters(join.getRight(), OpVars.visibleVars(join.getLeft()), conditions))
            : extractFilters(pattern, new HashSet<>(), conditions);
    Op result =
        Operators.mapExpressions(
            Operators.mapInputs(remainder, this::resolvePattern),
            expression -> Operators.mapExistsPatterns(expression, this::resolvePattern));
    for (Var variable : searchedVariables) {
      if (isComputed(pattern, variable)
          || Operators.listInputs(pattern).stream().anyMatch(op -> isComputed(op, variable))) {
        result = resolveOperands(resolveExists(result, variable), variable, conditions);
      }
    }
    return conditions.isEmpty() ? result : OpFilter.filterDirect(conditions, result);
  }

  /**
   * If {@code pattern} has only triple patterns and paths, moves its free searches of {@code
   * earlierVariables} to {@code conditions}, and adds its variables to that set.
   */
  private static Op extractFilters(Op pattern, Set<Var> earlierVariables, ExprList conditions) {
    return switch (pattern) {
      case OpBGP bgp -> {
        List<Triple> searches =
            earlierVariables.stream()
                .flatMap(variable -> listFreeSearches(bgp, variable).stream())
                .toList();
        searches.stream().map(TextSearchRewriter::createContainsCondition).forEach(conditions::add);
        yield removeTriples(bgp, searches);
      }
      // Jena compiles adjacent triple patterns to a sequence if one has a property path.
      case OpSequence sequence ->
          Operators.mapInputs(
              sequence,
              element -> {
                Op remainder = extractFilters(element, earlierVariables, conditions);
                earlierVariables.addAll(OpVars.visibleVars(element));
                return remainder;
              });
      default -> pattern;
    };
  }

  /** Passes a computed {@code variable} from one operand of {@code pattern} to the other. */
  private Op resolveOperands(Op pattern, Var variable, ExprList conditions) {
    return switch (pattern) {
      case OpJoin join when needsValue(join.getRight(), join.getLeft(), variable) -> {
        if (needsValue(join.getLeft(), join.getRight(), variable)) {
          throw createError(variable);
        }
        ValueTest test = new ValueTest(variable, conditions);
        yield join.copy(test.markSource(join.getLeft()), test.splitSearches(join.getRight()));
      }
      case OpJoin join when needsValue(join.getLeft(), join.getRight(), variable) -> {
        ValueTest test = new ValueTest(variable, conditions);
        yield join.copy(test.splitSearches(join.getLeft()), test.markSource(join.getRight()));
      }
      case OpLeftJoin join when needsValue(join.getRight(), join.getLeft(), variable) -> {
        ExprList joinConditions = new ExprList();
        if (join.getExprs() != null) {
          joinConditions.addAll(join.getExprs());
        }
        ValueTest test = new ValueTest(variable, joinConditions);
        Op optional = test.splitSearches(join.getRight());
        yield OpLeftJoin.createLeftJoin(test.markSource(join.getLeft()), optional, joinConditions);
      }
      case OpMinus minus when needsValue(minus.getRight(), minus.getLeft(), variable) ->
          throw createError(variable);
      default -> pattern;
    };
  }

  /** Makes each EXISTS in the expressions of {@code pattern} test the substituted variable. */
  private static Op resolveExists(Op pattern, Var variable) {
    return Operators.mapExpressions(
        pattern,
        expression ->
            Operators.mapExistsPatterns(expression, test -> splitSubstituted(test, variable)));
  }

  private static Op splitSubstituted(Op pattern, Var variable) {
    return switch (pattern) {
      case OpBGP bgp ->
          replaceSearches(
              bgp,
              variable,
              search ->
                  new OpUnion(
                      createTest(TextSearchRewriter.createContainsCondition(search)),
                      OpJoin.create(
                          createTest(new E_LogicalNot(new E_Bound(new ExprVar(variable)))),
                          createPattern(search))));
      // This asks whether the graph has the string.
      case OpGraph _ -> pattern;
      case OpProject project when !project.getVars().contains(variable) -> pattern;
      default ->
          resolveExists(
              Operators.mapInputs(pattern, input -> splitSubstituted(input, variable)), variable);
    };
  }

  private static boolean needsValue(Op pattern, Op source, Var variable) {
    return hasFreeSearch(pattern, variable) && isComputed(source, variable);
  }

  private static boolean hasFreeSearch(Op pattern, Var variable) {
    return pattern instanceof OpBGP bgp
        ? !listFreeSearches(bgp, variable).isEmpty()
        : Operators.listSources(pattern, variable).stream()
                .anyMatch(source -> hasFreeSearch(source, variable))
            && !isAlwaysStored(pattern, variable);
  }

  /** Returns whether {@code pattern} can bind {@code variable} to a term that is not stored. */
  private static boolean isComputed(Op pattern, Var variable) {
    boolean isAssigned =
        switch (pattern) {
          case OpExtend extend when extend.getVarExprList().contains(variable) -> true;
          case OpGroup group when group.getGroupVars().hasExpr(variable) -> true;
          case OpTable _, OpService _ -> OpVars.visibleVars(pattern).contains(variable);
          default ->
              Operators.listSources(pattern, variable).stream()
                  .anyMatch(source -> isComputed(source, variable));
        };
    return isAssigned && !isAlwaysStored(pattern, variable);
  }

  /** Returns whether {@code variable} is the object of a statement in every solution. */
  private static boolean isAlwaysStored(Op pattern, Var variable) {
    List<Op> sources = Operators.listSources(pattern, variable);
    return switch (pattern) {
      case OpBGP bgp ->
          bgp.getPattern().getList().stream()
              .anyMatch(triple -> triple.getObject().equals(variable));
      case OpExtend extend when extend.getVarExprList().getExpr(variable) instanceof ExprVar from ->
          isAlwaysStored(extend.getSubOp(), from.asVar());
      case OpUnion _ -> sources.stream().allMatch(source -> isAlwaysStored(source, variable));
      case OpLeftJoin join -> isAlwaysStored(join.getLeft(), variable);
      default -> sources.stream().anyMatch(source -> isAlwaysStored(source, variable));
    };
  }

  private static List<Triple> listFreeSearches(OpBGP bgp, Var variable) {
    return isAlwaysStored(bgp, variable)
        ? List.of()
        : bgp.getPattern().getList().stream()
            .filter(TextSearchRewriter::isContainsSearch)
            .filter(search -> search.getSubject().equals(variable))
            .toList();
  }

  private static Op replaceSearches(OpBGP bgp, Var variable, Function<Triple, Op> replacement) {
    List<Triple> searches = listFreeSearches(bgp, variable);
    return searches.stream()
        .map(replacement)
        .reduce(removeTriples(bgp, searches), OpJoin::createReduce);
  }

  private static Op removeTriples(OpBGP bgp, List<Triple> removedTriples) {
    if (removedTriples.isEmpty()) {
      return bgp;
    }
    List<Triple> triples = new ArrayList<>(bgp.getPattern().getList());
    triples.removeAll(removedTriples);
    return triples.isEmpty() ? OpTable.unit() : new OpBGP(BasicPattern.wrap(triples));
  }

  private static Op createPattern(Triple search) {
    return new OpBGP(BasicPattern.wrap(List.of(search)));
  }

  private static Op createTest(Expr condition) {
    return OpFilter.filter(condition, OpTable.unit());
  }

  private static StoreException createError(Var variable) {
    return TextQueryCall.createError(
        ("bif:contains cannot search %s, which another group computes; write"
                + " FILTER(bif:contains(%<s, ...)) where it is bound")
            .formatted(variable));
  }

  /** The name cannot occur in a query, and {@code SELECT *} omits it. */
  private ExprVar createVariable() {
    return new ExprVar(Var.alloc(ARQConstants.allocVarMarker + "scope" + variableCount++));
  }

  /**
   * Rewrites the operands of one join, so that each solution of the source selects one branch.
   *
   * <pre>
   * { source BIND(BOUND(?t) AS ?isBound) }
   * { BIND(true AS ?isTest) } UNION { ?t bif:contains "a" BIND(false AS ?isTest) }
   * FILTER(!BOUND(?isTest) || IF(?isTest, ?isBound &amp;&amp; matches(?t, "a"), !?isBound))
   * </pre>
   *
   * <p>{@code ?isTest} is unbound in the solutions of a UNION branch that does not have the search.
   */
  private final class ValueTest {
    private final Var variable;
    private final ExprList conditions;
    private final ExprVar isBound = createVariable();

    ValueTest(Var variable, ExprList conditions) {
      this.variable = variable;
      this.conditions = conditions;
    }

    Op markSource(Op source) {
      return OpExtend.create(source, isBound.asVar(), new E_Bound(new ExprVar(variable)));
    }

    Op splitSearches(Op pattern) {
      if (!hasFreeSearch(pattern, variable)) {
        return pattern;
      }
      return switch (pattern) {
        case OpBGP bgp -> replaceSearches(bgp, variable, this::splitSearch);
        case OpJoin _, OpSequence _, OpUnion _ -> Operators.mapInputs(pattern, this::splitSearches);
        case OpFilter filter when branchConditions.containsAll(filter.getExprs().getList()) ->
            Operators.mapInputs(pattern, this::splitSearches);
        case OpFilter _, OpExtend _, OpLeftJoin _, OpMinus _ -> splitFirstInput(pattern);
        default -> throw createError(variable);
      };
    }

    /** The test branch leaves the variable unbound, so the rest of the operator must not use it. */
    private Op splitFirstInput(Op pattern) {
      Op first = Operators.listInputs(pattern).getFirst();
      Set<Var> usedVariables = new HashSet<>();
      MentionedVariables.collectVariables(
          Operators.replaceFirstInput(pattern, OpTable.unit()), usedVariables);
      if (usedVariables.contains(variable)) {
        throw createError(variable);
      }
      return Operators.replaceFirstInput(pattern, splitSearches(first));
    }

    private Op splitSearch(Triple search) {
      ExprVar isTest = createVariable();
      Expr isMatch = new E_LogicalAnd(isBound, TextSearchRewriter.createContainsCondition(search));
      Expr condition =
          new E_LogicalOr(
              new E_LogicalNot(new E_Bound(isTest)),
              new E_If(isTest, isMatch, new E_LogicalNot(isBound)));
      conditions.add(condition);
      branchConditions.add(condition);
      return new OpUnion(
          OpExtend.create(OpTable.unit(), isTest.asVar(), NodeValue.TRUE),
          OpExtend.create(createPattern(search), isTest.asVar(), NodeValue.FALSE));
    }
  }
}

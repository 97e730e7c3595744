package org.nunatak.sparql.syntax;

import static org.nunatak.sparql.syntax.FreeSearches.createPattern;
import static org.nunatak.sparql.syntax.FreeSearches.hasFreeSearch;
import static org.nunatak.sparql.syntax.FreeSearches.isComputed;
import static org.nunatak.sparql.syntax.FreeSearches.listFreeSearches;
import static org.nunatak.sparql.syntax.FreeSearches.removeTriples;
import static org.nunatak.sparql.syntax.FreeSearches.replaceSearches;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.ARQConstants;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.Op2;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLabel;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSequence;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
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
import org.nunatak.query.algebra.Repeatability;
import org.nunatak.query.algebra.Spool;
import org.nunatak.runtime.StoreException;

/**
 * Makes a {@linkplain FreeSearches free search} test the value that another pattern gives its
 * variable. It enumerates stored strings, so a join with it would lose each computed string.
 *
 * <ul>
 *   <li>After a part of its own group that has the variable, the search is a filter.
 *   <li>If a join, OPTIONAL or EXISTS can give it a computed value, the search gets two branches.
 *       One tests the solutions that bind the variable, and one enumerates strings for the others.
 *   <li>If the search must bind the variable before that value is known, it also enumerates the
 *       computed strings: see {@link SearchCandidates}.
 * </ul>
 */
final class ContainsScopes {
  /** The subjects of all free searches. No other variable needs an analysis. */
  private final Set<Var> searchedVariables;

  /** The conditions of {@link ValueTest}, which do not read the value of an enumerated string. */
  private final Set<Expr> branchConditions = Sets.newIdentityHashSet();

  private int variableCount;
  private int spoolCount;

  private ContainsScopes(Set<Var> searchedVariables) {
    this.searchedVariables = searchedVariables;
  }

  static Op resolveSearches(Op pattern, Set<Var> searchedVariables) {
    return new ContainsScopes(searchedVariables).resolvePattern(pattern, /* isInExists= */ false);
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

  private Op resolvePattern(Op pattern, boolean isInExists) {
    ExprList conditions = new ExprList();
    Op remainder =
        pattern instanceof OpJoin join
            ? join.copy(
                join.getLeft(),
                extractFilters(join.getRight(), OpVars.visibleVars(join.getLeft()), conditions))
            : extractFilters(pattern, new HashSet<>(), conditions);
    Op result =
        Operators.mapExpressions(
            Operators.mapInputs(remainder, input -> resolvePattern(input, isInExists)),
            expression ->
                Operators.mapExistsPatterns(
                    expression, test -> resolvePattern(test, /* isInExists= */ true)));
    for (Var variable : searchedVariables) {
      if (isComputed(pattern, variable)
          || Operators.listInputs(pattern).stream().anyMatch(op -> isComputed(op, variable))) {
        result = resolveOperands(resolveExists(result, variable), variable, conditions, isInExists);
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
  private Op resolveOperands(Op pattern, Var variable, ExprList conditions, boolean isInExists) {
    if (!(pattern instanceof Op2 binary) || pattern instanceof OpUnion) {
      return pattern;
    }
    Op left = binary.getLeft();
    Op right = binary.getRight();
    boolean leftNeedsValue = pattern instanceof OpJoin && needsValue(left, right, variable);
    boolean rightNeedsValue = needsValue(right, left, variable);
    if (leftNeedsValue && rightNeedsValue) {
      return splitBothOperands(left, right, variable, conditions);
    }
    if (!leftNeedsValue && !rightNeedsValue) {
      return pattern;
    }
    Op source = leftNeedsValue ? right : left;
    Op searches = leftNeedsValue ? left : right;
    if (pattern instanceof OpMinus || !canSplit(searches, variable)) {
      return extendSearches(binary, source, searches, variable, isInExists);
    }
    if (pattern instanceof OpLeftJoin join) {
      ExprList joinConditions = new ExprList();
      if (join.getExprs() != null) {
        joinConditions.addAll(join.getExprs());
      }
      ValueTest test = new ValueTest(variable, joinConditions);
      Op optional = test.splitSearches(right);
      return OpLeftJoin.createLeftJoin(test.markSource(left), optional, joinConditions);
    }
    ValueTest test = new ValueTest(variable, conditions);
    return leftNeedsValue
        ? binary.copy(test.splitSearches(left), test.markSource(right))
        : binary.copy(test.markSource(left), test.splitSearches(right));
  }

  /**
   * Applies {@code operator} to {@code source} and to {@code searches} that also enumerate its
   * strings. A copy of {@code source} can use the text index and stages, but could differ from the
   * original, would hide the outer solution, and would double earlier searches. Then a spool
   * serves.
   */
  private Op extendSearches(
      Op2 operator, Op source, Op searches, Var variable, boolean isInExists) {
    boolean isCopied =
        !isInExists
            && Repeatability.isRepeatable(source)
            && TextSearchRewriter.countSearches(source) == 0;
    int number = spoolCount++;
    Op original = isCopied ? source : Spool.createDefinition(number, source);
    Op candidates = isCopied ? source : Spool.createReference(number, variable);
    Op extended = new SearchCandidates(variable, candidates).extendSearches(searches);
    Op result = selectByBinding(operator, original, variable, extended, searches);
    // Each level of nesting doubles the searches, so their limit must apply before the next one.
    TextSearchRewriter.countSearches(result);
    return result;
  }

  /**
   * Joins two operands that both compute and search {@code variable}. A left solution that tests it
   * counts as binding it, so that only the left operand enumerates a string that both search.
   */
  private Op splitBothOperands(Op left, Op right, Var variable, ExprList conditions) {
    if (!canSplit(left, variable) || !canSplit(right, variable)) {
      throw createError(
          variable, "both sides of a join compute and search it, and one also reads its value");
    }
    ValueTest leftTest = new ValueTest(variable, conditions);
    ValueTest rightTest = new ValueTest(variable, conditions);
    Op splitLeft = leftTest.splitSearches(left);
    return OpJoin.create(
        rightTest.markSource(splitLeft, leftTest.testFlags),
        leftTest.markSource(rightTest.splitSearches(right)));
  }

  /**
   * Applies {@code operator} to {@code source}, whose solutions meet {@code ifBound} if they bind
   * {@code variable} and {@code ifUnbound} otherwise. A solution binds only the flag of the branch
   * that it must not meet, so the flags give the operands of a MINUS no common variable.
   */
  private Op selectByBinding(Op2 operator, Op source, Var variable, Op ifBound, Op ifUnbound) {
    Expr isBound = new E_Bound(new ExprVar(variable));
    Expr unbound = createVariable();
    Var boundFlag = createVariable().asVar();
    Var unboundFlag = createVariable().asVar();
    Op markedSource =
        OpExtend.create(
            OpExtend.create(source, boundFlag, new E_If(isBound, unbound, NodeValue.FALSE)),
            unboundFlag,
            new E_If(isBound, NodeValue.FALSE, unbound));
    return operator.copy(
        markedSource,
        new OpUnion(
            OpExtend.create(ifBound, boundFlag, NodeValue.TRUE),
            OpExtend.create(ifUnbound, unboundFlag, NodeValue.TRUE)));
  }

  /** Returns whether {@link ValueTest} can rewrite each free search of {@code pattern}. */
  private boolean canSplit(Op pattern, Var variable) {
    if (!hasFreeSearch(pattern, variable)) {
      return true;
    }
    boolean ignoresValue =
        switch (pattern) {
          case OpBGP _, OpJoin _, OpSequence _, OpUnion _, OpLabel _ -> true;
          case OpFilter filter when branchConditions.containsAll(filter.getExprs().getList()) ->
              true;
          // The test branch leaves the variable unbound, so the operator must not use it.
          case OpFilter _, OpExtend _, OpLeftJoin _, OpMinus _ -> {
            Set<Var> usedVariables = new HashSet<>();
            MentionedVariables.collectVariables(
                Operators.replaceFirstInput(pattern, OpTable.unit()), usedVariables);
            yield !usedVariables.contains(variable);
          }
          default -> false;
        };
    return ignoresValue
        && Operators.listInputs(pattern).stream().allMatch(input -> canSplit(input, variable));
  }

  /** Makes each EXISTS in the expressions of {@code pattern} test the substituted variable. */
  static Op resolveExists(Op pattern, Var variable) {
    return Operators.mapExpressions(
        pattern,
        expression ->
            Operators.mapExistsPatterns(expression, test -> splitSubstituted(test, variable)));
  }

  /** Both branches of a search bind {@code variable}, which MINUS and DISTINCT compare. */
  private static Op splitSubstituted(Op pattern, Var variable) {
    if (!FreeSearches.acceptsOuterValues(pattern)) {
      return pattern;
    }
    return switch (pattern) {
      case OpBGP bgp ->
          replaceSearches(
              bgp,
              variable,
              search ->
                  new OpUnion(
                      OpExtend.create(
                          createTest(TextSearchRewriter.createContainsCondition(search)),
                          variable,
                          new ExprVar(variable)),
                      OpJoin.create(
                          createTest(new E_LogicalNot(new E_Bound(new ExprVar(variable)))),
                          createPattern(search))));
      case OpProject project when !project.getVars().contains(variable) -> pattern;
      default ->
          resolveExists(
              Operators.mapInputs(pattern, input -> splitSubstituted(input, variable)), variable);
    };
  }

  private static boolean needsValue(Op pattern, Op source, Var variable) {
    return hasFreeSearch(pattern, variable) && isComputed(source, variable);
  }

  private static Op createTest(Expr condition) {
    return OpFilter.filter(condition, OpTable.unit());
  }

  private static StoreException createError(Var variable, String reason) {
    return TextQueryCall.createError(
        "bif:contains cannot search %s, because %s; write FILTER(bif:contains(%1$s, ...)) where it is bound"
            .formatted(variable, reason));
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

    /** The {@code ?isTest} of each search that has been split. */
    private final List<Expr> testFlags = new ArrayList<>();

    ValueTest(Var variable, ExprList conditions) {
      this.variable = variable;
      this.conditions = conditions;
    }

    Op markSource(Op source) {
      return markSource(source, List.of());
    }

    /** A solution in which one of {@code flags} is true also counts as binding the variable. */
    Op markSource(Op source, List<Expr> flags) {
      Expr hasValue = new E_Bound(new ExprVar(variable));
      for (Expr flag : flags) {
        hasValue = new E_LogicalOr(hasValue, new E_LogicalAnd(new E_Bound(flag), flag));
      }
      return OpExtend.create(source, isBound.asVar(), hasValue);
    }

    /** {@link #canSplit} must accept {@code pattern}. */
    Op splitSearches(Op pattern) {
      if (!hasFreeSearch(pattern, variable)) {
        return pattern;
      }
      return pattern instanceof OpBGP bgp
          ? replaceSearches(bgp, variable, this::splitSearch)
          : Operators.mapInputs(pattern, this::splitSearches);
    }

    private Op splitSearch(Triple search) {
      ExprVar isTest = createVariable();
      Expr isMatch = new E_LogicalAnd(isBound, TextSearchRewriter.createContainsCondition(search));
      Expr condition =
          new E_LogicalOr(
              new E_LogicalNot(new E_Bound(isTest)),
              new E_If(isTest, isMatch, new E_LogicalNot(isBound)));
      testFlags.add(isTest);
      conditions.add(condition);
      branchConditions.add(condition);
      return new OpUnion(
          OpExtend.create(OpTable.unit(), isTest.asVar(), NodeValue.TRUE),
          OpExtend.create(createPattern(search), isTest.asVar(), NodeValue.FALSE));
    }
  }
}

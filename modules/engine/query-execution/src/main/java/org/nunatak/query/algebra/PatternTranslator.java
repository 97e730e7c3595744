package org.nunatak.query.algebra;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.ARQConstants;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.Table;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLabel;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpModifier;
import org.apache.jena.sparql.algebra.op.OpNull;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpSequence;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprVar;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.StoreException;

/** Translates the graph patterns of Jena's algebra within one namespace. */
final class PatternTranslator {
  private final Namespace names;
  private final ExpressionTranslator expressions;
  private final SubqueryOrder subqueryOrder;

  /** The variables of the patterns that precede the one being translated, for a SERVICE in it. */
  private SlotSet precedingSlots = SlotSet.EMPTY;

  PatternTranslator(Namespace names) {
    this.names = names;
    this.expressions = new ExpressionTranslator(names, this::translateExists);
    this.subqueryOrder = names.symbols().getSubqueryOrder();
  }

  Pattern translatePattern(Op op) {
    CompilationDeadline.countStep();
    return switch (op) {
      case OpBGP bgp ->
          Patterns.createJoin(
              bgp.getPattern().getList().stream().map(this::translateTriple).toList(), List.of());
      case OpPath path -> translatePath(path.getTriplePath());
      case OpJoin join -> translateJoin(List.of(join.getLeft(), join.getRight()));
      case OpSequence sequence -> translateJoin(sequence.getElements());
      case OpLeftJoin join -> {
        Pattern left = translateInGraph(join.getLeft());
        yield FilterPushdown.createLeftJoin(
            left,
            JoinFlattening.removeNodeTests(
                translateAfter(left.scope().possible(), () -> translatePattern(join.getRight())),
                left),
            expressions.translateConditions(join.getExprs(), left));
      }
      case OpUnion union when !subqueryOrder.isRequired() ->
          Patterns.createUnion(
              List.of(translatePattern(union.getLeft()), translatePattern(union.getRight())));
      case OpUnion union ->
          subqueryOrder.translateUnion(
              List.of(
                  () -> translatePattern(union.getLeft()),
                  () -> translatePattern(union.getRight())));
      case OpFilter filter -> {
        Pattern input = translateInGraph(filter.getSubOp());
        yield FilterPushdown.filterPattern(
            input,
            translateAfter(
                input.scope().possible(),
                () -> expressions.translateConditions(filter.getExprs(), input)));
      }
      case OpMinus minus -> translateMinus(minus);
      case OpExtend extend -> translateExtend(extend);
      case OpTable table -> translateTable(table.getTable());
      case OpGraph graph -> translateGraph(graph);
      case OpService service -> translateService(service);
      case OpLabel label when label.getObject() instanceof Spool.Definition(int number) ->
          translateSpool(number, label.getSubOp());
      case OpLabel label when label.getObject() instanceof Spool.Reference(int number) ->
          Patterns.createSpoolReference(
              names.symbols().getSpool(number),
              translatePattern(label.getSubOp()).scope().possible().union(names.graphSlots()));
      case OpGroup group -> new ModifierTranslator(names).translateGroup(group);
      case OpModifier modifier -> new ModifierTranslator(names).translateSelect(modifier);
      case OpNull _ -> Patterns.createValues(new int[0], List.of());
      default ->
          throw new StoreException(
              StoreException.Code.INVALID_INPUT,
              "the operator '" + op.getName() + "' is not SPARQL 1.1");
    };
  }

  /** Translates the input of an operator whose result can depend on the active graph. */
  Pattern translateInGraph(Op op) {
    return names.bindGraph(translatePattern(op));
  }

  /** Returns {@code input} with the value of {@code expression} in {@code slot}. */
  Pattern extendPattern(Pattern input, int slot, Expr expression) {
    return Patterns.createExtend(
        input, names.symbols().recordUse(slot), expressions.translateFormula(expression));
  }

  private Pattern translateTriple(Triple triple) {
    names.symbols().recordTriplePattern();
    return EntailmentTranslator.expandQuad(
        names.symbols(),
        Patterns.createQuad(
            names.getOperand(triple.getSubject()),
            names.getOperand(triple.getPredicate()),
            names.getOperand(triple.getObject()),
            names.graph()),
        StepContext.DISTINCT);
  }

  private Pattern translatePath(TriplePath path) {
    return path.isTriple()
        ? translateTriple(path.asTriple())
        : PathTranslator.translatePath(
            names,
            names.getOperand(path.getSubject()),
            path.getPath(),
            names.getOperand(path.getObject()));
  }

  private Pattern translateJoin(List<Op> operands) {
    SlotSet tableSlots = SlotSet.EMPTY;
    for (Op operand : operands) {
      if (operand instanceof OpTable table) {
        tableSlots =
            tableSlots.add(table.getTable().getVars().stream().mapToInt(names::getSlot).toArray());
      }
    }
    Pattern result = Patterns.UNIT;
    for (Op operand : operands) {
      SlotSet slots = tableSlots.union(result.scope().possible());
      Pattern right = translateAfter(slots, () -> translatePattern(operand));
      // An operator above the join could not exclude an endpoint before it is called.
      result =
          hasVariableEndpoint(right) || hasVariableEndpoint(result)
              ? JoinFlattening.joinItems(result, right)
              : JoinFlattening.joinPatterns(result, right);
    }
    return result;
  }

  private boolean hasVariableEndpoint(Pattern pattern) {
    return names.symbols().hasService() && !Patterns.findEndpointSlots(pattern).isEmpty();
  }

  /**
   * Returns the result of {@code translation}, for a pattern that follows bindings of {@code
   * slots}.
   */
  private <T> T translateAfter(SlotSet slots, Supplier<T> translation) {
    SlotSet outerSlots = precedingSlots;
    precedingSlots = outerSlots.union(slots);
    T result = translation.get();
    precedingSlots = outerSlots;
    return result;
  }

  private Pattern translateInNamedGraph(int graph, Op op) {
    return createInnerTranslator(names.withGraph(graph, op)).translateInGraph(op);
  }

  private Pattern translateExists(Op op) {
    return subqueryOrder.ignoreKeys(
        () -> createInnerTranslator(names.enterExists()).translatePattern(op));
  }

  private PatternTranslator createInnerTranslator(Namespace innerNames) {
    PatternTranslator inner = new PatternTranslator(innerNames);
    inner.precedingSlots = precedingSlots;
    return inner;
  }

  private Pattern translateMinus(OpMinus minus) {
    Pattern left = translateInGraph(minus.getLeft());
    Pattern right =
        subqueryOrder.ignoreKeys(() ->
            translateAfter(left.scope().possible(), () -> translatePattern(minus.getRight())));
    SlotSet sharedSlots = left.scope().possible().intersect(right.scope().possible());
    SlotSet overlapSlots = sharedSlots.subtract(names.graphSlots());
    if (overlapSlots.isEmpty()) {
      return left;
    }
    if (!overlapSlots.intersect(left.scope().certain()).intersects(right.scope().certain())
        && names.outerSlots().intersects(overlapSlots.union(right.scope().sensitive()))) {
      return new CorrelatedMinus(names.symbols()).createMinus(left, right, overlapSlots);
    }
    PatternTest test = new PatternTest(right, sharedSlots, overlapSlots, Operands.NONE);
    return FilterPushdown.filterPattern(left, List.of(new Condition.Existence(test, true)));
  }

  private Pattern translateExtend(OpExtend extend) {
    Pattern result = translatePattern(extend.getSubOp());
    for (Var variable : extend.getVarExprList().getVars()) {
      Expr expression = extend.getVarExprList().getExpr(variable);
      Node constant = findConstant(expression);
      // A table does not depend on the graph, which a later triple pattern can then bind.
      result =
          constant != null && !result.scope().certain().containsAll(names.graphSlots())
              ? JoinFlattening.joinPatterns(
                  result,
                  Patterns.createValues(
                      new int[] {names.getOperand(variable)},
                      List.of(new int[] {names.getOperand(constant)})))
              : extendPattern(names.bindGraph(result), names.getSlot(variable), expression);
    }
    return result;
  }

  /** Returns the term or parameter that {@code expression} is, or null. */
  private @Nullable Node findConstant(Expr expression) {
    if (expression.isConstant()) {
      return expression.getConstant().asNode();
    }
    return expression.isVariable() && names.symbols().isConstant(expression.asVar())
        ? expression.asVar()
        : null;
  }

  private Pattern translateSpool(int number, Op op) {
    Pattern pattern = translateInGraph(op);
    // The spool has the solutions of all graphs, and each scan joins on the graph.
    SlotSet parameterSlots =
        names.outerSlots().intersect(pattern.scope().mentioned()).subtract(names.graphSlots());
    Spool spool = new Spool(pattern, parameterSlots);
    names.symbols().setSpool(number, spool);
    return Patterns.createSpoolDefinition(spool);
  }

  private Pattern translateTable(Table table) {
    List<Var> variables = List.copyOf(new LinkedHashSet<>(table.getVars()));
    List<int[]> rows = new ArrayList<>();
    table
        .rows()
        .forEachRemaining(binding ->
            rows.add(
                variables.stream()
                    .map(binding::get)
                    .mapToInt(node -> node == null ? Operands.NONE : names.getOperand(node))
                    .toArray()));
    if (variables.isEmpty() && rows.size() == 1) {
      return Patterns.UNIT;
    }
    return Patterns.createValues(variables.stream().mapToInt(names::getOperand).toArray(), rows);
  }

  /**
   * The graph variable is not in scope inside its own pattern. Unless the pattern only joins on it,
   * the active graph therefore gets a slot of its own, which is joined with the variable at the
   * end.
   */
  private Pattern translateGraph(OpGraph op) {
    int graph = names.getOperand(op.getNode());
    if (Operands.isVariable(graph) && !(op.getSubOp() instanceof OpBGP) && mentionsName(op)) {
      Var alias = Var.alloc(ARQConstants.allocVarMarker + "graph" + names.symbols().getSlotCount());
      return extendPattern(
          translateInNamedGraph(names.getSlot(alias), op.getSubOp()), graph, new ExprVar(alias));
    }
    Pattern pattern = translateInNamedGraph(graph, op.getSubOp());
    return Operands.isVariable(graph) || needsStatement(pattern, graph)
        ? pattern
        : JoinFlattening.joinPatterns(pattern, Patterns.createGraphName(graph));
  }

  private static boolean mentionsName(OpGraph op) {
    Set<Var> variables = new HashSet<>();
    MentionedVariables.collectVariables(op.getSubOp(), variables);
    return variables.contains(Var.alloc(op.getNode()));
  }

  /** Returns whether {@code pattern} has solutions only if {@code graph} has a statement. */
  private static boolean needsStatement(Pattern pattern, int graph) {
    return switch (pattern) {
      case Pattern.Quad quad -> quad.operands()[Pattern.Quad.GRAPH] == graph;
      case Pattern.Join join -> join.items().stream().anyMatch(item -> needsStatement(item, graph));
      case Pattern.LeftJoin join -> needsStatement(join.left(), graph);
      case Pattern.Extend extend -> needsStatement(extend.input(), graph);
      default -> false;
    };
  }

  private Pattern translateService(OpService service) {
    List<Var> variables =
        OpVars.visibleVars(service.getSubOp()).stream().filter(v -> Var.isNamedVar(v)).toList();
    int[] slots = variables.stream().mapToInt(names::getOperand).toArray();
    int endpoint = names.getOperand(service.getService());
    Map<Integer, Var> sensitiveVariables = new LinkedHashMap<>();
    for (Var variable : RemoteVariables.findSensitiveVariables(service.getSubOp())) {
      sensitiveVariables.put(names.getSlot(variable), variable);
    }
    Set<Var> certainVariables = RemoteVariables.findCertainVariables(service.getSubOp());
    names.symbols().recordService(service);
    SlotSet sensitiveSlots = SlotSet.of(Ints.toArray(sensitiveVariables.keySet()));
    // Without a random function, the result of one call is valid for every graph.
    SlotSet graphSlots =
        Repeatability.hasRandomFunction(service) ? names.graphSlots() : SlotSet.EMPTY;
    // A SILENT failure has one solution, which binds nothing.
    SlotSet certainSlots =
        service.getSilent()
            ? graphSlots
            : graphSlots.add(
                variables.stream()
                    .filter(certainVariables::contains)
                    .mapToInt(names::getSlot)
                    .toArray());
    return new Pattern.Service(
        service,
        endpoint,
        variables,
        slots,
        graphSlots,
        precedingSlots.intersect(
            Repeatability.isRepeatable(service) ? SlotSet.of(slots) : graphSlots),
        sensitiveVariables,
        Scope.ofLeaf(certainSlots, graphSlots.add(slots))
            .addEndpoint(endpoint)
            .mentionSlots(sensitiveSlots)
            .addSensitiveSlots(sensitiveSlots));
  }
}

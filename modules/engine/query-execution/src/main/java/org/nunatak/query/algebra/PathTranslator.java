package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_ReverseLink;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.vocabulary.RDF;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.StoreException;

/** Translates property paths to joins, unions and closures. */
final class PathTranslator {
  private final Symbols symbols;
  private final int graph;

  /** The constant ends of the path, which a zero-length step matches even outside the graph. */
  private final int[] constantEnds;

  private final StepContext context;

  private PathTranslator(Symbols symbols, int graph, int[] constantEnds, StepContext context) {
    this.symbols = symbols;
    this.graph = graph;
    this.constantEnds = constantEnds;
    this.context = context;
  }

  private PathTranslator enterContext(StepContext innerContext) {
    return new PathTranslator(symbols, graph, constantEnds, innerContext);
  }

  static Pattern translatePath(Namespace names, int start, Path path, int end) {
    int[] constantEnds = IntStream.of(start, end).filter(Operands::isConstant).toArray();
    Pattern pattern =
        new PathTranslator(names.symbols(), names.graph(), constantEnds, StepContext.DISTINCT)
            .translatePath(start, path, end, constantEnds.length == 0);
    // A zero-length match reads no statement, so nothing else tests that its graph exists.
    return Operands.isVariable(names.graph()) && matchesEmptyPath(path)
        ? JoinFlattening.joinPatterns(pattern, Patterns.createGraphName(names.graph()))
        : pattern;
  }

  /**
   * Translates a path between two operands. If {@code needsGraphNodes}, a zero-length path matches
   * only the nodes of the graph; otherwise it also matches the constant at which it starts.
   */
  private Pattern translatePath(int start, Path path, int end, boolean needsGraphNodes) {
    return switch (path) {
      case P_Link link -> createQuad(start, link.getNode(), end);
      case P_ReverseLink link -> createQuad(end, link.getNode(), start);
      case P_Inverse inverse -> translatePath(end, inverse.getSubPath(), start, needsGraphNodes);
      case P_Seq sequence -> {
        int middle = symbols.createHiddenSlot();
        PathTranslator inner =
            context.followsChains() ? enterContext(StepContext.IGNORES_DUPLICATES) : this;
        yield JoinFlattening.joinPatterns(
            inner.translatePath(start, sequence.getLeft(), middle, needsGraphNodes),
            inner.translatePath(middle, sequence.getRight(), end, needsGraphNodes));
      }
      case P_Alt alternative ->
          Patterns.createUnion(
              List.of(
                  translatePath(start, alternative.getLeft(), end, needsGraphNodes),
                  translatePath(start, alternative.getRight(), end, needsGraphNodes)));
      case P_NegPropSet set -> translateNegatedSet(start, set, end);
      case P_ZeroOrOne closure ->
          createClosure(start, closure.getSubPath(), end, true, false, needsGraphNodes);
      case P_ZeroOrMore1 closure ->
          createClosure(start, closure.getSubPath(), end, true, true, needsGraphNodes);
      case P_OneOrMore1 closure ->
          createClosure(start, closure.getSubPath(), end, false, true, needsGraphNodes);
      default ->
          throw new StoreException(
              StoreException.Code.INVALID_INPUT, "the path " + path + " is not SPARQL 1.1");
    };
  }

  private Pattern createQuad(int subject, Node predicate, int object) {
    symbols.recordTriplePattern();
    return matchStatements(subject, symbols.getConstantOperand(predicate), object);
  }

  private Pattern matchStatements(int subject, int predicate, int object) {
    Pattern.Quad quad = Patterns.createQuad(subject, predicate, object, graph);
    return EntailmentTranslator.expandQuad(symbols, quad, context);
  }

  private Pattern translateNegatedSet(int start, P_NegPropSet set, int end) {
    List<Pattern> directions = new ArrayList<>();
    if (!set.getFwdNodes().isEmpty() || set.getBwdNodes().isEmpty()) {
      directions.add(excludePredicates(start, set.getFwdNodes(), end));
    }
    if (!set.getBwdNodes().isEmpty()) {
      directions.add(excludePredicates(end, set.getBwdNodes(), start));
    }
    return directions.size() == 1 ? directions.getFirst() : Patterns.createUnion(directions);
  }

  private Pattern excludePredicates(int subject, List<Node> predicates, int object) {
    Namespace names = new Namespace(symbols, new HashMap<>(), graph);
    Var predicate = Var.alloc("predicate");
    ExprList excluded = new ExprList();
    predicates.forEach(node -> excluded.add(NodeValue.makeNode(node)));
    List<Condition> conditions =
        new ExpressionTranslator(names, _ -> Patterns.UNIT)
            .translateConditions(
                new ExprList(new E_NotOneOf(new ExprVar(predicate), excluded)), Patterns.UNIT);
    return FilterPushdown.filterPattern(
        matchStatements(subject, names.getSlot(predicate), object), conditions);
  }

  private Pattern createClosure(
      int start,
      Path step,
      int end,
      boolean allowsZeroLength,
      boolean allowsRepetition,
      boolean needsGraphNodes) {
    int fromSlot = symbols.createHiddenSlot();
    int toSlot = symbols.createHiddenSlot();
    StepContext repetition = allowsZeroLength ? StepContext.ZERO_OR_MORE : StepContext.ONE_OR_MORE;
    Pattern edge =
        enterContext(allowsRepetition ? repetition : StepContext.IGNORES_DUPLICATES)
            .translatePath(fromSlot, step, toSlot, false);
    boolean hasVariableEnds = Operands.isVariable(start) && Operands.isVariable(end);
    // The search itself adds each zero-length match, because an edge that is evaluated alone has
    // only those of the graph's nodes.
    boolean matchesEveryNode = allowsZeroLength || matchesEmptyPath(step);
    Pattern startNodes = null;
    Pattern firstEdge = null;
    if (hasVariableEnds) {
      Pattern candidates =
          matchesEveryNode || !(edge instanceof Pattern.Quad quad)
              ? createNodePattern(start)
              : Patterns.replaceSlot(
                  Patterns.replaceSlot(quad, fromSlot, start), toSlot, symbols.createHiddenSlot());
      if (matchesEveryNode && constantEnds.length > 0) {
        candidates = Patterns.createUnion(List.of(candidates, createConstantEndPattern(start)));
      }
      startNodes = Patterns.createDistinct(candidates, SlotSet.of(start, graph));
    } else if (edge instanceof Pattern.Quad quad) {
      firstEdge =
          Operands.isConstant(start)
              ? Patterns.replaceSlot(quad, fromSlot, start)
              : Patterns.replaceSlot(quad, toSlot, end);
    }
    SlotSet slots = SlotSet.of(start, end, graph);
    Scope scope = Scope.ofLeaf(slots, slots);
    boolean needsNodeTest = needsGraphNodes && matchesEveryNode;
    return new Pattern.Closure(
        start,
        end,
        graph,
        edge,
        fromSlot,
        toSlot,
        matchesEveryNode,
        allowsRepetition,
        startNodes,
        needsNodeTest ? createNodeTest(start) : null,
        firstEdge,
        needsNodeTest ? scope.addSensitiveSlots(SlotSet.of(start, end)) : scope);
  }

  /** Returns a pattern that binds {@code slot} to each constant end, in each active graph. */
  private Pattern createConstantEndPattern(int slot) {
    return new Namespace(symbols, new HashMap<>(), graph)
        .bindGraph(
            Patterns.createValues(
                new int[] {slot},
                Arrays.stream(constantEnds).mapToObj(operand -> new int[] {operand}).toList()));
  }

  /** Returns a pattern that binds {@code slot} to each subject and object of the graph. */
  private Pattern createNodePattern(int slot) {
    Pattern stored = matchStoredNodes(slot);
    return symbols.getSchema() == null
        ? stored
        : Patterns.createUnion(List.of(stored, matchInferredTypes(slot)));
  }

  /**
   * Like {@link #createNodePattern}, for a bound {@code slot}. A union would search the subclasses
   * of every node, and this only of those that no stored statement has.
   */
  private Pattern createNodeTest(int slot) {
    Pattern stored = matchStoredNodes(slot);
    return symbols.getSchema() == null
        ? stored
        : matchNone(slot, matchNone(slot, stored, matchInferredTypes(slot)));
  }

  private Pattern matchNone(int boundSlot, Pattern... patterns) {
    SlotSet slots = SlotSet.of(boundSlot, graph);
    return Patterns.createJoin(
        List.of(),
        Arrays.stream(patterns)
            .<Condition>map(pattern ->
                new Condition.Existence(new PatternTest(pattern, slots, null, Operands.NONE), true))
            .toList());
  }

  private Pattern matchStoredNodes(int slot) {
    int predicate = symbols.createHiddenSlot();
    int neighbor = symbols.createHiddenSlot();
    return Patterns.createUnion(
        List.of(
            Patterns.createQuad(slot, predicate, neighbor, graph),
            Patterns.createQuad(neighbor, predicate, slot, graph)));
  }

  /** A type is the only node that inference can add to a graph. */
  private Pattern matchInferredTypes(int slot) {
    int type = symbols.getConstantOperand(RDF.Nodes.type);
    return EntailmentTranslator.expandQuad(
        symbols,
        Patterns.createQuad(symbols.createHiddenSlot(), type, slot, graph),
        StepContext.IGNORES_DUPLICATES);
  }

  private static boolean matchesEmptyPath(Path path) {
    return switch (path) {
      case P_ZeroOrOne _, P_ZeroOrMore1 _ -> true;
      case P_OneOrMore1 closure -> matchesEmptyPath(closure.getSubPath());
      case P_Inverse inverse -> matchesEmptyPath(inverse.getSubPath());
      case P_Seq pair -> matchesEmptyPath(pair.getLeft()) && matchesEmptyPath(pair.getRight());
      case P_Alt pair -> matchesEmptyPath(pair.getLeft()) || matchesEmptyPath(pair.getRight());
      default -> false;
    };
  }
}

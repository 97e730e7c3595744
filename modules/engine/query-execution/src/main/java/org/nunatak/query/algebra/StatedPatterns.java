package org.nunatak.query.algebra;

import com.google.common.collect.Multimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.expr.E_IsLiteral;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Expression;
import org.nunatak.query.table.SlotSet;

/**
 * Creates the patterns over the stored statements of one graph operand of which inference consists.
 * Their solutions can repeat, and can have a literal as the subject.
 */
final class StatedPatterns {
  /**
   * Up to this many alternative terms get a triple pattern each, which has an exact estimate. More
   * are joined as a table, so that a bound subject costs one seek.
   */
  private static final int MAX_BRANCH_COUNT = 8;

  /** Adds patterns between two operands to the branches of a union. */
  @FunctionalInterface
  interface BranchFactory {
    void addBranches(int from, int to, List<Pattern> branches);
  }

  /**
   * The links of a chain: the stored statements of {@code properties}, and inferred ones.
   *
   * @param inferredNodes lists patterns of the ends of {@code inferredLinks}, which are far smaller
   *     than a copy of those links for each end
   */
  record Edges(
      Collection<DirectedProperty> properties,
      BranchFactory inferredLinks,
      IntFunction<List<Pattern>> inferredNodes) {
    Edges(Collection<DirectedProperty> properties) {
      this(properties, (_, _, _) -> {}, _ -> List.of());
    }
  }

  private final Symbols symbols;
  private final int graph;
  private boolean hasInverseStep;

  StatedPatterns(Symbols symbols, int graph) {
    this.symbols = symbols;
    this.graph = graph;
  }

  /** Returns whether a pattern created so far binds its subject to the object of a statement. */
  boolean hasInverseStep() {
    return hasInverseStep;
  }

  static Pattern uniteBranches(List<Pattern> branches) {
    return switch (branches.size()) {
      case 0 -> Patterns.createValues(new int[0], List.of());
      case 1 -> branches.getFirst();
      default -> Patterns.createUnion(branches);
    };
  }

  /** Returns the branches of a union that matches a statement of any of {@code properties}. */
  List<Pattern> createSteps(int subject, Collection<DirectedProperty> properties, int object) {
    List<Pattern> branches = new ArrayList<>();
    for (boolean isInverse : List.of(false, true)) {
      List<Node> predicates =
          properties.stream()
              .filter(step -> step.isInverse() == isInverse)
              .map(DirectedProperty::property)
              .toList();
      branches.addAll(
          createAlternatives(
              predicates, predicate -> createStep(subject, predicate, object, isInverse)));
    }
    return branches;
  }

  /** Returns the branches of a union of what {@code factory} creates for each of {@code terms}. */
  List<Pattern> createAlternatives(List<Node> terms, IntFunction<Pattern> factory) {
    if (terms.size() <= MAX_BRANCH_COUNT) {
      return terms.stream().map(term -> factory.apply(symbols.getConstantOperand(term))).toList();
    }
    int slot = symbols.createHiddenSlot();
    return List.of(JoinFlattening.joinItems(createValues(slot, terms), factory.apply(slot)));
  }

  Pattern createValues(int slot, Collection<Node> terms) {
    return Patterns.createValues(
        new int[] {slot},
        terms.stream().map(term -> new int[] {symbols.getConstantOperand(term)}).toList());
  }

  /**
   * Like {@link #createSteps} for the keys of {@code termsByProperty}, and also binds {@code
   * termSlot} to each term of the matched property.
   */
  List<Pattern> createMappedSteps(
      int subject, Multimap<DirectedProperty, Node> termsByProperty, int object, int termSlot) {
    List<Pattern> branches = new ArrayList<>();
    for (boolean isInverse : List.of(false, true)) {
      List<int[]> rows =
          termsByProperty.entries().stream()
              .filter(entry -> entry.getKey().isInverse() == isInverse)
              .map(entry ->
                  new int[] {
                    symbols.getConstantOperand(entry.getKey().property()),
                    symbols.getConstantOperand(entry.getValue())
                  })
              .toList();
      if (!rows.isEmpty()) {
        int predicate = symbols.createHiddenSlot();
        branches.add(
            JoinFlattening.joinItems(
                Patterns.createValues(new int[] {predicate, termSlot}, rows),
                createStep(subject, predicate, object, isInverse)));
      }
    }
    return branches;
  }

  Pattern createStep(int subject, int predicate, int object, boolean isInverse) {
    symbols.recordTriplePattern();
    hasInverseStep |= isInverse;
    return isInverse
        ? Patterns.createQuad(/* subject= */ object, predicate, /* object= */ subject, graph)
        : Patterns.createQuad(subject, predicate, object, graph);
  }

  /**
   * Returns the chains of statements of {@code properties}, each pair of ends once. A chain of
   * length zero needs a constant end, which it matches.
   */
  Pattern createClosure(
      int start, Collection<DirectedProperty> properties, int end, boolean allowsZeroLength) {
    return createClosure(start, new Edges(properties), end, allowsZeroLength);
  }

  Pattern createClosure(int start, Edges edges, int end, boolean allowsZeroLength) {
    return createClosure(
        start,
        edges,
        end,
        allowsZeroLength,
        true,
        () -> {
          List<Pattern> branches = createSteps(start, edges.properties, symbols.createHiddenSlot());
          branches.addAll(edges.inferredNodes.apply(start));
          return selectDistinct(start, branches);
        });
  }

  /**
   * Like {@link #createClosure} with chains of length zero. If no end is bound, they start at
   * {@code startBranches}.
   */
  Pattern createZeroOrMore(
      int start, Collection<DirectedProperty> properties, int end, List<Pattern> startBranches) {
    return createClosure(
        start, new Edges(properties), end, true, true, () -> selectDistinct(start, startBranches));
  }

  /**
   * Like {@link #createClosure}, but a chain of length zero matches only the ends of {@code edges}
   * and the stated instances of {@code nodeTypes}.
   */
  Pattern createReflexiveClosure(
      int start, Edges edges, int end, List<Node> nodeTypes, boolean allowsRepetition) {
    return JoinFlattening.joinItems(
        matchNodes(Operands.isConstant(end) ? end : start, edges, nodeTypes),
        createClosure(
            start, edges, end, true, allowsRepetition, () -> matchNodes(start, edges, nodeTypes)));
  }

  private Pattern createClosure(
      int start,
      Edges edges,
      int end,
      boolean allowsZeroLength,
      boolean allowsRepetition,
      Supplier<Pattern> startNodeFactory) {
    int fromSlot = symbols.createHiddenSlot();
    int toSlot = symbols.createHiddenSlot();
    Pattern startNodes = null;
    Pattern firstEdge = null;
    if (Operands.isConstant(start)) {
      firstEdge = createFirstEdge(start, edges, toSlot);
    } else if (Operands.isConstant(end)) {
      firstEdge = createFirstEdge(fromSlot, edges, end);
    } else {
      startNodes = startNodeFactory.get();
    }
    Pattern edge = uniteBranches(createLinks(fromSlot, edges, toSlot));
    // Resources with the same literal value are not connected.
    if (hasInverseStep) {
      edge = excludeLiterals(edge, fromSlot);
    }
    SlotSet slots = SlotSet.of(start, end, graph);
    return new Pattern.Closure(
        start,
        end,
        graph,
        edge,
        fromSlot,
        toSlot,
        allowsZeroLength,
        allowsRepetition,
        startNodes,
        null,
        firstEdge,
        Scope.ofLeaf(slots, slots));
  }

  private @Nullable Pattern createFirstEdge(int from, Edges edges, int to) {
    return edges.properties.isEmpty() ? null : createSteps(from, edges.properties, to).getFirst();
  }

  /** Returns the ends of {@code edges} and the stated instances of {@code nodeTypes}. */
  Pattern matchNodes(int node, Edges edges, List<Node> nodeTypes) {
    int neighbor = symbols.createHiddenSlot();
    int typePredicate = symbols.getConstantOperand(RDF.Nodes.type);
    List<Pattern> branches = createSteps(node, edges.properties, neighbor);
    branches.addAll(createSteps(neighbor, edges.properties, node));
    branches.addAll(edges.inferredNodes.apply(node));
    branches.addAll(
        createAlternatives(nodeTypes, type -> createStep(node, typePredicate, type, false)));
    return selectDistinct(node, branches);
  }

  private List<Pattern> createLinks(int from, Edges edges, int to) {
    List<Pattern> branches = createSteps(from, edges.properties, to);
    edges.inferredLinks.addBranches(from, to, branches);
    return branches;
  }

  /** Returns each value of {@code node} in {@code branches} once per graph. */
  Pattern selectDistinct(int node, List<Pattern> branches) {
    return Patterns.createDistinct(uniteBranches(branches), SlotSet.of(node, graph));
  }

  static Pattern excludeLiterals(Pattern pattern, int operand) {
    Expr source = new E_LogicalNot(new E_IsLiteral(new ExprVar("subject")));
    Formula formula =
        new Formula(
            source,
            Expression.compile(source, _ -> 0),
            new int[] {operand},
            List.of(),
            SlotSet.of(operand),
            Costs.ID_FORMULA);
    return Patterns.createJoin(List.of(pattern), List.of(new Condition.Computed(formula, null)));
  }
}

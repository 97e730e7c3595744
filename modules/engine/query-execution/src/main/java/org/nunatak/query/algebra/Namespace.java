package org.nunatak.query.algebra;

import com.google.common.primitives.Ints;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.nunatak.query.table.SlotSet;

/**
 * The variables of one query or subquery, and the active graph.
 *
 * @param graphSlots the graph variables for each of whose values a pattern is evaluated: that of
 *     the active graph and, if a nested GRAPH pattern has a random function, the enclosing ones
 * @param outerSlots the variables that an enclosing EXISTS may substitute
 */
record Namespace(
    Symbols symbols, Map<Var, Integer> slots, int graph, SlotSet graphSlots, SlotSet outerSlots) {
  Namespace(Symbols symbols, Map<Var, Integer> slots, int graph) {
    this(symbols, slots, graph, SlotSet.of(graph), SlotSet.EMPTY);
  }

  int getSlot(Var variable) {
    return slots.computeIfAbsent(variable, _ -> symbols.createSlot("?" + variable.getVarName()));
  }

  /** Returns the operand of a term or variable and records its use. */
  int getOperand(Node node) {
    return symbols.isConstant(node)
        ? symbols.getConstantOperand(node)
        : symbols.recordUse(getSlot(Var.alloc(node)));
  }

  /** Returns the operand of a variable whose term, and not whose ID, an expression reads. */
  int getReadOperand(Var variable) {
    return symbols.isConstant(variable) ? symbols.getConstantOperand(variable) : getSlot(variable);
  }

  /** Returns the slots that {@code SELECT *} returns from {@code pattern}. */
  SlotSet getVisibleSlots(Pattern pattern) {
    int[] namedSlots =
        slots.entrySet().stream()
            .filter(entry -> Var.isNamedVar(entry.getKey()))
            .mapToInt(Map.Entry::getValue)
            .toArray();
    return SlotSet.of(namedSlots).intersect(pattern.scope().possible());
  }

  /** Returns the namespace of {@code op} in {@code GRAPH newGraph { op }}. */
  Namespace withGraph(int newGraph, Op op) {
    SlotSet enclosingSlots =
        !graphSlots.isEmpty() && Repeatability.hasRandomFunction(op) ? graphSlots : SlotSet.EMPTY;
    return new Namespace(symbols, slots, newGraph, enclosingSlots.add(newGraph), outerSlots);
  }

  /** Returns the namespace of an EXISTS, whose outer patterns must have been translated. */
  Namespace enterExists() {
    return new Namespace(
        symbols, slots, graph, graphSlots, SlotSet.of(Ints.toArray(slots.values())));
  }

  /** Returns the namespace of a subquery that shares only {@code projectedVariables}. */
  Namespace enterSubquery(List<Var> projectedVariables) {
    Map<Var, Integer> innerSlots = new LinkedHashMap<>();
    projectedVariables.forEach(variable -> innerSlots.put(variable, getSlot(variable)));
    return new Namespace(symbols, innerSlots, graph, graphSlots, outerSlots);
  }

  /** Makes {@code pattern} bind {@link #graphSlots}. */
  Pattern bindGraph(Pattern pattern) {
    Pattern result = pattern;
    for (int slot : graphSlots.subtract(pattern.scope().certain()).toArray()) {
      result = JoinFlattening.joinPatterns(result, Patterns.createGraphName(slot));
    }
    return result;
  }
}

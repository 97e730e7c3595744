package org.nunatak.query.algebra;

import com.google.common.primitives.Ints;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.nunatak.query.table.SlotSet;

/**
 * The variables of one query or subquery, and the active graph.
 *
 * @param outerSlots the variables that an enclosing EXISTS may substitute
 */
record Namespace(Symbols symbols, Map<Var, Integer> slots, int graph, SlotSet outerSlots) {
  Namespace(Symbols symbols, Map<Var, Integer> slots, int graph) {
    this(symbols, slots, graph, SlotSet.EMPTY);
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

  Namespace withGraph(int newGraph) {
    return new Namespace(symbols, slots, newGraph, outerSlots);
  }

  /** Returns the namespace of an EXISTS, whose outer patterns must have been translated. */
  Namespace enterExists() {
    return new Namespace(symbols, slots, graph, SlotSet.of(Ints.toArray(slots.values())));
  }

  /** Returns the namespace of a subquery that shares only {@code projectedVariables}. */
  Namespace enterSubquery(List<Var> projectedVariables) {
    Map<Var, Integer> innerSlots = new LinkedHashMap<>();
    projectedVariables.forEach(variable -> innerSlots.put(variable, getSlot(variable)));
    return new Namespace(symbols, innerSlots, graph, outerSlots);
  }

  /** Makes {@code pattern} bind the graph variable, if the active graph is a variable. */
  Pattern bindGraph(Pattern pattern) {
    return Operands.isVariable(graph) && !pattern.scope().certain().contains(graph)
        ? JoinFlattening.joinPatterns(pattern, Patterns.createGraphName(graph))
        : pattern;
  }
}

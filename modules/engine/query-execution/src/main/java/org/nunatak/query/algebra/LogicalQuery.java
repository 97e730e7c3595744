package org.nunatak.query.algebra;

import java.util.LinkedHashMap;
import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/** A query in the logical algebra, with the slot of each result variable. */
public record LogicalQuery(Pattern pattern, int[] resultSlots, Symbols symbols) {
  /**
   * Translates {@code op}, in which each of {@code parameters} stands for a constant. A {@code
   * schema} enables inference.
   */
  public static LogicalQuery translateQuery(
      Op op, List<Var> resultVariables, List<Var> parameters, @Nullable SchemaSource schema) {
    Namespace names =
        new Namespace(new Symbols(parameters, schema), new LinkedHashMap<>(), Operands.NONE);
    Pattern pattern = new PatternTranslator(names).translatePattern(op);
    int[] resultSlots = resultVariables.stream().mapToInt(names::getSlot).toArray();
    return new LogicalQuery(pattern, resultSlots, names.symbols());
  }
}

package org.nunatak.query.algebra;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A query in the logical algebra, with the slot of each result variable. */
public record LogicalQuery(Pattern pattern, int[] resultSlots, Symbols symbols) {
  /** A {@code schema} enables inference. */
  static LogicalQuery translateQuery(QueryAlgebra algebra, @Nullable SchemaSource schema) {
    Symbols symbols = new Symbols(algebra.parameters(), schema, algebra.determinism());
    Namespace names = new Namespace(symbols, new LinkedHashMap<>(), Operands.NONE);
    Pattern pattern =
        symbols.isDeterministic()
            ? new ModifierTranslator(names).translateResult(algebra)
            : new PatternTranslator(names).translatePattern(algebra.op());
    int[] resultSlots = algebra.resultVariables().stream().mapToInt(names::getSlot).toArray();
    return new LogicalQuery(pattern, resultSlots, symbols);
  }
}

package org.nunatak.query.algebra;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query in the logical algebra, with the slot of each result variable.
 *
 * @param alternatives another form of some joins of {@code pattern}; see {@link JoinAlternative}
 */
public record LogicalQuery(
    Pattern pattern,
    int[] resultSlots,
    Symbols symbols,
    IdentityHashMap<Pattern.Join, Pattern> alternatives) {
  /** Returns the triple patterns that a plan can have, in the same order on every node. */
  public List<Pattern.Quad> listQuads() {
    List<Pattern.Quad> quads = new ArrayList<>();
    Patterns.visitQuads(pattern, quads::add);
    if (!alternatives.isEmpty()) {
      Set<Pattern.Quad> listedQuads = Sets.newIdentityHashSet();
      listedQuads.addAll(quads);
      Patterns.visitPatterns(
          pattern,
          visited -> {
            Pattern alternative =
                visited instanceof Pattern.Join join ? alternatives.get(join) : null;
            if (alternative != null) {
              Patterns.visitQuads(
                  alternative,
                  quad -> {
                    if (listedQuads.add(quad)) {
                      quads.add(quad);
                    }
                  });
            }
          });
    }
    return quads;
  }

  /** A {@code schema} enables inference. */
  static LogicalQuery translateQuery(QueryAlgebra algebra, @Nullable SchemaSource schema) {
    Symbols symbols = new Symbols(algebra.parameters(), schema, algebra.determinism());
    Namespace names = new Namespace(symbols, new LinkedHashMap<>(), Operands.NONE);
    Pattern pattern =
        symbols.isDeterministic()
            ? new ModifierTranslator(names).translateResult(algebra)
            : new PatternTranslator(names).translatePattern(algebra.op());
    int[] resultSlots = algebra.resultVariables().stream().mapToInt(names::getSlot).toArray();
    return new LogicalQuery(
        pattern, resultSlots, symbols, JoinAlternative.findAlternatives(pattern, symbols));
  }
}

package org.nunatak.shacl;

import org.apache.jena.graph.Node;
import org.apache.jena.shacl.engine.ValidationContext;
import org.apache.jena.shacl.engine.constraint.PatternConstraint;
import org.apache.jena.shacl.validation.ReportItem;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.SharedRegularExpression;
import org.nunatak.runtime.Deadline;

/** sh:pattern as SPARQL's REGEX. Jena's own follows Java's rules, and no timeout can stop it. */
final class XPathPatternConstraint extends PatternConstraint {
  /** Must be bound during a validation, because Jena passes no state of its caller. */
  static final ScopedValue<Deadline> DEADLINE = ScopedValue.newInstance();

  private final SharedRegularExpression expression;

  XPathPatternConstraint(String pattern, String flags) {
    super(pattern, flags);
    SharedRegularExpression compiled = SharedRegularExpression.compilePattern(pattern, flags);
    if (compiled == null) {
      throw ShapeSyntax.createRefusal(
          "the pattern '%s' with the flags '%s' is ill-formed".formatted(pattern, flags));
    }
    expression = compiled;
  }

  @Override
  protected @Nullable ReportItem validate(ValidationContext context, Node node) {
    return !node.isBlank()
            && expression.findMatch(
                node.isURI() ? node.getURI() : node.getLiteralLexicalForm(), DEADLINE.get())
        ? null
        : new ReportItem("the value does not match the pattern " + getPattern(), node);
  }
}

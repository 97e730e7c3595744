package org.nunatak.sparql.syntax;

import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sparql.syntax.ElementVisitor;
import org.nunatak.query.algebra.CompilationDeadline;

/**
 * Checks the {@link CompilationDeadline} from within Jena's parser. That takes quadratic time for
 * lists of variables and graphs, and for the scope of each BIND and SERVICE.
 */
final class ParseDeadline {
  private ParseDeadline() {}

  /** Returns a query that counts a step for each variable to which {@code *} expands. */
  static Query createQuery() {
    return new Query() {
      @Override
      public void addResultVar(Node variable) {
        CompilationDeadline.countStep();
        super.addResultVar(variable);
      }

      // SPARQL allows a repeated FROM NAMED, which Jena refuses.
      @Override
      public void addNamedGraphURI(String iri) {
        if (!usesNamedGraphURI(iri)) {
          super.addNamedGraphURI(iri);
        }
      }
    };
  }

  /** Returns {@code element}, or for a BIND or SERVICE a copy that counts a step per visit. */
  static Element monitorElement(Element element) {
    return switch (element) {
      case ElementBind bind ->
          new ElementBind(bind.getVar(), bind.getExpr()) {
            @Override
            public void visit(ElementVisitor visitor) {
              CompilationDeadline.countStep();
              super.visit(visitor);
            }
          };
      case ElementService service ->
          new ElementService(service.getServiceNode(), service.getElement(), service.getSilent()) {
            @Override
            public void visit(ElementVisitor visitor) {
              CompilationDeadline.countStep();
              super.visit(visitor);
            }
          };
      default -> element;
    };
  }
}

package org.nunatak.sparql.syntax;

import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sparql.syntax.ElementVisitor;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;

/**
 * Checks the deadline of a request from within Jena's parser. That takes quadratic time for lists
 * of variables and graphs, and for the scope of each BIND and SERVICE. Not thread-safe.
 */
final class ParseDeadline implements AutoCloseable {
  private static final int STEPS_PER_CHECK = 64;

  private @Nullable Deadline deadline;
  private int stepCount;

  ParseDeadline(Deadline deadline) {
    this.deadline = deadline;
  }

  /** Throws like {@link Deadline#checkActive}. A step takes at most linear time. */
  void countStep() {
    if (deadline != null && ++stepCount % STEPS_PER_CHECK == 0) {
      deadline.checkActive();
    }
  }

  /** Returns a query that counts a step for each variable to which {@code *} expands. */
  Query createQuery() {
    return new Query() {
      @Override
      public void addResultVar(Node variable) {
        countStep();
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
  Element monitorElement(Element element) {
    return switch (element) {
      case ElementBind bind ->
          new ElementBind(bind.getVar(), bind.getExpr()) {
            @Override
            public void visit(ElementVisitor visitor) {
              countStep();
              super.visit(visitor);
            }
          };
      case ElementService service ->
          new ElementService(service.getServiceNode(), service.getElement(), service.getSilent()) {
            @Override
            public void visit(ElementVisitor visitor) {
              countStep();
              super.visit(visitor);
            }
          };
      default -> element;
    };
  }

  /** Ends the checks, because a cached syntax tree outlives its request. */
  @Override
  public void close() {
    deadline = null;
  }
}

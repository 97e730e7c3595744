package org.nunatak.sparql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Prologue;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.syntax.ElementGroup;

/**
 * A parsed query.
 *
 * @param query supplies the form, the result variables and the dataset
 * @param pattern the algebra of the query, including its solution modifiers
 * @param templateNodes subject, predicate and object of each CONSTRUCT triple, or the DESCRIBE
 *     terms
 */
public record QuerySyntax(Query query, Op pattern, List<Node> templateNodes, List<Var> parameters)
    implements RequestSyntax {

  static QuerySyntax liftQuery(Query query, ParameterLifter lifter) {
    List<Node> templateNodes = new ArrayList<>();
    if (query.isConstructType()) {
      for (Triple triple : query.getConstructTemplate().getTriples()) {
        Triple lifted = lifter.liftTriple(triple);
        templateNodes.addAll(
            List.of(lifted.getSubject(), lifted.getPredicate(), lifted.getObject()));
      }
    } else if (query.isDescribeType()) {
      query.getResultURIs().forEach(resource -> templateNodes.add(lifter.liftNode(resource)));
      templateNodes.addAll(query.getProjectVars());
    }
    if (query.getQueryPattern() == null) {
      query.setQueryPattern(new ElementGroup());
    }
    Op pattern = lifter.liftPattern(Algebra.compile(query));
    return new QuerySyntax(query, pattern, templateNodes, lifter.getParameters());
  }

  @Override
  public List<Op> getPatterns() {
    return List.of(pattern);
  }

  @Override
  public Prologue prologue() {
    return query;
  }
}

package org.nunatak.sparql.syntax;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;

/**
 * A parsed query in which variables may stand for constants.
 *
 * @param query supplies the form, the result variables and the dataset
 * @param pattern the algebra of the query, including its solution modifiers
 * @param templateNodes subject, predicate and object of each CONSTRUCT triple, or the DESCRIBE
 *     terms
 * @param parameters the variables that stand for constants, in text order
 */
public record QuerySyntax(
    Query query, Op pattern, List<Node> templateNodes, List<Var> parameters) {}

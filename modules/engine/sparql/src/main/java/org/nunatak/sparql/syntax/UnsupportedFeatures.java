package org.nunatak.sparql.syntax;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprTransformer;
import org.apache.jena.sparql.path.P_Path0;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Path2;
import org.apache.jena.sparql.path.Path;
import org.nunatak.expression.ArgumentGroups;
import org.nunatak.expression.Functions;
import org.nunatak.runtime.StoreException;

/**
 * Refuses unknown functions and the magic predicates of other stores, which would otherwise give no
 * rows and no error. The pattern of a SERVICE is for its endpoint to check.
 */
final class UnsupportedFeatures extends TransformCopy {
  /** The starts of the IRIs that other stores evaluate as code instead of matching them. */
  private static final List<String> MAGIC_PREFIXES =
      List.of(
          // Virtuoso
          "bif:",
          "sql:",
          "http://www.openlinksw.com/schemas/bif#",
          "http://www.openlinksw.com/schemas/sql#",
          // Jena
          "java:",
          "http://jena.apache.org/text#query",
          "http://jena.apache.org/spatial#",
          "http://jena.apache.org/ARQ/property#",
          "http://jena.apache.org/ARQ/list#",
          "http://jena.hpl.hp.com/ARQ/property#",
          "http://jena.hpl.hp.com/ARQ/list#",
          // Blazegraph and Neptune
          "http://www.bigdata.com/queryHints#",
          "http://www.bigdata.com/rdf/search#",
          "http://www.bigdata.com/rdf/fts#",
          "http://www.bigdata.com/rdf/gas#",
          "http://www.bigdata.com/rdf/geospatial#",
          "http://aws.amazon.com/neptune/vocab/v01/QueryHints#",
          "http://aws.amazon.com/neptune/vocab/v01/services/",
          // GraphDB and RDF4J
          "http://www.ontotext.com/fts",
          "http://www.ontotext.com/connectors/",
          "http://www.ontotext.com/owlim/lucene#",
          "http://www.ontotext.com/owlim/geo#",
          "http://www.ontotext.com/owlim/RDFRank#",
          "http://www.ontotext.com/graphdb/similarity/",
          "http://www.openrdf.org/contrib/lucenesail#",
          // Stardog, AllegroGraph and QLever
          "tag:stardog:api:property:",
          "tag:stardog:api:search:",
          "http://franz.com/ns/allegrograph/2.2/textindex/",
          "http://qlever.cs.uni-freiburg.de/builtin-functions/");

  private UnsupportedFeatures() {}

  /** Throws an {@code INVALID_INPUT} exception that names the first unsupported IRI. */
  static void checkPattern(Op pattern) {
    LocalTransformer.transformPattern(new UnsupportedFeatures(), new CallChecker(), pattern);
  }

  @Override
  public Op transform(OpBGP bgp) {
    bgp.getPattern().forEach(triple -> checkPredicate(triple.getPredicate()));
    return bgp;
  }

  @Override
  public Op transform(OpPath path) {
    checkPath(path.getTriplePath().getPath());
    return path;
  }

  private static void checkPath(Path path) {
    switch (path) {
      case P_Path0 link -> checkPredicate(link.getNode());
      case P_Path1 unary -> checkPath(unary.getSubPath());
      case P_Path2 binary -> {
        checkPath(binary.getLeft());
        checkPath(binary.getRight());
      }
      default -> {}
    }
  }

  private static void checkPredicate(Node predicate) {
    if (predicate.isURI() && MAGIC_PREFIXES.stream().anyMatch(predicate.getURI()::startsWith)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          ("<%s> is a magic predicate of another store and is not supported; search text with"
                  + " text:query or bif:contains outside a property path, or match stored statements with"
                  + " ?s ?p ?o FILTER(?p = <%<s>)")
              .formatted(predicate.getURI()));
    }
  }

  private static final class CallChecker extends ExprTransformCopy {
    @Override
    public Expr transform(ExprFunctionN function, ExprList arguments) {
      if (function instanceof E_Function call && !ArgumentGroups.isGroup(call)) {
        Functions.checkCall(call);
      }
      return function;
    }

    @Override
    public Expr transform(ExprAggregator call) {
      ExprList arguments = call.getAggregator().getExprList();
      if (arguments != null) {
        ExprTransformer.transform(this, arguments);
      }
      return call;
    }
  }
}

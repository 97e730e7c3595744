package org.nunatak.sparql.syntax;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.Table;
import org.apache.jena.sparql.algebra.TableFactory;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.Transformer;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.core.BasicPattern;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprTransformer;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.aggregate.Aggregator;

/**
 * Replaces marker IRIs, which stand in for constants in a query's text, with parameter variables.
 * Markers in other positions, such as predicates and paths, stay.
 */
final class ParameterLifter extends TransformCopy {
  /** Unpredictable, so that no query contains it. */
  private static final String MARKER_PREFIX = "urn:uuid:" + UUID.randomUUID() + ":";

  private final Predicate<Node> isTypePredicate;
  private final BitSet liftedMarkers = new BitSet();

  /** Classes, the objects of predicates that {@code isTypePredicate} accepts, are not lifted. */
  ParameterLifter(Predicate<Node> isTypePredicate) {
    this.isTypePredicate = isTypePredicate;
  }

  static String createMarker(int index) {
    return " <" + MARKER_PREFIX + index + "> ";
  }

  /** Returns the index of the marker {@code node}, or -1. */
  static int findMarker(Node node) {
    return node.isURI() && node.getURI().startsWith(MARKER_PREFIX)
        ? Integer.parseInt(node.getURI().substring(MARKER_PREFIX.length()))
        : -1;
  }

  static boolean containsMarker(QuerySyntax syntax) {
    return syntax.pattern().toString().contains(MARKER_PREFIX);
  }

  /** Returns the markers that {@link #liftQuery} replaced. */
  BitSet getLiftedMarkers() {
    return liftedMarkers;
  }

  QuerySyntax liftQuery(Query query) {
    Op pattern =
        SolutionKeys.compilePattern(
            query.getQueryPattern() == null ? OpTable.unit() : Algebra.compile(query));
    List<Node> templateNodes = new ArrayList<>();
    if (query.isConstructType()) {
      for (Triple triple : query.getConstructTemplate().getTriples()) {
        Triple lifted = liftTriple(triple);
        templateNodes.addAll(
            List.of(lifted.getSubject(), lifted.getPredicate(), lifted.getObject()));
      }
    } else if (query.isDescribeType()) {
      query.getResultURIs().forEach(resource -> templateNodes.add(liftNode(resource)));
      templateNodes.addAll(query.getProjectVars());
    }
    Op lifted = Transformer.transform(this, new ExpressionLifter(), pattern);
    List<Var> parameters =
        liftedMarkers.stream().mapToObj(ParameterLifter::createParameter).toList();
    return new QuerySyntax(
        query, parameters.isEmpty() ? pattern : lifted, templateNodes, parameters);
  }

  @Override
  public Op transform(OpBGP bgp) {
    return new OpBGP(
        BasicPattern.wrap(bgp.getPattern().getList().stream().map(this::liftTriple).toList()));
  }

  @Override
  public Op transform(OpPath path) {
    TriplePath triple = path.getTriplePath();
    return new OpPath(
        new TriplePath(
            liftNode(triple.getSubject()), triple.getPath(), liftNode(triple.getObject())));
  }

  @Override
  public Op transform(OpGraph graph, Op child) {
    return new OpGraph(liftNode(graph.getNode()), child);
  }

  @Override
  public Op transform(OpTable values) {
    if (values.getTable().getVars().isEmpty()) {
      return values;
    }
    Table lifted = TableFactory.create(values.getTable().getVars());
    values
        .getTable()
        .rows()
        .forEachRemaining(row -> {
          BindingBuilder builder = BindingBuilder.create();
          row.forEach((variable, node) -> builder.add(variable, liftNode(node)));
          lifted.addBinding(builder.build());
        });
    return OpTable.create(lifted);
  }

  private Triple liftTriple(Triple triple) {
    boolean isClass = isTypePredicate.test(triple.getPredicate());
    return Triple.create(
        liftNode(triple.getSubject()),
        triple.getPredicate(),
        isClass ? triple.getObject() : liftNode(triple.getObject()));
  }

  private Node liftNode(Node node) {
    int index = findMarker(node);
    if (index < 0) {
      return node;
    }
    liftedMarkers.set(index);
    return createParameter(index);
  }

  /** The name cannot occur in a query. */
  private static Var createParameter(int index) {
    return Var.alloc(".p" + index);
  }

  private final class ExpressionLifter extends ExprTransformCopy {
    @Override
    public Expr transform(NodeValue constant) {
      return liftNode(constant.asNode()) instanceof Var parameter
          ? new ExprVar(parameter)
          : constant;
    }

    @Override
    public Expr transform(ExprAggregator call) {
      Aggregator aggregator = call.getAggregator();
      ExprList arguments = aggregator.getExprList();
      return arguments == null || arguments.isEmpty()
          ? call
          : new ExprAggregator(
              call.getVar(), aggregator.copy(ExprTransformer.transform(this, arguments)));
    }
  }
}

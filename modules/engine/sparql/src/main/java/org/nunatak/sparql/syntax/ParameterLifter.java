package org.nunatak.sparql.syntax;

import com.google.common.io.CharStreams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.jena.atlas.io.IndentedWriter;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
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
import org.apache.jena.sparql.serializer.SerializationContext;
import org.nunatak.query.algebra.CompilationDeadline;

/**
 * Replaces marker IRIs, which stand in for constants in a query's text, with parameter variables.
 * Markers in other positions, such as predicates and paths, stay.
 */
final class ParameterLifter extends TransformCopy {
  /** Unpredictable, so that no query contains it. */
  private static final String MARKER_PREFIX = "urn:uuid:" + UUID.randomUUID() + ":";

  private final Map<Integer, Node> predicatesByObject = new HashMap<>();
  private final BitSet liftedMarkers = new BitSet();
  private final List<Op> liftedPatterns = new ArrayList<>();

  /** A marker is valid exactly where its constant is. */
  static String createMarker(int index, boolean isLiteral) {
    return (isLiteral ? " ''^^<" : " <") + MARKER_PREFIX + index + "> ";
  }

  /** Returns the index of the marker {@code node}, or -1. */
  static int findMarker(Node node) {
    String iri =
        node.isURI() ? node.getURI() : node.isLiteral() ? node.getLiteralDatatypeURI() : "";
    return iri.startsWith(MARKER_PREFIX)
        ? Integer.parseInt(iri.substring(MARKER_PREFIX.length()))
        : -1;
  }

  /** Returns the markers that were replaced. */
  BitSet getLiftedMarkers() {
    return liftedMarkers;
  }

  /** Returns the predicate of each marker that is the object of a triple. */
  Map<Integer, Node> getPredicatesByObject() {
    return predicatesByObject;
  }

  List<Var> getParameters() {
    return liftedMarkers.stream().mapToObj(ParameterLifter::createParameter).toList();
  }

  /** Returns whether a lifted pattern still has a marker. */
  boolean hasMissedMarker() {
    // To abbreviate a number, Jena would parse it, in time quadratic in its length.
    SerializationContext context = new SerializationContext();
    context.setUsePlainLiterals(false);
    StringBuilder text = new StringBuilder();
    // Jena's own methods lay out each character.
    IndentedWriter writer =
        new IndentedWriter(CharStreams.asWriter(text)) {
          @Override
          public void print(String part) {
            text.append(part);
          }
        };
    liftedPatterns.forEach(pattern -> pattern.output(writer, context));
    return text.indexOf(MARKER_PREFIX) >= 0;
  }

  Op liftPattern(Op source) {
    Op pattern =
        SolutionKeys.compilePattern(
            AssignmentInliner.inlineAssignments(
                EqualityChains.mergeChains(
                    TextSearchRewriter.rewriteSearches(ChainBalancer.balanceChains(source)))));
    Op lifted = Transformer.transform(this, new ExpressionLifter(), pattern);
    liftedPatterns.add(lifted);
    return liftedMarkers.isEmpty() ? pattern : lifted;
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
          row.forEach((variable, node) -> {
            CompilationDeadline.countStep();
            builder.add(variable, liftNode(node));
          });
          lifted.addBinding(builder.build());
        });
    return OpTable.create(lifted);
  }

  Triple liftTriple(Triple triple) {
    if (findMarker(triple.getObject()) >= 0) {
      predicatesByObject.put(findMarker(triple.getObject()), triple.getPredicate());
    }
    return Triple.create(
        liftNode(triple.getSubject()), triple.getPredicate(), liftNode(triple.getObject()));
  }

  Node liftNode(Node node) {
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

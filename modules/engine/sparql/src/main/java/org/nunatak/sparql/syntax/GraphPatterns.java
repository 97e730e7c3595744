package org.nunatak.sparql.syntax;

import com.google.common.collect.ImmutableList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Node_Marker;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.core.BasicPattern;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.core.Var;

/** Patterns that match whole graphs and lists of quads. */
public final class GraphPatterns {
  public static final Var SUBJECT = Var.alloc("s");
  public static final Var PREDICATE = Var.alloc("p");
  public static final Var OBJECT = Var.alloc("o");
  public static final Var GRAPH = Var.alloc("g");
  public static final ImmutableList<Var> TRIPLE_VARIABLES =
      ImmutableList.of(SUBJECT, PREDICATE, OBJECT);

  /** The graph of a quad that names none. Unlike Jena's markers, it equals no IRI. */
  public static final Node DEFAULT_GRAPH = Node_Marker.marker("default graph");

  private GraphPatterns() {}

  public static boolean isDefaultGraph(Node graph) {
    return DEFAULT_GRAPH.equals(graph);
  }

  /** Returns the quad that matches every statement of {@code graph}. */
  public static Quad createWildcard(Node graph) {
    return Quad.create(graph, SUBJECT, PREDICATE, OBJECT);
  }

  public static Op createScan(Node graph) {
    return createPattern(List.of(createWildcard(graph)), List.of());
  }

  /** Returns the pattern that matches {@code quads} where all of {@code namedGraphs} exist. */
  public static Op createPattern(List<Quad> quads, List<Node> namedGraphs) {
    Map<Node, BasicPattern> triplesByGraph = new LinkedHashMap<>();
    for (Quad quad : quads) {
      triplesByGraph.computeIfAbsent(quad.getGraph(), _ -> new BasicPattern()).add(quad.asTriple());
    }
    namedGraphs.forEach(graph -> triplesByGraph.putIfAbsent(graph, new BasicPattern()));
    return triplesByGraph.entrySet().stream()
        .map(entry -> {
          Op triples = new OpBGP(entry.getValue());
          return isDefaultGraph(entry.getKey()) ? triples : new OpGraph(entry.getKey(), triples);
        })
        .reduce(OpJoin::create)
        .orElseGet(OpTable::unit);
  }
}

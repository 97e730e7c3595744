package org.nunatak.sparql.syntax;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.modify.request.QuadAcc;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;

/** A DELETE WHERE with the names of its GRAPH blocks, since an empty block has no quad. */
final class DeleteWhere extends UpdateDeleteWhere {
  private final List<Node> graphs;

  DeleteWhere(List<Quad> quads, List<Node> graphs) {
    super(new QuadAcc(quads));
    this.graphs = List.copyOf(graphs);
  }

  List<Node> getGraphs() {
    return graphs;
  }
}

package org.nunatak.sparql.inference;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.BasicPattern;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.sparql.path.PathFactory;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.nunatak.query.ResultSink;
import org.nunatak.query.algebra.DirectedProperty;
import org.nunatak.query.algebra.SchemaSource;
import org.nunatak.query.algebra.SchemaSource.Relation;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.term.TermBatch;

/** Reads schema statements from all graphs that one request may read, at its snapshot. */
final class SchemaReader {
  /** A decoded term apart from its text, and its entries in the maps of a {@link Schema}. */
  private static final long TERM_OVERHEAD_BYTES = 256;

  private static final Var SUBJECT = Var.alloc("subject");
  private static final Var OBJECT = Var.alloc("object");
  private static final Var PROPERTY = Var.alloc("property");

  private static final Path SUBCLASS_LINK = PathFactory.pathLink(RDFS.Nodes.subClassOf);

  private final Evaluation evaluation;
  private final MemoryAccount memory;
  private long reservedBytes;

  /** Every term that is read stays reserved in {@code memory}. */
  SchemaReader(Evaluation evaluation, MemoryAccount memory) {
    this.evaluation = evaluation.setDataset(DatasetClause.UNION);
    this.memory = memory;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  boolean hasStatements(Node predicate) {
    return !readTerms(new OpSlice(createTriple(SUBJECT, predicate, OBJECT), 0, 1), List.of(SUBJECT))
        .isEmpty();
  }

  /** Returns the objects of {@code predicate} by subject. */
  ImmutableSetMultimap<Node, Node> readStatements(Node predicate) {
    return groupPairs(
        readTerms(createTriple(SUBJECT, predicate, OBJECT), List.of(SUBJECT, OBJECT)));
  }

  List<Node> readInstances(Node type) {
    return readTerms(createTriple(SUBJECT, RDF.Nodes.type, type), List.of(SUBJECT));
  }

  /** Returns up to {@code limit} classes from which {@code edges} lead to {@code superclass}. */
  List<Node> readSubclasses(Node superclass, List<DirectedProperty> edges, int limit) {
    Path path = PathFactory.pathZeroOrMore1(SUBCLASS_LINK);
    return readHierarchy(
        new OpSlice(new OpPath(new TriplePath(SUBJECT, path, superclass)), 0, limit),
        List.of(SUBJECT),
        edges);
  }

  /**
   * Returns one class, if any, from which one of {@code edges} leads to a stated subclass of {@code
   * superclass}.
   */
  List<Node> readIndirectSubclass(Node superclass, List<DirectedProperty> edges) {
    Path hierarchy = PathFactory.pathZeroOrMore1(SUBCLASS_LINK);
    Path path = PathFactory.pathSeq(createPath(edges), hierarchy);
    return readTerms(
        new OpSlice(new OpPath(new TriplePath(SUBJECT, path, superclass)), 0, 1), List.of(SUBJECT));
  }

  /** Returns the classes to which {@code edges} lead from each domain and range. */
  ImmutableSetMultimap<Node, Node> readDomainAndRangeSuperclasses(List<DirectedProperty> edges) {
    Op axioms =
        OpUnion.create(
            createTriple(PROPERTY, RDFS.Nodes.domain, SUBJECT),
            createTriple(PROPERTY, RDFS.Nodes.range, SUBJECT));
    Path path = PathFactory.pathOneOrMore1(SUBCLASS_LINK);
    Op pattern =
        OpJoin.create(
            OpDistinct.create(new OpProject(axioms, List.of(SUBJECT))),
            new OpPath(new TriplePath(SUBJECT, path, OBJECT)));
    return groupPairs(readHierarchy(pattern, List.of(SUBJECT, OBJECT), edges));
  }

  /**
   * Lets rdfs:subClassOf in {@code pattern} stand for {@code edges}. Unlike a property path,
   * inference follows no inverse edge from a literal.
   */
  private List<Node> readHierarchy(Op pattern, List<Var> variables, List<DirectedProperty> edges) {
    SchemaSource schema =
        (relation, arguments) -> {
          boolean isInverse = relation == Relation.INVERSE_SUBPROPERTIES;
          if (!isInverse && relation != Relation.SUBPROPERTIES) {
            return List.of();
          }
          return PropertyHierarchy.selectDirection(
              arguments.contains(RDFS.Nodes.subClassOf)
                  ? edges
                  : List.of(new DirectedProperty(arguments.getFirst(), false)),
              isInverse);
        };
    return collectTerms(
        variables.size(), sink -> evaluation.runInferredPattern(pattern, variables, schema, sink));
  }

  private static ImmutableSetMultimap<Node, Node> groupPairs(List<Node> terms) {
    ImmutableSetMultimap.Builder<Node, Node> pairs = ImmutableSetMultimap.builder();
    for (int index = 0; index < terms.size(); index += 2) {
      pairs.put(terms.get(index), terms.get(index + 1));
    }
    return pairs.build();
  }

  /** Returns the values of {@code variables}, row by row. */
  private List<Node> readTerms(Op pattern, List<Var> variables) {
    return collectTerms(variables.size(), sink -> evaluation.runPattern(pattern, variables, sink));
  }

  private List<Node> collectTerms(int width, Consumer<ResultSink> query) {
    List<Node> nodes = new ArrayList<>();
    query.accept((columns, rowCount) -> {
      long[] ids = new long[width * rowCount];
      Arrays.setAll(ids, cell -> columns[cell % width][cell / width]);
      while (ids.length > 0) {
        TermBatch terms =
            evaluation.getTerms().getTerms(ids, ids.length, TermBatch.LONG_TERM_BYTES);
        long byteCount = TERM_OVERHEAD_BYTES * terms.getCount() + 2L * terms.getByteCount();
        memory.reserveBytes(byteCount);
        reservedBytes += byteCount;
        for (int index = 0; index < terms.getCount(); index++) {
          nodes.add(terms.getNode(index));
        }
        ids = Arrays.copyOfRange(ids, terms.getCount(), ids.length);
      }
      return true;
    });
    return nodes;
  }

  private static Op createTriple(Node first, Node predicate, Node second) {
    return new OpBGP(BasicPattern.wrap(List.of(Triple.create(first, predicate, second))));
  }

  private static Path createPath(List<DirectedProperty> edges) {
    return edges.stream()
        .map(edge -> {
          Path link = PathFactory.pathLink(edge.property());
          return edge.isInverse() ? PathFactory.pathInverse(link) : link;
        })
        .reduce(PathFactory::pathAlt)
        .orElseThrow();
  }
}

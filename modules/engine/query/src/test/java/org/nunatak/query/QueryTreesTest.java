package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sys.JenaSystem;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.query.access.FetchTree;
import org.nunatak.query.access.Star;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.QueryAlgebra;
import org.nunatak.query.fetch.QueryTrees;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermNodes;

/**
 * The trees that start from a query's constants. A star is written as {@code ORDER(predicates)}.
 */
final class QueryTreesTest {
  @BeforeAll
  static void initializeJena() {
    JenaSystem.init();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          :k :a ?x ; :b ?y . ?x :c ?z . ?w :d ?x => k: SPO(a b)[a: SPO(c), a: POS(d)]
          ?x :c ?z . ?x :a :k => k: POS(a)[a: SPO(c)]
          ?x :b 7 ; a :Class ; :a :k ; :c ?y . ?y :d ?z => k: POS(a)[a: SPO(b c type) if b= type= [c: SPO(d)]]
          :k :a ?x . ?x :b ?n ; :c ?y FILTER(?n > 5) ?y :d ?z => k: SPO(a)[a: SPO(b c) if b= [c: SPO(d)]]
          :k :a ?x . ?x :c ?y OPTIONAL { ?x :b 5 } ?y :d ?z => k: SPO(a)[a: SPO(b c)[c: SPO(d)]]
          { ?x :a :k } UNION { ?y :b :k . ?y :c ?x } ?x :d/:e ?z => k: POS(a)[a: SPO(d)[d: SPO(e)]]; k: POS(b)[b: SPO(c)[c: SPO(d)[d: SPO(e)]]]
          :k :a ?x FILTER NOT EXISTS { ?y :b ?x } => k: SPO(a)[a: POS(b)]
          { SELECT ?x { ?x :a :k ; :b ?n } ORDER BY ?n LIMIT 5 } ?x :c ?y => k: POS(a)[a: SPO(b)]
          { SELECT ?x { ?x :a :k ; :b ?n } ORDER BY ?n LIMIT 50 } ?y :c ?x => k: POS(a)[a: SPO(b), a: POS(c)]
          VALUES ?x { :k :l } ?x :a ?y . ?y :b ?z => k l: SPO(a)[a: SPO(b)]
          :k :a+ ?x . ?x :b ?y . ?y :c ?z => k: SPO(a b)+[b: SPO(c)]
          ?x :a* :k . ?y :b ?x => k: POS(a)+[a: POS(b)]; k: POS(b)
          :k ?p ?x . ?x :a ?y => k: SPO()[*: SPO(a)]
          ?x ?p :k . ?x :a ?y => k: OSP()[*: SPO(a)]
          :k :a ?x . ?x :b ?y . ?y :c ?x => k: SPO(a)[a: SPO(b)[b: SPO(c)]]
          :k :a ?x => ``
          ?x a :Class ; :a ?y . ?y :b ?z => ``
          """)
  void derivesTrees(String pattern, String expected) {
    Query query = EngineCluster.parseQuery("SELECT * { %s }".formatted(pattern));
    LogicalQuery logical =
        new QueryAlgebra(
                Algebra.compile(query), query.getProjectVars(), List.of(), null, Determinism.NONE)
            .translateQuery();
    List<Node> nodes = logical.symbols().getFixedConstants();
    long[] constants = new long[nodes.size()];
    Map<Long, String> namesById = new HashMap<>(Map.of(Star.NO_PREDICATE, "*"));
    for (int index = 0; index < constants.length; index++) {
      Node node = nodes.get(index);
      byte[] term = TermNodes.toBytes(node);
      constants[index] =
          node.isURI()
              ? TermIds.createMintedId(TermBytes.IRI, index + 1, 1)
              : InlineLiterals.encode(term, 0, term.length);
      namesById.put(constants[index], node.isURI() ? node.getLocalName() : "");
    }

    List<FetchTree.Task> tasks =
        new QueryTrees(
                logical, operand -> nodes.get(Operands.getConstantIndex(operand)).isLiteral())
            .createTasks(constants);

    assertThat(
            tasks.stream()
                .map(task ->
                    formatIds(task.nodes(), namesById) + ": " + formatTree(task.tree(), namesById))
                .collect(Collectors.joining("; ")))
        .isEqualTo(expected);
  }

  private static String formatTree(FetchTree tree, Map<Long, String> namesById) {
    StringJoiner requirements = new StringJoiner(" ", " if ", " ").setEmptyValue("");
    tree.requirements()
        .forEach(requirement ->
            requirements.add(
                namesById.get(requirement.predicate())
                    + (requirement.bounds().length > 0 ? "=" : "")));
    StringJoiner branches = new StringJoiner(", ", "[", "]").setEmptyValue("");
    tree.branches()
        .forEach(branch ->
            branches.add(
                namesById.get(branch.predicate()) + ": " + formatTree(branch.tree(), namesById)));
    return "%s(%s)%s%s%s"
        .formatted(
            tree.order(),
            formatIds(tree.star().predicates(), namesById),
            tree.star().followedPredicates().length > 0 ? "+" : "",
            requirements,
            branches);
  }

  private static String formatIds(long[] ids, Map<Long, String> namesById) {
    return Arrays.stream(ids).mapToObj(namesById::get).sorted().collect(Collectors.joining(" "));
  }
}

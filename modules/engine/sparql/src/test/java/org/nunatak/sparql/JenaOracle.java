package org.nunatak.sparql;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.query.Syntax;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.Table;
import org.apache.jena.sparql.algebra.TableFactory;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.Transformer;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DynamicDatasets;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.ExecutionContext;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.apache.jena.sparql.engine.main.QC;
import org.apache.jena.sparql.expr.E_SameTerm;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.path.P_Inverse;

/** The result of one query according to Jena, without its optimizer. */
final class JenaOracle {
  private static final int REFERENCE_SIZE_LIMIT = 5000;

  private final String text;
  private final Query query;
  private final List<String> expected;

  JenaOracle(String text, DatasetGraph stored) {
    this.text = text;
    query =
        QueryFactory.create(
            translateRequest(text), TestCluster.createOptions().baseIri(), Syntax.syntaxSPARQL_11);
    DatasetGraph dataset =
        query.hasDatasetDescription()
            ? DynamicDatasets.dynamicDataset(query.getDatasetDescription(), stored, false)
            : stored;
    Op pattern = Transformer.transform(new Corrections(), Algebra.compile(query));
    expected = formatRows(executePattern(pattern, dataset), query.getProjectVars());
  }

  /**
   * Returns a request as Jena must get it. Jena takes the types derived from xsd:string for
   * strings, and SPARQL does not, so they get names that it does not know.
   */
  static String translateRequest(String text) {
    return TestCluster.PREFIXES
        + text.replace("xsd:token", "xsd:tokeN")
            .replace("xsd:normalizedString", "xsd:normalizedStrinG");
  }

  /** Returns a description of how {@code actualRows} differ from Jena's, or an empty string. */
  String findDifference(Iterator<Binding> actualRows) {
    List<String> actual = formatRows(actualRows, query.getProjectVars());
    Multiset<String> missing =
        Multisets.difference(HashMultiset.create(expected), HashMultiset.create(actual));
    Multiset<String> extra =
        Multisets.difference(HashMultiset.create(actual), HashMultiset.create(expected));
    if (missing.isEmpty() && extra.isEmpty()) {
      return !query.hasOrderBy() || expected.equals(actual) ? "" : text + "\n  order: " + actual;
    }
    return "%s\n  of %d rows, missing %d: %s\n  extra %d: %s"
        .formatted(
            text,
            expected.size(),
            missing.size(),
            missing.stream().limit(3).toList(),
            extra.size(),
            extra.stream().limit(3).toList());
  }

  /** The reference engine's nested loops are too slow for large data; the main one hashes. */
  private static Iterator<Binding> executePattern(Op pattern, DatasetGraph dataset) {
    return dataset.getDefaultGraph().size() < REFERENCE_SIZE_LIMIT
        ? Algebra.execRef(pattern, dataset)
        : QC.execute(pattern, BindingFactory.root(), ExecutionContext.create(dataset));
  }

  private static List<String> formatRows(Iterator<Binding> rows, List<Var> variables) {
    List<String> lines = new ArrayList<>();
    rows.forEachRemaining(row ->
        lines.add(
            variables.stream()
                .filter(row::contains)
                .map(variable -> variable + "=" + formatNode(row.get(variable)))
                .collect(Collectors.joining(" "))));
    return lines;
  }

  private static String formatNode(Node node) {
    return node.isBlank()
        ? "_:"
        : NodeFmtLib.strTTL(node)
            .replace("http://example.org/", "")
            .replace("#tokeN", "#token")
            .replace("#normalizedStrinG", "#normalizedString");
  }

  /** Avoids the cases in which the reference engine departs from the specification. */
  private static final class Corrections extends TransformCopy {
    private int variableCount;

    /** Its unit table drops the left row of an OPTIONAL whose filter fails. */
    @Override
    public Op transform(OpTable table) {
      Table oneRow = TableFactory.create();
      oneRow.addBinding(BindingFactory.empty());
      return table.isJoinIdentity() ? OpTable.create(oneRow) : table;
    }

    /**
     * It starts the inverse of a sequence from the objects of the first step, not the last. And
     * between two constants its zero-length path matches only a node of the graph.
     */
    @Override
    public Op transform(OpPath path) {
      TriplePath triple = path.getTriplePath();
      if (triple.getSubject().isConcrete() && triple.getSubject().equals(triple.getObject())) {
        Var end = Var.alloc("?end" + variableCount++);
        return OpFilter.filter(
            new E_SameTerm(new ExprVar(end), NodeValue.makeNode(triple.getObject())),
            new OpPath(new TriplePath(triple.getSubject(), triple.getPath(), end)));
      }
      return triple.getPath() instanceof P_Inverse inverse
          ? new OpPath(
              new TriplePath(triple.getObject(), inverse.getSubPath(), triple.getSubject()))
          : path;
    }

    /** It lets the variables that stand for blank nodes take part in SELECT DISTINCT *. */
    @Override
    public Op transform(OpDistinct distinct, Op child) {
      List<Var> variables =
          OpVars.visibleVars(child).stream().filter(variable -> Var.isNamedVar(variable)).toList();
      return new OpDistinct(new OpProject(child, variables));
    }
  }
}

package org.nunatak.shacl;

import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Path2;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.term.TermNodes;

/** A SHACL validation report with a bounded number of results. Thread-safe. */
public final class ShapeReport {
  private static final int REFUSAL_RESULT_LIMIT = 100;
  private static final int TEXT_LENGTH_LIMIT = 1000;

  /** A typical result, and its copies in the response. */
  private static final int BYTES_PER_RESULT = 2048;

  private static final String HEADER =
      "@prefix sh: <" + SHACL.getURI() + "> .\n\n[] a sh:ValidationReport ;\n  sh:conforms ";

  private final int resultLimit;
  private final boolean includesWarnings;
  private final GraphScope readableGraphs;

  /** Null for the report of a write, which is small. */
  private final @Nullable MemoryAccount memory;

  private final Set<FocusValidator.Focus> reportedFoci = new HashSet<>();
  private final SortedMultiset<String> results = TreeMultiset.create();
  private boolean hasHiddenResults;

  private ShapeReport(
      int resultLimit,
      boolean includesWarnings,
      GraphScope readableGraphs,
      @Nullable MemoryAccount memory) {
    this.memory = memory;
    this.resultLimit = resultLimit;
    this.includesWarnings = includesWarnings;
    this.readableGraphs = readableGraphs;
  }

  /** Creates the report of a write, without results of severity sh:Warning or sh:Info. */
  static ShapeReport createForWrite(GraphScope readableGraphs) {
    return new ShapeReport(REFUSAL_RESULT_LIMIT, false, readableGraphs, null);
  }

  /** Creates a report that reserves each of its results in {@code memory}. */
  static ShapeReport createWithWarnings(int resultLimit, MemoryAccount memory) {
    return new ShapeReport(resultLimit, true, GraphScope.ALL, memory);
  }

  /**
   * Adds the results of {@code focus} once, and returns whether further results would be shown.
   *
   * @param graphName null for the default graph
   */
  synchronized boolean addResults(
      ShapeRules.Binding binding,
      @Nullable Node graphName,
      FocusValidator.Focus focus,
      ShapeEvaluator.Results entries) {
    if (!isFull() && !reportedFoci.contains(focus)) {
      entries.listResults(
          includesWarnings,
          entry -> {
            if (!readableGraphs.includesGraph(binding.shapesIri())
                || !readableGraphs.includesScope(binding.getReferenceGraphs())
                || !ShapeContext.includesGraph(readableGraphs, graphName)) {
              // Every part of a result, even its focus node, may be a term of any of these graphs.
              hasHiddenResults = true;
              return false;
            }
            if (readableGraphs.allowsStorageOrder()) {
              if (memory != null) {
                memory.reserveBytes(BYTES_PER_RESULT);
              }
              reportedFoci.add(focus);
              results.add(formatResult(entry, graphName));
            } else {
              keepLeastResults(formatResult(entry, graphName));
            }
            return !isFull();
          });
    }
    return !isFull();
  }

  /** The first results would reveal the order of term IDs; see journal/term-order.md. */
  private void keepLeastResults(String result) {
    results.setCount(result, 1);
    if (results.size() > resultLimit) {
      results.remove(results.elementSet().getLast());
    }
  }

  /** Returns whether the validation stopped, so that there may be further results. */
  synchronized boolean isFull() {
    return readableGraphs.allowsStorageOrder()
        && (hasHiddenResults || results.size() >= resultLimit);
  }

  public synchronized int getResultCount() {
    return results.size();
  }

  synchronized boolean isConforming() {
    return results.isEmpty() && !hasHiddenResults;
  }

  /**
   * Throws {@code SHAPE_VIOLATION} if there is a result. Its message ends in the comment {@code
   * summary}.
   */
  void checkConforming(String summary) {
    if (!isConforming()) {
      throw new StoreException(
          StoreException.Code.SHAPE_VIOLATION,
          "# SHACL validation failed\n" + formatTurtle() + "# " + summary);
    }
  }

  public synchronized String formatTurtle() {
    return HEADER
        + isConforming()
        + results.stream()
            .map(result -> " ;\n  sh:result [\n" + result + "\n  ]")
            .collect(Collectors.joining())
        + " .\n"
        + (hasHiddenResults
            ? "# the results that involve a graph that this user may not read are omitted\n"
            : results.size() >= resultLimit
                ? "# the validation stopped after " + resultLimit + " results\n"
                : "");
  }

  private static String formatResult(ShapeEvaluator.Result entry, @Nullable Node graphName) {
    StringBuilder text = new StringBuilder("    a sh:ValidationResult");
    appendProperty(text, "<urn:nunatak:dataGraph>", graphName);
    appendProperty(text, "sh:focusNode", entry.focus());
    if (entry.path() != null) {
      text.append(" ;\n    sh:resultPath ").append(formatPath(entry.path()));
    }
    appendProperty(text, "sh:value", entry.value());
    List<Node> messages =
        entry.shape().messages.isEmpty()
            ? List.of(NodeFactory.createLiteralString(entry.message()))
            : entry.shape().messages;
    messages.forEach(message -> appendProperty(text, "sh:resultMessage", message));
    appendProperty(text, "sh:resultSeverity", entry.shape().severity);
    appendProperty(text, "sh:sourceConstraintComponent", entry.component());
    appendProperty(text, "sh:sourceShape", entry.shape().node);
    return text.toString();
  }

  private static void appendProperty(StringBuilder text, String predicate, @Nullable Node value) {
    if (value != null) {
      text.append(" ;\n    ").append(predicate).append(' ').append(formatTerm(value));
    }
  }

  static String formatTerm(Node node) {
    if (node.isBlank()) {
      return TermNodes.formatNode(node);
    }
    String text = node.isURI() ? node.getURI() : node.getLiteralLexicalForm();
    if (text.codePointCount(0, text.length()) > TEXT_LENGTH_LIMIT) {
      return NodeFmtLib.strNT(
          NodeFactory.createLiteralString(
              text.substring(0, text.offsetByCodePoints(0, TEXT_LENGTH_LIMIT)) + "..."));
    }
    String localName =
        node.isURI() && text.startsWith(SHACL.getURI())
            ? text.substring(SHACL.getURI().length())
            : "";
    return localName.matches("[A-Za-z]+") ? "sh:" + localName : NodeFmtLib.strNT(node);
  }

  private static String formatPath(Path path) {
    return switch (path) {
      case P_Link link -> NodeFmtLib.strNT(link.getNode());
      case P_Seq sequence -> "( " + formatOperands(sequence) + " )";
      case P_Alt choice -> "[ sh:alternativePath ( " + formatOperands(choice) + " ) ]";
      case P_Inverse inverse -> "[ sh:inversePath " + formatPath(inverse.getSubPath()) + " ]";
      case P_ZeroOrOne option -> "[ sh:zeroOrOnePath " + formatPath(option.getSubPath()) + " ]";
      case P_ZeroOrMore1 loop -> "[ sh:zeroOrMorePath " + formatPath(loop.getSubPath()) + " ]";
      case P_OneOrMore1 loop -> "[ sh:oneOrMorePath " + formatPath(loop.getSubPath()) + " ]";
      default -> throw new IllegalArgumentException("unexpected path " + path);
    };
  }

  /** Jena nests the members of a list in pairs. */
  private static String formatOperands(P_Path2 pair) {
    return Stream.of(pair.getLeft(), pair.getRight())
        .map(operand ->
            pair.getClass().isInstance(operand)
                ? formatOperands((P_Path2) operand)
                : formatPath(operand))
        .collect(Collectors.joining(" "));
  }
}

package org.nunatak.sparql.syntax;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.ARQConstants;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.Transform;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.BasicPattern;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunctionN;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.vocabulary.RDF;
import org.nunatak.expression.Calls;
import org.nunatak.expression.WordFunction;
import org.nunatak.expression.WordQuery;
import org.nunatak.expression.WordQuery.Dialect;
import org.nunatak.query.algebra.CompilationDeadline;
import org.nunatak.query.algebra.RankedSearch;
import org.nunatak.runtime.StoreException;

/**
 * Rewrites {@code text:query} and {@code bif:contains} to standard operators, so that snapshots,
 * permissions and the validation of updates apply to a search as to any triple pattern.
 *
 * <pre>
 * (?s ?score) text:query (:p "words" 20)
 *
 * SELECT ?s ?score { ?s :p ?literal FILTER(search(?literal, "words", 20, :p))
 *                    BIND(score(?literal, "words") AS ?score) }
 * ORDER BY DESC(?score) hash(?literal) ?literal ?s LIMIT 20
 * </pre>
 *
 * <p>The filter is a {@link RankedSearch}, which may omit the strings that the limit would.
 */
final class TextSearchRewriter extends TransformCopy {
  private static final int MAX_SEARCH_COUNT = 64;

  /** The limit after {@link ContainsScopes}, which has two searches for one of a computed value. */
  private static final int MAX_EXPANDED_SEARCH_COUNT = 4 * MAX_SEARCH_COUNT;

  private final boolean isExpanded;

  /**
   * The graph variables of the branches by which a search of all strings reads the named graphs.
   */
  private final Set<Node> namedGraphVariables = new HashSet<>();

  /** The subjects of the searches of all strings. */
  private final Set<Var> searchedVariables = new LinkedHashSet<>();

  private int searchCount;
  private int rankedSearchCount;
  private int variableCount;

  /** {@code isExpanded} is true for a pattern that {@link ContainsScopes} has rewritten. */
  private TextSearchRewriter(boolean isExpanded) {
    this.isExpanded = isExpanded;
  }

  static Op rewriteSearches(Op pattern) {
    TextSearchRewriter rewriter = new TextSearchRewriter(/* isExpanded= */ false);
    CallChecker checker = new CallChecker();
    Op rewritten = LocalTransformer.transformPattern(rewriter, checker, pattern);
    if (!rewriter.searchedVariables.isEmpty()) {
      // Only a search of all strings depends on the patterns around it.
      rewritten =
          LocalTransformer.transformPattern(
              new TextSearchRewriter(/* isExpanded= */ true),
              ContainsScopes.resolveSearches(pattern, rewriter.searchedVariables));
    }
    if (checker.hasContainsCall) {
      return ContainsNumbers.convertResults(rewritten);
    }
    return rewriter.searchCount == 0 ? pattern : rewritten;
  }

  /** Returns the searches of {@code pattern}. Throws above {@link #MAX_EXPANDED_SEARCH_COUNT}. */
  static int countSearches(Op pattern) {
    TextSearchRewriter rewriter = new TextSearchRewriter(/* isExpanded= */ true);
    LocalTransformer.transformPattern(rewriter, pattern);
    return rewriter.searchCount;
  }

  @Override
  public Op transform(OpBGP bgp) {
    List<Triple> searches = listSearches(bgp);
    if (searches.isEmpty()) {
      return bgp;
    }
    searchCount += searches.size();
    int limit = isExpanded ? MAX_EXPANDED_SEARCH_COUNT : MAX_SEARCH_COUNT;
    if (searchCount > limit) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the query exceeds the limit of %d text searches%s"
              .formatted(limit, isExpanded ? ", including the copies for computed values" : ""));
    }

    return rewriteTriples(bgp, searches);
  }

  /** Inside GRAPH, a search of all strings reads only the active graph. */
  @Override
  public Op transform(OpGraph graph, Op pattern) {
    if (namedGraphVariables.isEmpty()) {
      return super.transform(graph, pattern);
    }
    Transform branchRemover =
        new TransformCopy() {
          @Override
          public Op transform(OpUnion union, Op left, Op right) {
            return right instanceof OpGraph branch && namedGraphVariables.contains(branch.getNode())
                ? left
                : super.transform(union, left, right);
          }
        };
    return super.transform(graph, LocalTransformer.transformPattern(branchRemover, pattern));
  }

  private static List<Triple> listSearches(OpBGP bgp) {
    return bgp.getPattern().getList().stream().filter(TextSearchRewriter::isSearch).toList();
  }

  private Op rewriteTriples(OpBGP bgp, List<Triple> searches) {
    Set<Triple> triples = new LinkedHashSet<>(bgp.getPattern().getList());
    searches.forEach(triples::remove);
    Set<Node> boundNodes = new HashSet<>();
    triples.forEach(triple -> boundNodes.add(triple.getObject()));
    Op result = OpTable.unit();
    ExprList conditions = new ExprList();
    for (Triple search : searches) {
      CompilationDeadline.checkActive();
      if (search.getPredicate().hasURI(TextQueryCall.IRI)) {
        TextQueryCall call =
            TextQueryCall.parseCall(
                extractList(search.getSubject(), bgp, triples),
                extractList(search.getObject(), bgp, triples));
        result = OpJoin.createReduce(result, createRankedSearch(call));
      } else if (boundNodes.contains(search.getSubject())) {
        conditions.add(createContainsCondition(search));
      } else {
        result = OpJoin.createReduce(result, createLiteralSearch(search));
      }
    }
    if (!triples.isEmpty()) {
      result = OpJoin.createReduce(result, new OpBGP(BasicPattern.wrap(List.copyOf(triples))));
    }
    return OpFilter.filterBy(conditions, result);
  }

  private static boolean isSearch(Triple triple) {
    return triple.getPredicate().hasURI(TextQueryCall.IRI) || isContainsSearch(triple);
  }

  static boolean isContainsSearch(Triple triple) {
    Node predicate = triple.getPredicate();
    return predicate.isURI() && WordFunction.VIRTUOSO_IRIS.contains(predicate.getURI());
  }

  /**
   * Returns the members of the list {@code head} in {@code bgp}, and removes its cells from {@code
   * remainingTriples}. Any other node is a list of itself.
   */
  private static List<Node> extractList(Node head, OpBGP bgp, Set<Triple> remainingTriples) {
    Map<List<Node>, Triple> cells = new HashMap<>();
    for (Triple triple : bgp.getPattern()) {
      if (Var.isBlankNodeVar(triple.getSubject())) {
        cells.put(List.of(triple.getSubject(), triple.getPredicate()), triple);
      }
    }
    List<Node> members = new ArrayList<>();
    for (Node cell = head; !cell.equals(RDF.Nodes.nil); ) {
      Triple first = cells.remove(List.of(cell, RDF.Nodes.first));
      Triple rest = cells.remove(List.of(cell, RDF.Nodes.rest));
      if (first == null || rest == null) {
        if (members.isEmpty()) {
          return List.of(head);
        }
        throw TextQueryCall.createError("a list of text:query does not end with rdf:nil");
      }
      remainingTriples.remove(first);
      remainingTriples.remove(rest);
      members.add(first.getObject());
      cell = rest.getObject();
    }
    return List.copyOf(members);
  }

  static Expr createContainsCondition(Triple search) {
    if (!search.getSubject().isVariable()) {
      throw TextQueryCall.createError("the subject of bif:contains must be a variable");
    }
    return WordFunction.MATCHES.createCall(
        new ExprVar(search.getSubject()),
        NodeValue.makeString(checkContainsSearch(search.getObject())),
        Dialect.VIRTUOSO,
        List.of());
  }

  private static String checkContainsSearch(Node search) {
    String text = TextQueryCall.getSearchText(search, "bif:contains");
    WordQuery.parseQuery(text, Dialect.VIRTUOSO);
    return text;
  }

  /**
   * Binds the subject of {@code search} to each matching literal of the active graph and, outside
   * GRAPH, of the named graphs.
   */
  private Op createLiteralSearch(Triple search) {
    Op pattern = createTriplePattern(createVariable(), createVariable(), search.getSubject());
    Op graphMatches = OpFilter.filter(createContainsCondition(search), pattern);
    Var graph = createVariable();
    namedGraphVariables.add(graph);
    searchedVariables.add(Var.alloc(search.getSubject()));
    Op matches = OpUnion.create(graphMatches, new OpGraph(graph, graphMatches));
    return OpDistinct.create(new OpProject(matches, List.of(Var.alloc(search.getSubject()))));
  }

  private Op createRankedSearch(TextQueryCall call) {
    int number = rankedSearchCount++;
    List<Var> weights = RankedSearch.listWeightVariables(number, call.search());
    List<Node> outputs = padOutputs(call.outputs());
    Expr literal = new ExprVar(outputs.get(TextQueryCall.LITERAL_INDEX));
    Expr search = NodeValue.makeString(call.search());
    if (call.outputs().size() == 1 && call.limit() <= 0) {
      return createMatches(
          call, outputs, WordFunction.MATCHES.createCall(literal, search, Dialect.JENA, List.of()));
    }

    // The best strings of all subjects need not include those of a given one.
    long limit = outputs.getFirst().isVariable() ? call.limit() : 0;
    Expr condition =
        RankedSearch.createCondition(
            literal, number, call.search(), call.language(), limit, call.properties());
    Var score = Var.alloc(outputs.get(TextQueryCall.SCORE_INDEX));
    Op scored =
        OpExtend.create(
            createMatches(call, outputs, condition),
            score,
            WordFunction.SCORE.createCall(
                literal, search, Dialect.JENA, Lists.transform(weights, ExprVar::new)));
    if (call.limit() <= 0) {
      return scored;
    }

    // Terms break ties, so that the selection depends neither on IDs nor on the plan.
    List<Var> variables = call.outputs().stream().filter(Node::isVariable).map(Var::alloc).toList();
    List<SortCondition> order =
        Lists.newArrayList(
            new SortCondition(score, Query.ORDER_DESCENDING),
            new SortCondition(WordFunction.HASH.createCall(List.of(literal)), Query.ORDER_DEFAULT));
    Stream.concat(Stream.of(literal.asVar()), variables.stream())
        .distinct()
        .filter(key -> !key.equals(score))
        .forEach(key -> order.add(new SortCondition(key, Query.ORDER_DEFAULT)));
    return new OpSlice(
        new OpProject(new OpOrder(scored, order), variables), Query.NOLIMIT, call.limit());
  }

  /** Returns the pattern that binds {@code outputs}, except the score, for each match. */
  private static Op createMatches(TextQueryCall call, List<Node> outputs, Expr condition) {
    Node literal = outputs.get(TextQueryCall.LITERAL_INDEX);
    Node property = outputs.get(TextQueryCall.PROPERTY_INDEX);
    ExprList conditions = new ExprList(condition);
    if (call.properties().size() == 1 && call.outputs().size() <= TextQueryCall.PROPERTY_INDEX) {
      property = call.properties().getFirst();
    } else if (!call.properties().isEmpty()) {
      List<Expr> properties = call.properties().stream().<Expr>map(NodeValue::makeNode).toList();
      conditions.add(new E_OneOf(new ExprVar(property), new ExprList(properties)));
    }
    if (!call.language().isEmpty()) {
      conditions.add(RankedSearch.createLanguageCondition(new ExprVar(literal), call.language()));
    }

    Op pattern = createTriplePattern(outputs.getFirst(), property, literal);
    Op matches = OpFilter.filterBy(conditions, pattern);
    return call.outputs().size() > TextQueryCall.GRAPH_INDEX
        ? OpLeftJoin.createLeftJoin(
            matches, new OpGraph(outputs.get(TextQueryCall.GRAPH_INDEX), pattern), new ExprList())
        : matches;
  }

  private static Op createTriplePattern(Node subject, Node predicate, Node object) {
    return new OpBGP(BasicPattern.wrap(List.of(Triple.create(subject, predicate, object))));
  }

  private List<Node> padOutputs(List<Node> outputs) {
    List<Node> padded = new ArrayList<>(outputs);
    while (padded.size() <= TextQueryCall.PROPERTY_INDEX) {
      padded.add(createVariable());
    }
    return padded;
  }

  /** The name cannot occur in a query, and {@code SELECT *} omits it. */
  private Var createVariable() {
    return Var.alloc(ARQConstants.allocVarMarker + "text" + variableCount++);
  }

  /**
   * Refuses a malformed constant search in the function form, even if no row reaches the call. Also
   * refuses {@link WordFunction#SEARCH}: without the limit above it, its rows depend on hidden
   * strings.
   */
  private static final class CallChecker extends ExprTransformCopy {
    private boolean hasContainsCall;

    @Override
    public Expr transform(ExprFunctionN function, ExprList arguments) {
      if (function instanceof E_Function call && WordFunction.SEARCH.isCalledBy(call)) {
        throw TextQueryCall.createError(
            "the function <%s> is internal; use text:query".formatted(call.getFunctionIRI()));
      }
      if (ContainsNumbers.isContainsCall(function)) {
        hasContainsCall = true;
        if (arguments.size() == 2 && arguments.get(1).isConstant()) {
          checkContainsSearch(arguments.get(1).getConstant().asNode());
        }
      }
      return Calls.replaceArguments(function, arguments.getList());
    }
  }
}

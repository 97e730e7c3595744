package org.nunatak.sparql.syntax;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.DATATYPE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.IRI;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.IRIref;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LANGTAG;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LBRACE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.PNAME_LN;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.PNAME_NS;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.RBRACE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.URI;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.nodevalue.NodeValueString;
import org.apache.jena.sparql.lang.sparql_11.javacc.Token;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sparql.util.NodeUtils;
import org.nunatak.query.execution.ServiceInputs;

/**
 * The text of the pattern of a SERVICE, which is what its endpoint receives. Jena's conversions
 * from algebra or syntax trees to text change the meaning of some patterns and terms.
 *
 * <p>Jena's compiler drops the syntax tree, so the text is attached to the pattern as a filter
 * condition. It is a non-empty string, and therefore true.
 */
public final class ServiceSource extends NodeValueString {
  private static final CharMatcher ESCAPED_IN_IRI =
      CharMatcher.inRange('\0', ' ').or(CharMatcher.anyOf("<>\"{}|^`\\"));

  /** A BASE declaration if the pattern calls IRI or URI, and otherwise empty. */
  private final String prologue;

  /** The tokens of the pattern, including its braces, with absolute IRIs for all names. */
  private final List<String> tokens;

  private ServiceSource(String prologue, List<String> tokens) {
    super(String.join(" ", tokens));
    this.prologue = prologue;
    this.tokens = tokens;
  }

  /**
   * Returns {@code service} with the text of its pattern attached.
   *
   * @param keyword the SERVICE token, to which those of the whole clause are linked
   * @param resolver returns the absolute IRI of an IRI token or a prefixed name
   */
  static ElementService attachSource(
      ElementService service, Token keyword, Function<Token, String> resolver, String baseIri) {
    Token token = keyword;
    while (token.kind != LBRACE) {
      token = token.next;
    }
    List<String> tokens = new ArrayList<>(List.of(token.image));
    boolean readsBase = false;
    for (int depth = 1; depth > 0; ) {
      boolean isSuffix =
          token.kind == DATATYPE || token.next.kind == DATATYPE || token.next.kind == LANGTAG;
      token = token.next;
      String image =
          switch (token.kind) {
            case IRIref, PNAME_NS, PNAME_LN -> formatIri(resolver.apply(token));
            default -> token.image;
          };
      tokens.add(isSuffix ? tokens.removeLast() + image : image);
      depth += token.kind == LBRACE ? 1 : token.kind == RBRACE ? -1 : 0;
      readsBase |= token.kind == IRI || token.kind == URI;
    }
    String prologue = readsBase ? "BASE " + formatIri(baseIri) + "\n" : "";
    ElementGroup pattern = new ElementGroup();
    pattern.addElement(service.getElement());
    pattern.addElement(new ElementFilter(new ServiceSource(prologue, tokens)));
    return new ElementService(service.getServiceNode(), pattern, service.getSilent());
  }

  /** Returns the query that evaluates {@code service} with {@code inputs}. */
  public static String createQuery(OpService service, ServiceInputs inputs) {
    ServiceSource source =
        requireNonNull(
            Iterables.getOnlyElement(
                Iterables.filter(((OpFilter) service.getSubOp()).getExprs(), ServiceSource.class)));
    ServiceInputs.KeySearch keySearch = inputs.keySearch();
    if (keySearch != null) {
      return source.prologue + source.formatKeySearch(keySearch, inputs);
    }
    String pattern = ServiceSubstitution.substituteVariables(source.tokens, inputs);
    if (!inputs.unboundVariables().isEmpty()) {
      pattern =
          inputs.unboundVariables().stream()
              .map(variable -> "FILTER(!BOUND(" + variable + "))")
              .collect(joining(" ", "{ " + pattern + " ", " }"));
    }
    if (inputs.rows().stream()
        .flatMap(row -> Streams.stream(row.vars()))
        .distinct()
        .anyMatch(variable -> FreeSearches.hasFreeSearch(service.getSubOp(), variable))) {
      // Without the OFFSET, the search would test the sent values instead of the endpoint's
      // strings.
      pattern = "{ SELECT * WHERE %s OFFSET 0 }".formatted(pattern);
    }
    if (!inputs.rows().getFirst().isEmpty()) {
      pattern = "{ %s %s }".formatted(formatInputs(inputs.rows()), pattern);
    }
    return source.prologue + "SELECT * WHERE " + pattern;
  }

  /** Writes a VALUES block for each set of variables. */
  private static String formatInputs(List<Binding> rows) {
    List<String> blocks =
        Multimaps.index(rows, row -> ImmutableSet.copyOf(row.vars())).asMap().entrySet().stream()
            .map(group -> formatValues(group.getKey().asList(), group.getValue()))
            .toList();
    return blocks.size() == 1
        ? blocks.getFirst()
        : "{ " + String.join(" } UNION { ", blocks) + " }";
  }

  private static String formatValues(List<Var> variables, Collection<Binding> rows) {
    return "VALUES %s {\n%s\n}"
        .formatted(
            formatRow(variables.stream().map(Var::toString)),
            rows.stream()
                .map(row ->
                    formatRow(variables.stream().map(row::get).map(ServiceSource::formatTerm)))
                .collect(joining("\n")));
  }

  /** An incomplete key counts twice, because it can match several inputs. */
  private String formatKeySearch(ServiceInputs.KeySearch search, ServiceInputs inputs) {
    String name = "nunatak_node";
    while (asString().contains(name)) {
      name += "_";
    }
    String node = "?" + name;
    // Two basic graph patterns of a query must not have the same blank node label.
    Function<String, String> formatCopy =
        labelPrefix ->
            formatBlankNodePattern(
                ServiceSubstitution.substituteVariables(
                    tokens.stream()
                        .map(token ->
                            token.startsWith("_:") ? labelPrefix + token.substring(2) : token)
                        .toList(),
                    inputs),
                search.nodeVariables(),
                node);
    return """
    SELECT DISTINCT %1$s WHERE {
      { SELECT %2$s { SELECT DISTINCT %2$s %1$s %3$s } GROUP BY %2$s HAVING(SUM(IF(%4$s, 1, 2)) > 1) }
      { SELECT DISTINCT %2$s %1$s %5$s }
    }
    """
        .formatted(
            search.keyVariables().stream().map(Var::toString).collect(joining(" ")),
            node,
            formatCopy.apply("_:a"),
            search.keyVariables().stream()
                .map(key -> "BOUND(" + key + ")")
                .collect(joining(" && ")),
            formatCopy.apply("_:b"));
  }

  /** Extends {@code pattern} to bind {@code node} to each blank node among {@code variables}. */
  private static String formatBlankNodePattern(String pattern, List<Var> variables, String node) {
    String value = variables.getFirst().toString();
    for (int index = 1; index < variables.size(); index++) {
      value = "IF(%s_index = %d, %s, %s)".formatted(node, index, variables.get(index), value);
    }
    String indexes =
        IntStream.range(0, variables.size()).mapToObj(String::valueOf).collect(joining(" "));
    return "{ %1$s VALUES %2$s_index { %3$s } BIND(%4$s AS %2$s) FILTER(isBlank(%2$s)) }"
        .formatted(pattern, node, indexes, value);
  }

  private static String formatRow(Stream<String> cells) {
    return cells.collect(joining(" ", "(", ")"));
  }

  static String formatTerm(Node term) {
    if (term.isURI()) {
      return formatIri(term.getURI());
    }
    String quoted = NodeFmtLib.strNT(NodeFactory.createLiteralString(term.getLiteralLexicalForm()));
    if (!term.getLiteralLanguage().isEmpty()) {
      return quoted + "@" + term.getLiteralLanguage();
    }
    return NodeUtils.isSimpleString(term)
        ? quoted
        : quoted + "^^" + formatIri(term.getLiteralDatatypeURI());
  }

  /**
   * Writes eight-digit escapes, because Jena decodes four-digit ones before it finds the tokens.
   */
  private static String formatIri(String iri) {
    StringBuilder text = new StringBuilder("<");
    for (int index = 0; index < iri.length(); index++) {
      char character = iri.charAt(index);
      text.append(
          ESCAPED_IN_IRI.matches(character) ? "\\U%08X".formatted((int) character) : character);
    }
    return text.append('>').toString();
  }
}

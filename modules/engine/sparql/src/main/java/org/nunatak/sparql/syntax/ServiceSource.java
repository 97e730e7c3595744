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
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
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
    String pattern = ServiceSubstitution.substituteVariables(source.tokens, inputs.substitution());
    if (!inputs.unboundVariables().isEmpty()) {
      pattern =
          inputs.unboundVariables().stream()
              .map(variable -> "FILTER(!BOUND(" + variable + "))")
              .collect(joining(" ", "{ " + pattern + " ", " }"));
    }
    List<Var> variables = ImmutableList.copyOf(inputs.rows().getFirst().vars());
    if (!variables.isEmpty()) {
      String rows =
          inputs.rows().stream()
              .map(input ->
                  formatRow(variables.stream().map(input::get).map(ServiceSource::formatTerm)))
              .collect(joining("\n"));
      pattern =
          "{ VALUES %s {\n%s\n} %s }"
              .formatted(formatRow(variables.stream().map(Var::toString)), rows, pattern);
    }
    return source.prologue + "SELECT * WHERE " + pattern;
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
